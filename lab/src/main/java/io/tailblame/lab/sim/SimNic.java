package io.tailblame.lab.sim;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** One direction of a server's link to its peers. Frames take it one after another. */
final class SimNic {
  /** What a packet's and a record's headers add to a frame. */
  private static final int HEADER_BYTES = 84;

  private record Queued(String peer, long bytes, long beginsNanos) {}

  private final double nanosAByte;

  /** The frames that had to wait for over a hop. */
  private final Queue<Queued> queue = new ArrayDeque<>();

  private final Map<String, Long> queuedBytes = new HashMap<>();
  private long freeNanos;
  private long givenBytes;

  SimNic(long bytesASecond) {
    nanosAByte = 1e9 / bytesASecond;
  }

  long nanosFor(long bytes) {
    return (long) ((bytes + HEADER_BYTES) * nanosAByte);
  }

  /** Takes a frame to or from a peer, and returns when its turn begins. */
  long carry(String peer, long bytes, long nowNanos) {
    long beginsNanos = Math.max(nowNanos, freeNanos);
    freeNanos = beginsNanos + nanosFor(bytes);
    givenBytes += bytes + HEADER_BYTES;
    if (beginsNanos - nowNanos > VirtualTime.HOP_NANOS) {
      forgetBegun(nowNanos);
      queue.add(new Queued(peer, bytes, beginsNanos));
      queuedBytes.merge(peer, bytes, Long::sum);
    }
    return beginsNanos;
  }

  /** Takes what it has carried for a backend out of {@link #carriedBytes}. */
  void leaveOut(long bytes) {
    givenBytes -= bytes + HEADER_BYTES;
  }

  /** Returns how much it has carried for peers, counting parts of frames too. */
  long carriedBytes(long nowNanos) {
    return givenBytes - backlogBytes(nowNanos);
  }

  long backlogBytes(long nowNanos) {
    return freeNanos <= nowNanos ? 0 : (long) ((freeNanos - nowNanos) / nanosAByte);
  }

  long backlogBytes(String peer, long nowNanos) {
    forgetBegun(nowNanos);
    return queue.isEmpty() ? 0 : queuedBytes.getOrDefault(peer, 0L);
  }

  private void forgetBegun(long nowNanos) {
    while (!queue.isEmpty() && queue.element().beginsNanos <= nowNanos) {
      Queued begun = queue.remove();
      queuedBytes.merge(begun.peer, -begun.bytes, Long::sum);
    }
  }
}
