package io.tailblame.internal.fetch;

/**
 * Judges whether this server has lost its way to a backend, so that it can stop fetching for peers
 * that may still have theirs. An overloaded backend is not lost: it answers late, but it answers.
 * Guarded by its {@link Fetcher}.
 */
final class BackendReachability {
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final long deadlineNanos;
  private long silentSinceNanos = NOT_WAITING;
  private long lastTookNanos;
  private long nextTrialNanos;

  BackendReachability(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  void sent(long nowNanos) {
    silentSinceNanos = Math.min(silentSinceNanos, nowNanos);
  }

  /** Notes a value or an error from the backend. */
  void replied(long nowNanos, boolean othersOutstanding) {
    silentSinceNanos = othersOutstanding ? nowNanos : NOT_WAITING;
  }

  void took(long tookNanos) {
    lastTookNanos = tookNanos;
  }

  /** Becomes true just before a peer repeats its ask, unless the backend is known to be slow. */
  boolean lost(long nowNanos) {
    return nowNanos - silentSinceNanos > Math.max(deadlineNanos * 3 / 8, 2 * lastTookNanos);
  }

  /** Returns how long its last answer took or, before the first, the longest that is of use. */
  long expectedNanos() {
    return lastTookNanos > 0 ? lastTookNanos : deadlineNanos;
  }

  /** Returns true now and then, for a fetch that finds out whether the backend is back. */
  boolean takeTrial(long nowNanos) {
    if (nowNanos < nextTrialNanos) {
      return false;
    }
    nextTrialNanos = nowNanos + deadlineNanos;
    return true;
  }
}
