package io.tailblame.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tailblame.data.Value;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One command's reply, from when the command starts until its turn comes. For one event loop. */
final class Reply {
  /** Encoded bytes, and between them each {@link Miss} that has yet to be encoded. */
  private List<Object> parts = new ArrayList<>();

  private final int protocol;
  private int roomBytes;
  private boolean waiting;
  private long heldBytes;

  /** The lookups that this answers, if it answers any. */
  @Nullable Lookups lookups;

  /** Whether an earlier reply was still waiting when this one joined the queue. */
  boolean inLine;

  Reply(int protocol) {
    this.protocol = protocol;
  }

  /** Takes what has been written to {@code out} as the next part. */
  void take(Encoder out) {
    out.cut(parts::add);
    roomBytes = out.room();
    heldBytes += out.takeAllocatedBytes();
  }

  /** Leaves a gap for a miss, after what has been written to {@code out}. */
  void await(Miss miss, Encoder out) {
    take(out);
    parts.add(miss);
    waiting = true;
  }

  boolean waiting() {
    return waiting;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Fills the gaps, once every miss has ended. A later command may have changed the protocol. */
  void fill(Encoder out, long nowNanos) {
    int current = out.protocol();
    out.setProtocol(protocol);
    out.setRoom(roomBytes);
    List<Object> gapped = parts;
    parts = new ArrayList<>(gapped.size());
    for (Object part : gapped) {
      if (part instanceof Miss miss) {
        Value value = miss.value();
        if (value == null) {
          out.error(error(Objects.requireNonNull(miss.failure())));
        } else {
          out.value(value);
        }
        take(out);
      } else {
        parts.add(part);
      }
    }
    out.setProtocol(current);
    waiting = false;
    Objects.requireNonNull(lookups).answered(nowNanos);
  }

  private static String error(LookupException failure) {
    String code =
        switch (failure.kind()) {
          case DEADLINE -> "TIMEOUT ";
          case BACKEND -> "BACKEND ";
          case OVERLOADED -> "OVERLOADED ";
          case REFUSED -> "NOBACKEND ";
        };
    return code + failure.getMessage();
  }

  /** Ends the page of a reply that will never be sent. */
  void finish() {
    if (lookups != null) {
      lookups.finish();
    }
  }

  /** Gives away the buffers of a reply that is no longer waiting. */
  void send(Consumer<ByteBuf> socket) {
    for (int i = 0; i < parts.size(); i++) {
      socket.accept((ByteBuf) parts.get(i));
    }
    parts.clear();
  }

  /** Drops what has been encoded so far. */
  void discard() {
    parts.forEach(ReferenceCountUtil::release);
    parts.clear();
  }
}
