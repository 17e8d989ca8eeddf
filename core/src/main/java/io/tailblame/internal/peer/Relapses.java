package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Whether a peer keeps falling silent, though it is prompt in between. {@link Intake} then
 * <em>avoids</em> it for a spell. Guarded by the pool's lock.
 */
final class Relapses {
  /** A silence that comes this soon after the last, or after a spell, is a relapse. */
  private static final long SOON_NANOS = MILLISECONDS.toNanos(600);

  /** A sound server on a shared host stalls about once a second, and seldom makes so many. */
  private static final int MANY = 4;

  private int inARow;

  /** When it last fell silent, or when its spell ends. */
  private long lastNanos = Long.MIN_VALUE;

  /** Notes that it has left an ask unanswered for too long. */
  void fellSilent(long nowNanos) {
    if (nowNanos >= lastNanos) {
      inARow = isRecent(nowNanos) ? inARow + 1 : 0;
      lastNanos = nowNanos;
    }
  }

  boolean areMany(long nowNanos) {
    return inARow >= MANY && isRecent(nowNanos);
  }

  /** Counts nothing during a spell. One relapse after it is enough for another. */
  void excuseUntil(long endNanos) {
    inARow = MANY - 1;
    lastNanos = endNanos;
  }

  private boolean isRecent(long nowNanos) {
    return lastNanos >= nowNanos - SOON_NANOS;
  }
}
