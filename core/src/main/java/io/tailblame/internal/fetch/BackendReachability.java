package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Judges whether this server has lost its way to a backend, so that it can stop fetching for peers
 * that may still have theirs. An overloaded backend is not lost: it answers late, but it answers.
 * Guarded by its {@link Fetcher}.
 */
final class BackendReachability {
  private static final long NOT_WAITING = Long.MAX_VALUE;
  private static final long SLOWEST_FOR_NANOS = SECONDS.toNanos(60);

  private long silentSinceNanos = NOT_WAITING;
  private long lastTookNanos;
  private long slowestNanos;
  private long slowestAtNanos;
  private long nextTrialNanos;

  void sent(long nowNanos) {
    silentSinceNanos = Math.min(silentSinceNanos, nowNanos);
  }

  /** Notes a value or an error from the backend. */
  void replied(long nowNanos, boolean othersOutstanding) {
    silentSinceNanos = othersOutstanding ? nowNanos : NOT_WAITING;
  }

  /** Notes how long a value took. */
  void took(long tookNanos, long deadlineNanos, long nowNanos) {
    lastTookNanos = tookNanos;
    boolean forgotten = nowNanos - slowestAtNanos > SLOWEST_FOR_NANOS;
    if (tookNanos < deadlineNanos && (forgotten || tookNanos > slowestNanos * 9 / 10)) {
      slowestNanos = tookNanos;
      slowestAtNanos = nowNanos;
    }
  }

  /** Becomes true just before a peer repeats its ask, unless the backend is known to be slow. */
  boolean lost(long deadlineNanos, long nowNanos) {
    long slowNanos = Math.min(lastTookNanos, deadlineNanos);
    return nowNanos - silentSinceNanos > Math.max(deadlineNanos * 3 / 8, 2 * slowNanos);
  }

  /** Returns whether a fetch that has been out for this long may only be of a slow key. */
  boolean maySoonAnswer(long outForNanos, long deadlineNanos) {
    // Past this, a peer that was turned away would have no time for a fetch of its own.
    return outForNanos < Math.min(slowestNanos, deadlineNanos * 3 / 4);
  }

  /** Returns how long its last value took, or {@code otherwiseNanos} before the first. */
  long expectedNanos(long otherwiseNanos) {
    return lastTookNanos > 0 ? lastTookNanos : otherwiseNanos;
  }

  /** Returns true now and then, for a fetch that finds out whether the backend is back. */
  boolean takeTrial(long deadlineNanos, long nowNanos) {
    if (nowNanos < nextTrialNanos) {
      return false;
    }
    nextTrialNanos = nowNanos + deadlineNanos;
    return true;
  }
}
