package io.tailblame.internal.stats;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How long one backend's values take to reach this server: a histogram of the recent ones, and the
 * usual time. Every decision that a server makes by a backend's speed reads it. Not thread-safe.
 *
 * <p>Each value weighs more than the one before, so the histogram follows about the last eight
 * values, or the last few seconds of a backend that is seldom asked.
 */
public final class FetchTimes {
  private static final double RECENT_VALUES = 8;
  private static final double RECENT_NANOS = (double) SECONDS.toNanos(2);

  // The usual time is a mean over this long, in which no value counts for over 3 times that mean.
  private static final double USUAL_OVER_NANOS = (double) MINUTES.toNanos(10);
  private static final double MOST_COUNTED = 3;

  // For each bucket, the weight of its values and the weighted sum of their times.
  private final double[] weights = new double[LatencyScale.BUCKETS];
  private final double[] sumsNanos = new double[LatencyScale.BUCKETS];
  private double weight;
  private double sumNanos;

  private long count;
  private long lastValueNanos;
  private double usualNanos;

  public void add(long tookNanos, long nowNanos) {
    double gapNanos = count++ == 0 ? 0 : (double) (nowNanos - lastValueNanos);
    lastValueNanos = nowNanos;

    double added = count == 1 ? 1 : weight * odds(gapNanos);
    int bucket = LatencyScale.bucket(tookNanos);
    weights[bucket] += added;
    sumsNanos[bucket] += added * tookNanos;
    weight += added;
    sumNanos += added * tookNanos;
    if (weight > Float.MAX_VALUE) {
      rescale();
    }

    double countedNanos =
        usualNanos == 0 ? tookNanos : Math.min((double) tookNanos, MOST_COUNTED * usualNanos);
    double news = Math.min(1, Math.max(1.0 / count, gapNanos / USUAL_OVER_NANOS));
    usualNanos += news * (countedNanos - usualNanos);
  }

  /** Returns a new value's weight over that of all the values before it. */
  private double odds(double gapNanos) {
    return Math.max(1 / (Math.min((double) count, RECENT_VALUES) - 1), gapNanos / RECENT_NANOS);
  }

  private void rescale() {
    for (int bucket = 0; bucket < weights.length; bucket++) {
      weights[bucket] /= weight;
      sumsNanos[bucket] /= weight;
    }
    sumNanos /= weight;
    weight = 1;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** Returns the mean time of the recent values, or 0 before the first. */
  public double meanNanos() {
    return count == 0 ? 0 : sumNanos / weight;
  }

  /** Returns how long the next value will probably take, or 0 before the first. */
  public long medianNanos() {
    return quantileNanos(0.5);
  }

  /** Returns the time within which this part of the recent values came, or 0 before the first. */
  public long quantileNanos(double part) {
    double left = part * weight;
    for (int bucket = 0; bucket < weights.length; bucket++) {
      left -= weights[bucket];
      if (left < 0) {
        return Math.round(sumsNanos[bucket] / weights[bucket]);
      }
    }
    return 0;
  }

  /** Returns the mean time of the last ten minutes, or 0 before the first value. */
  public double usualNanos() {
    return usualNanos;
  }

  /** Returns when the last value came. */
  public long lastValueNanos() {
    return lastValueNanos;
  }
}
