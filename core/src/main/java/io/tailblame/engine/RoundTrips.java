package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long the cell takes to answer. Guarded by its {@link Asker}, but for {@link #queueingNanos}.
 *
 * <p>It follows the round trips to the whole cell, as TCP's retransmission timer follows one
 * connection's. So one slow peer stands out, but a busy machine or a long network does not make
 * every peer look dead.
 */
final class RoundTrips {
  private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(8);
  private static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(60);
  private static final int SMOOTHING = 32;

  /** The shortest trip is forgotten by this much with each ask, in case the network has changed. */
  private static final long FORGET_NANOS = MICROSECONDS.toNanos(1);

  private long meanNanos;
  private long deviationNanos;
  private long shortestNanos = MAX_PATIENCE_NANOS;
  private volatile long queueingNanos;

  /**
   * Adds the time to a pong. Only suspect peers are pinged, so it says nothing of the cell's load.
   */
  void addPing(long nanos) {
    long errorNanos = Math.min(nanos, MAX_PATIENCE_NANOS) - meanNanos;
    meanNanos += errorNanos / SMOOTHING;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / SMOOTHING;
  }

  /** Adds the time to an ask's first reply. */
  void addAsk(long nanos) {
    addPing(nanos);
    shortestNanos = Math.min(nanos, shortestNanos + FORGET_NANOS);
    long excessNanos = Math.min(nanos - shortestNanos, MAX_PATIENCE_NANOS);
    long beforeNanos = queueingNanos;
    queueingNanos = beforeNanos + (excessNanos - beforeNanos) / SMOOTHING;
  }

  /** Returns how long a peer may be silent before it is bypassed. */
  long patienceNanos() {
    return Math.min(MAX_PATIENCE_NANOS, MIN_PATIENCE_NANOS + meanNanos + 4 * deviationNanos);
  }

  /** Returns how much longer asks are taking than the network alone would make them. */
  long queueingNanos() {
    return queueingNanos;
  }
}
