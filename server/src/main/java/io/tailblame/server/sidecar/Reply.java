package io.tailblame.server.sidecar;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tailblame.engine.Miss;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request's reply, from when the request starts until its turn comes. For one event loop.
 *
 * <p>A streamed reply has no gaps. While it waits, what it has so far leaves as pieces: replies of
 * their own, which go before it.
 */
public final class Reply {
  /** About what the heap holds for a slice of a buffer. */
  private static final int PART_BYTES = 96;

  /**
   * About what it holds for a miss, besides its key, from the lookup until its failure is written.
   */
  private static final int MISS_BYTES = 400;

  /** Encoded bytes, and between them the gap of each miss. */
  private List<Object> parts = new ArrayList<>();

  private final Connection connection;
  private Envelope envelope = Envelope.NONE;
  private @Nullable PendingValues gaps;
  private @Nullable Runnable failure;
  private long heldBytes;
  private long missBytes;

  private boolean streams;
  private boolean piece;
  private boolean opened;

  /** Whether the connection has been told of a miss that no piece has yet. For any thread. */
  private volatile boolean pieceDue;

  /** The lookups that this answers, if it answers any. */
  @Nullable Lookups lookups;

  /** Whether an earlier reply was still waiting when this one joined the queue. */
  boolean behindOthers;

  Reply(Connection connection) {
    this.connection = connection;
  }

  public void sendIn(Envelope envelope) {
    this.envelope = envelope;
  }

  /** Has each outcome sent as it is known. Until it is filled, no later request may start. */
  void stream() {
    streams = true;
  }

  boolean streams() {
    return streams;
  }

  boolean isPiece() {
    return piece;
  }

  /** Takes what has been written to {@code out} as the next part. */
  void take(ReplyBuffer out) {
    int before = parts.size();
    out.cut(parts::add);
    heldBytes += out.takeAllocatedBytes() + (long) PART_BYTES * (parts.size() - before);
  }

  /** Keeps it back until {@link #answered} is called. */
  public void hold() {
    if (gaps == null) {
      gaps =
          new PendingValues(
              connection.sidecar().engine().scheduler(),
              connection::charge,
              streams ? this::missEnded : () -> {});
    }
  }

  /** Says that all that it waits for has ended. Any thread may call it, once. */
  public void answered() {
    connection.answered(this);
  }

  /** Does the same, and has what a task writes sent in the place of what it holds. */
  public void failed(Runnable writeError) {
    failure = writeError;
    answered();
  }

  private void missEnded() {
    if (!pieceDue) {
      pieceDue = true;
      connection.progressed(this);
    }
  }

  /** Leaves a gap for a miss, after what has been written to {@code out}. */
  void await(Miss miss, Target target, ReplyBuffer out) {
    hold();
    PendingValues.Gap gap = Objects.requireNonNull(gaps).add(miss, target);
    if (!streams) {
      take(out);
      parts.add(gap);
    }
    missBytes += MISS_BYTES + target.key().length();
  }

  /** Gives away what a streamed reply has so far, or returns null if that is nothing. */
  @Nullable Reply nextPiece(ReplyBuffer out) {
    pieceDue = false;
    out.setRoom(Integer.MAX_VALUE);
    Objects.requireNonNull(gaps).writeRest(Objects.requireNonNull(lookups), false);
    take(out);
    if (parts.isEmpty()) {
      return null;
    }
    Reply next = new Reply(connection);
    next.piece = true;
    next.envelope = envelope;
    next.lookups = lookups;
    next.parts.addAll(parts);
    next.heldBytes = heldBytes;
    parts.clear();
    heldBytes = 0;
    return next;
  }

  /** Moves what has been encoded to memory of its own, as it is not going to be sent at once. */
  void setAside(ReplyBuffer out) {
    out.setAside(parts);
  }

  /** Sets how many bytes its misses may bring. Call it before the round is sent. */
  void setRoom(int bytes) {
    Objects.requireNonNull(gaps).setRoom(bytes);
  }

  /** Returns whether it answers a round of lookups, and so may yet be replaced by an error. */
  public boolean looksUp() {
    return lookups != null;
  }

  boolean waiting() {
    return gaps != null;
  }

  long heldBytes() {
    return heldBytes + missBytes;
  }

  /** Fills the gaps, once every miss has ended. */
  void fill(ReplyBuffer out, long nowNanos) {
    PendingValues ended = Objects.requireNonNull(gaps);
    if (lookups != null) {
      out.setRoom(Integer.MAX_VALUE);
      List<Object> gapped = parts;
      parts = new ArrayList<>(gapped.size());
      for (Object part : gapped) {
        if (part instanceof PendingValues.Gap gap) {
          ended.write(gap, lookups);
        } else {
          take(out);
          parts.add(part);
        }
      }
      ended.writeRest(lookups, true);
      lookups.writer().endPage(this);
      take(out);
      lookups.answered(nowNanos);
    } else if (failure != null) {
      parts.forEach(ReferenceCountUtil::release);
      parts.clear();
      failure.run();
      take(out);
    }
    ended.release();
    gaps = null;
    missBytes = 0;
  }

  /** Replaces the first few bytes of a reply that has no gaps with what a task writes. */
  public void replaceStart(int startBytes, ReplyBuffer out, Runnable write) {
    take(out);
    List<Object> rest = parts;
    parts = new ArrayList<>(rest.size() + 1);
    write.run();
    take(out);
    int unwantedBytes = startBytes;
    for (Object part : rest) {
      ByteBuf bytes = (ByteBuf) part;
      int skipped = Math.min(unwantedBytes, bytes.readableBytes());
      unwantedBytes -= skipped;
      parts.add(bytes.skipBytes(skipped));
    }
  }

  /** Ends the page of a reply that will never be sent. */
  void finish() {
    if (lookups != null && !piece) {
      lookups.fail();
      lookups.finish();
    }
  }

  /**
   * Gives away the buffers of a reply that is no longer waiting, until {@code enoughBytes} have
   * gone. Returns whether that was all.
   */
  boolean send(Consumer<Object> socket, int enoughBytes) {
    if (!opened) {
      opened = true;
      envelope.open(piece ? Envelope.UNKNOWN_LENGTH : lengthBytes(), socket);
    }
    int sent = 0;
    for (int bytes = 0; sent < parts.size() && bytes < enoughBytes; sent++) {
      ByteBuf part = (ByteBuf) parts.get(sent);
      bytes += part.readableBytes();
      socket.accept(envelope.wrap(part));
    }
    parts.subList(0, sent).clear();
    if (parts.isEmpty() && !piece) {
      envelope.close(socket);
    }
    return parts.isEmpty();
  }

  private long lengthBytes() {
    long bytes = 0;
    for (int i = 0; i < parts.size(); i++) {
      bytes += ((ByteBuf) parts.get(i)).readableBytes();
    }
    return bytes;
  }

  /** Drops what has been encoded so far. */
  void discard() {
    if (gaps != null) {
      gaps.release();
    }
    parts.forEach(ReferenceCountUtil::release);
    parts.clear();
  }
}
