package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells how much longer a peer's frame took than its quickest recent ones, from the readings of its
 * clock that they carry. That is all that can be known of a frame from release 0.9.0, which echoes
 * no clock. Guarded by the pool's lock.
 */
final class Lag {
  /** Clocks drift and machines sleep, so a frame is compared with two such spans of frames. */
  private static final long SPAN_NANOS = SECONDS.toNanos(10);

  private static final long NONE = Long.MAX_VALUE;

  // The least that this server's clock was ahead of a frame's, in this span and in the last.
  private long least = NONE;
  private long earlierLeast = NONE;
  private long spanEndsNanos = Long.MIN_VALUE;

  /** Takes a frame, and returns for how long it was held up. The first may have been for long. */
  long take(long itsClockNanos, long nowNanos) {
    if (nowNanos >= spanEndsNanos) {
      earlierLeast = least;
      least = NONE;
      spanEndsNanos = nowNanos + SPAN_NANOS;
    }
    long usual = Math.min(least, earlierLeast);
    long ahead = nowNanos - itsClockNanos;
    least = Math.min(least, ahead);
    return usual == NONE
        ? Drop.LONGEST_SPAN_NANOS
        : Math.max(0, Math.min(ahead - usual, Drop.LONGEST_SPAN_NANOS));
  }
}
