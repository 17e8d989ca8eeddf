package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What a backend takes with no queue, and what it takes now. Every rule by which a server refuses
 * pages goes by this. Guarded by its {@link Fetcher}.
 *
 * <p>Fetches that leave together, as a page's do, are one <b>burst</b>. Their values come back in
 * order of latency, queue or no queue. So only the first fetch of each burst is timed, which is a
 * fair draw.
 */
final class Baseline {
  // The calm latency is a mean of this many values, or over this long if that is more.
  private static final double VALUES = 16;
  private static final double CALM_NANOS = (double) MILLISECONDS.toNanos(400);

  // A delay comes as one leap to a plateau, where a queue passes through the waits between.
  private static final double LEAP = 3;
  private static final double PLATEAU = 2;
  private static final int VALUES_OF_A_PLATEAU = 8;

  /** The calm latency is settled once the weights of its values add up to this. */
  private static final double SETTLED = 2;

  private long values;
  private long answeredNanos;
  private double lastNanos;
  private double meanNanos;
  private double calmNanos;
  private double jitterNanos;
  private double leapNanos;
  private double plateauNanos;
  private int valuesSinceLeap;
  private double learned;

  /** Returns what a value takes with no queue, as far as this server knows, or 0 before any. */
  double calmNanos() {
    return calmNanos;
  }

  /** Returns the mean time of the last few values. */
  double meanNanos() {
    return meanNanos;
  }

  /** Returns how far a value's time is from the one before, which a queue hardly changes. */
  double jitterNanos() {
    return jitterNanos;
  }

  /** Returns whether the calm latency rests on enough values to be held against later ones. */
  boolean isSettled() {
    return learned > SETTLED;
  }

  /** Returns whether the wait has leapt, and it is too early to say whether to a plateau. */
  boolean mayHaveLeapt() {
    return leapNanos > 0 && valuesSinceLeap < VALUES_OF_A_PLATEAU;
  }

  void setCalm(double nanos) {
    calmNanos = nanos;
  }

  /** Takes a burst's time. While a queue is {@code suspected}, only a leap can raise the calm. */
  void answered(double tookNanos, boolean suspected, long nowNanos) {
    if (values++ == 0) {
      calmNanos = tookNanos;
      lastNanos = tookNanos;
    }
    if (completesLeap(tookNanos)) {
      calmNanos = plateauNanos / VALUES_OF_A_PLATEAU;
      meanNanos = calmNanos;
      learned = 0;
    }
    meanNanos += (tookNanos - meanNanos) / Math.min((double) values, VALUES);
    jitterNanos +=
        (Math.abs(tookNanos - lastNanos) - jitterNanos) / Math.min((double) values, 2 * VALUES);
    if (!suspected) {
      double weight = Math.min(1 / VALUES, (nowNanos - answeredNanos) / CALM_NANOS);
      calmNanos += weight * (tookNanos - calmNanos);
      learned += weight;
    }
    calmNanos = Math.min(calmNanos, meanNanos);
    lastNanos = tookNanos;
    answeredNanos = nowNanos;
  }

  private boolean completesLeap(double tookNanos) {
    if (tookNanos < PLATEAU * leapNanos && leapNanos < PLATEAU * tookNanos) {
      plateauNanos += tookNanos;
      return ++valuesSinceLeap == VALUES_OF_A_PLATEAU;
    }
    leapNanos = tookNanos > LEAP * (Math.max(meanNanos, lastNanos) + jitterNanos) ? tookNanos : 0;
    plateauNanos = tookNanos;
    valuesSinceLeap = 1;
    return false;
  }
}
