package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * How long this cell's servers take to answer, or else the other cells', and so how long a peer may
 * be silent. Guarded by the pool's lock.
 *
 * <pre>
 * patience = max(min(8 ms + mean + 4 × deviation, 60 ms), 4 × median, own link's queue)
 * </pre>
 *
 * <p>All three figures are of the round trips to all of those, so one slow peer stands out. The
 * first term allows for a network's jitter, as TCP's retransmission timer does. The second keeps a
 * busy cell from looking dead, which would add fetches just when there is no time for them. The
 * median rises only as far as this server's own lateness explains. If all round trips are long
 * while its loop is prompt, the network is slow, and the backends are the quicker way.
 */
final class RoundTrips {
  private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(8);
  private static final long MAX_IDLE_PATIENCE_NANOS = MILLISECONDS.toNanos(60);
  private static final int SMOOTHING = 32;

  /** A trip through a hub meets four turns, each twice as long as its loop is late, and a tick. */
  private static final int LATENESSES_A_TRIP = 10;

  private final LongSupplier lateNanos;
  private long meanNanos;
  private long deviationNanos;
  private long medianNanos;
  private long queueNanos;

  /** The first trips count for more, since a peer that is not yet prompt gives few. */
  private int smoothing = SMOOTHING / 4;

  /** Takes what tells how late this server's event loop runs. */
  RoundTrips(LongSupplier lateNanos) {
    this.lateNanos = lateNanos;
  }

  void add(long nanos) {
    long errorNanos = Math.min(nanos, MAX_IDLE_PATIENCE_NANOS) - meanNanos;
    meanNanos += errorNanos / smoothing;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / smoothing;
    smoothing = Math.min(smoothing + 1, SMOOTHING);

    long explainedNanos = Math.min(nanos, LATENESSES_A_TRIP * lateNanos.getAsLong());
    long stepNanos = MIN_PATIENCE_NANOS / SMOOTHING;
    medianNanos += Math.max(-stepNanos, Math.min(stepNanos, explainedNanos - medianNanos));
  }

  /** Returns how long a peer may be silent before it is bypassed. */
  long patienceNanos() {
    long jitterNanos = MIN_PATIENCE_NANOS + meanNanos + 4 * deviationNanos;
    return Math.max(
        Math.min(jitterNanos, MAX_IDLE_PATIENCE_NANOS), Math.max(4 * medianNanos, queueNanos));
  }

  /** Takes how long this server's own link may keep an answer: see {@link Inflow}. */
  void allowForQueue(long nanos) {
    queueNanos = nanos;
  }
}
