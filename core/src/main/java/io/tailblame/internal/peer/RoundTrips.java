package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long the cell takes to answer. Guarded by the pool's lock.
 *
 * <p>It follows the round trips to the whole cell, as TCP's retransmission timer follows one
 * connection's. So one slow peer stands out, but a busy machine or a long network does not make
 * every peer look dead.
 */
final class RoundTrips {
  private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(8);
  private static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(60);
  private static final int SMOOTHING = 32;

  private long meanNanos;
  private long deviationNanos;

  void add(long nanos) {
    long errorNanos = Math.min(nanos, MAX_PATIENCE_NANOS) - meanNanos;
    meanNanos += errorNanos / SMOOTHING;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / SMOOTHING;
  }

  /** Returns how long a peer may be silent before it is bypassed. */
  long patienceNanos() {
    return Math.min(MAX_PATIENCE_NANOS, MIN_PATIENCE_NANOS + meanNanos + 4 * deviationNanos);
  }
}
