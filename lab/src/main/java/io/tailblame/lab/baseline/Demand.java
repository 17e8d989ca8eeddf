package io.tailblame.lab.baseline;

import java.util.function.DoubleUnaryOperator;

/**
 * One server's lookups of one backend, with Che's approximation of what LRU makes of them: a key is
 * held if it was used within some time.
 */
record Demand(double lookupsPerSecond, long keys, double zipf, double valueBytes) {
  double heldBytes(double seconds) {
    double perWeight = lookupsPerSecond * seconds / sum(weight -> weight);
    return valueBytes * sum(weight -> -StrictMath.expm1(-weight * perWeight));
  }

  double missRatio(double seconds) {
    double weights = sum(weight -> weight);
    double perWeight = lookupsPerSecond * seconds / weights;
    return sum(weight -> weight * StrictMath.exp(-weight * perWeight)) / weights;
  }

  /** Returns for how long a cache of this size keeps an unused key, up to a limit. */
  double secondsKeptIn(double bytes, double maxSeconds) {
    double low = 0;
    double high = maxSeconds;
    for (int step = 0; step < 20; step++) {
      double middle = (low + high) / 2;
      if (heldBytes(middle) < bytes) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  /** Sums a function of each key's weight, taking neighbouring ranks together. */
  private double sum(DoubleUnaryOperator ofWeight) {
    double sum = 0;
    for (long rank = 1, width; rank <= keys; rank += width) {
      width = Math.min(1 + rank / 16, keys - rank + 1);
      sum += width * ofWeight.applyAsDouble(StrictMath.pow(rank + (width - 1) / 2.0, -zipf));
    }
    return sum;
  }
}
