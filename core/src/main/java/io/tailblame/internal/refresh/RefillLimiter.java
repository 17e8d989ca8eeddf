package io.tailblame.internal.refresh;

/**
 * Limits this server's fetches in flight after a backend's entries were lost together. It acts in a
 * round trip, where a controller's budget takes seconds. Not thread-safe.
 *
 * <p>There is no limit until answers take twice as long as they did before the loss, and long
 * enough to matter. The limit then halves with each slow round trip, and grows with quick ones. If
 * answers stay slow with one fetch in flight, the backend is slow and not queueing, so that speed
 * is accepted and the limit is lifted.
 */
public final class RefillLimiter {
  private static final double NONE = Integer.MAX_VALUE;
  private static final double RECENT_ANSWERS = 8;

  // The latency that it aims for is between these parts of the deadline, unless it was slower.
  private static final double LEAST_TARGET = 0.2;
  private static final double MOST_TARGET = 0.8;

  private static final int SLOW_ROUNDS_ALONE = 2;

  private double recentNanos;
  private double beforeLossNanos;
  private double acceptedNanos;
  private double limit = NONE;
  private long cutNanos = Long.MIN_VALUE;
  private int slowRoundsAlone;

  /** Returns the most fetches that may be in flight, which is at least 1. */
  public int limit() {
    return (int) limit;
  }

  /**
   * Notes the end of a fetch.
   *
   * @param inFlight the fetches in flight, this one included
   * @param refilling whether entries have been lost together
   */
  public void answered(
      long tookNanos, int inFlight, boolean refilling, long deadlineNanos, long nowNanos) {
    recentNanos += (tookNanos - recentNanos) / (recentNanos == 0 ? 1 : RECENT_ANSWERS);
    if (!refilling) {
      beforeLossNanos = recentNanos;
      acceptedNanos = 0;
      limit = NONE;
      return;
    }
    double targetNanos =
        Math.max(Math.max(2 * beforeLossNanos, LEAST_TARGET * deadlineNanos), acceptedNanos);
    if (tookNanos < targetNanos) {
      slowRoundsAlone = 0;
    }
    if (recentNanos < targetNanos) {
      limit += recentNanos < targetNanos / 2 ? 1 : 1 / limit;
    } else if (tookNanos >= targetNanos && nowNanos - tookNanos >= cutNanos) {
      cutNanos = nowNanos;
      cut(inFlight, deadlineNanos);
    }
  }

  private void cut(int inFlight, long deadlineNanos) {
    slowRoundsAlone = limit < 2 ? slowRoundsAlone + 1 : 0;
    if (slowRoundsAlone < SLOW_ROUNDS_ALONE) {
      limit = Math.max(1, Math.min(limit, inFlight) / 2);
    } else {
      slowRoundsAlone = 0;
      acceptedNanos = Math.min(2 * recentNanos, MOST_TARGET * deadlineNanos);
      limit = NONE;
    }
  }
}
