package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a peer may be silent before it is bypassed. Not thread-safe.
 *
 * <p>It follows the round trips to the whole cell, as TCP's retransmission timer follows one
 * connection's. So one slow peer stands out, but a busy machine or a long network does not make
 * every peer look dead.
 */
final class Patience {
  private static final long MIN_NANOS = MILLISECONDS.toNanos(8);
  private static final long MAX_NANOS = MILLISECONDS.toNanos(60);
  private static final int SMOOTHING = 32;

  private long meanNanos;
  private long deviationNanos;

  void addRoundTrip(long nanos) {
    long errorNanos = Math.min(nanos, MAX_NANOS) - meanNanos;
    meanNanos += errorNanos / SMOOTHING;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / SMOOTHING;
  }

  long nanos() {
    return Math.min(MAX_NANOS, MIN_NANOS + meanNanos + 4 * deviationNanos);
  }
}
