package io.tailblame.lab.traffic;

import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/** A Poisson process whose rate varies, made by thinning one at the peak rate. For one thread. */
final class Arrivals {
  static final long ENDED = -1;

  private final LongToDoubleFunction perSecondAt;
  private final double peakPerSecond;
  private final long endNanos;
  private final RandomGenerator random;
  private double nanos;

  Arrivals(
      LongToDoubleFunction perSecondAt,
      double peakPerSecond,
      long endNanos,
      RandomGenerator random) {
    this.perSecondAt = perSecondAt;
    this.peakPerSecond = peakPerSecond;
    this.endNanos = endNanos;
    this.random = random;
  }

  /** Returns the time of the next arrival, or {@link #ENDED}. */
  long next() {
    while (peakPerSecond > 0) {
      nanos += random.nextExponential() * 1e9 / peakPerSecond;
      if (nanos >= (double) endNanos) {
        break;
      }
      if (random.nextDouble() * peakPerSecond < perSecondAt.applyAsDouble((long) nanos)) {
        return (long) nanos;
      }
    }
    return ENDED;
  }
}
