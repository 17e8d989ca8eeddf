package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Watches Redis's wall clock, by which its keys expire. For one thread at a time.
 *
 * <p>A fetch counts a key's time to live on our own clock, less a margin for drift and for a small
 * step. If Redis's clock gains more than that margin, keys may have expired unnamed.
 */
final class WallClock {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(250);

  /** One part in this many, which is twice the fastest that the kernel slews for NTP. */
  private static final long DRIFT = 1000;

  /** The least that Redis's clock has been ahead of ours, once its allowed drift is taken off. */
  private long leastLeadNanos = Long.MAX_VALUE;

  /** Returns how long a key with this time to live surely lasts, by our clock. */
  static long surelyLastsNanos(long ttlMillis) {
    long nanos = MILLISECONDS.toNanos(ttlMillis);
    return Math.max(0, nanos - nanos / DRIFT - STEP_NANOS);
  }

  /**
   * Takes a reading that Redis made between two of ours. Returns whether its clock has gained more
   * than the margin since any earlier reading, and then forgets those.
   */
  boolean hasJumped(long redisMicros, long sentNanos, long answeredNanos) {
    long redisNanos = MICROSECONDS.toNanos(redisMicros);
    boolean jumped = lead(redisNanos, answeredNanos) - STEP_NANOS > leastLeadNanos;
    long mostNanos = lead(redisNanos, sentNanos);
    leastLeadNanos = jumped ? mostNanos : Math.min(leastLeadNanos, mostNanos);
    return jumped;
  }

  private static long lead(long redisNanos, long ourNanos) {
    return redisNanos - ourNanos - ourNanos / DRIFT;
  }
}
