package io.tailblame.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A link to a peer, and the records that are waiting to go on it. Guarded by the {@link Router}.
 */
final class PeerLink {
  private static final int FIRST_BYTES = 4 << 10;

  /** A socket that is being read takes this much at the end of a turn. */
  private static final int SOCKET_BYTES = 256 << 10;

  final Link link;
  final Neighbour peer;

  /** When a frame last came on it. */
  volatile long heardNanos;

  /** When a ping last went on it. */
  long pingedNanos = Long.MIN_VALUE;

  // Only the links' loop uses these.
  boolean saidHello;
  boolean toldPolicy;
  boolean isBusy;

  /** The bytes of the records that it has carried, either way. */
  long carriedBytes;

  /** Whether any request has come on it through a hub. */
  boolean hasRelayed;

  /** Whether it is lined up for the end of this turn. */
  boolean unflushed;

  /** Whether {@link Backlogs} is keeping an eye on it. */
  boolean behind;

  /** Frames that have filled on another thread. If that sent them, the loop's could overtake. */
  private final List<ByteBuf> full = new ArrayList<>(0);

  private @Nullable ByteBuf waiting;
  private int usualBytes = FIRST_BYTES;

  PeerLink(Link link, Neighbour peer) {
    this.link = link;
    this.peer = peer;
  }

  /** Starts a record, and returns the buffer to which its {@code length} bytes must be added. */
  ByteBuf append(byte kind, long number, int length, boolean onLoop) {
    int bytes = Records.HEADER_BYTES + length;
    if (waiting != null && waiting.writableBytes() < bytes) {
      // Room for more next time, where growing the buffer now would copy it.
      usualBytes = Math.min(2 * usualBytes, Router.MAX_BATCH_BYTES);
      full.add(waiting);
      waiting = null;
      if (onLoop) {
        flush();
      }
    }
    if (waiting == null) {
      // Behind a backlog, a frame's unused room would be held for long, and counted nowhere.
      boolean backedUp = usualBytes > FIRST_BYTES && link.backlogBytes() > SOCKET_BYTES;
      waiting = link.newFrame(Math.max(backedUp ? FIRST_BYTES : usualBytes, bytes));
    }
    return waiting.writeByte(kind).writeLong(number).writeInt(length);
  }

  /** Returns how much has been appended that the socket has yet to take. */
  long backlogBytes() {
    long bytes = link.backlogBytes() + (waiting == null ? 0 : waiting.readableBytes());
    for (int i = 0; i < full.size(); i++) {
      bytes += full.get(i).readableBytes();
    }
    return bytes;
  }

  /** Only the link's loop may call it. */
  void flush() {
    for (int i = 0; i < full.size(); i++) {
      link.send(full.get(i));
    }
    full.clear();
    if (waiting != null) {
      link.send(waiting);
      waiting = null;
    }
  }
}
