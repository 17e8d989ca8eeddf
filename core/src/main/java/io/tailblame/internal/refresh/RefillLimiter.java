package io.tailblame.internal.refresh;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits this server's fetches in flight after a backend's entries were lost together. It acts in a
 * round trip, where a controller's budget takes seconds. Not thread-safe.
 *
 * <p>A request is slow if it takes twice as long as usual, and long enough to matter. A queue makes
 * every request slow, and a latency tail only some. So there is no limit until several in a row
 * are. The limit then halves with each such run, and grows with quick answers. If answers stay slow
 * with one fetch in flight, the backend is slow and not queueing, so that speed is accepted and the
 * limit is lifted.
 *
 * <p>A server may start with its entries lost. Its first answers then show what is usual, as those
 * of a server that starts empty do.
 */
public final class RefillLimiter {
  private static final double NONE = Integer.MAX_VALUE;
  private static final double USUAL_OVER_NANOS = (double) SECONDS.toNanos(5);
  private static final int SLOW_IN_A_ROW = 12;

  // The latency that it aims for is between these parts of the deadline, unless it was slower.
  private static final double LEAST_TARGET = 0.2;
  private static final double MOST_TARGET = 0.8;

  private static final int SLOW_ROUNDS_ALONE = 2;

  private long calmAnswers;
  private long firstAnswerNanos;
  private long calmAnswerNanos;
  private double usualNanos;
  private double acceptedNanos;
  private double limit = NONE;
  private long cutNanos = Long.MIN_VALUE;
  private int slowInARow;
  private int slowRoundsAlone;

  /** Returns the most fetches that may be in flight, which is at least 1. */
  public int limit() {
    return (int) limit;
  }

  /** Notes the end of a fetch while no entries have been lost, which lifts any limit. */
  public void answeredInCalm(long tookNanos, long nowNanos) {
    if (calmAnswers == 0) {
      firstAnswerNanos = nowNanos;
    }
    double weight = Math.max(1.0 / ++calmAnswers, (nowNanos - calmAnswerNanos) / USUAL_OVER_NANOS);
    usualNanos += Math.min(1, weight) * (tookNanos - usualNanos);
    calmAnswerNanos = nowNanos;
    acceptedNanos = 0;
    slowInARow = 0;
    limit = NONE;
  }

  /**
   * Notes the end of a fetch while entries are being fetched again in bulk.
   *
   * @param firstOfItsRequest false for the other keys of a batch, which are no further evidence
   * @param inFlight the fetches in flight, this one included
   */
  public void answered(
      long tookNanos, boolean firstOfItsRequest, int inFlight, long deadlineNanos, long nowNanos) {
    if (calmAnswers == 0 || nowNanos - firstAnswerNanos < deadlineNanos) {
      answeredInCalm(tookNanos, nowNanos);
      return;
    }
    double targetNanos =
        Math.max(Math.max(2 * usualNanos, LEAST_TARGET * deadlineNanos), acceptedNanos);
    if (tookNanos < targetNanos) {
      slowInARow = 0;
      slowRoundsAlone = 0;
      limit += tookNanos < targetNanos / 2 ? 1 : 1 / limit;
    } else if (firstOfItsRequest
        && nowNanos - tookNanos >= cutNanos
        && ++slowInARow >= Math.min(SLOW_IN_A_ROW, limit() / 2)) {
      slowInARow = 0;
      cutNanos = nowNanos;
      cut(tookNanos, inFlight, deadlineNanos);
    }
  }

  private void cut(long tookNanos, int inFlight, long deadlineNanos) {
    slowRoundsAlone = limit < 2 ? slowRoundsAlone + 1 : 0;
    if (slowRoundsAlone < SLOW_ROUNDS_ALONE) {
      limit = Math.max(1, Math.min(limit, inFlight) / 2);
    } else {
      slowRoundsAlone = 0;
      acceptedNanos = Math.min(2.0 * tookNanos, MOST_TARGET * deadlineNanos);
      limit = NONE;
    }
  }
}
