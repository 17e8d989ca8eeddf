package io.tailblame.allocator.observe;

import io.tailblame.internal.stats.LatencyScale;
import java.util.Arrays;

/** Events a second by latency, taken as evenly spread within each bucket. Immutable. */
public final class Latencies {
  private final double[] rates;
  private final double perSecond;

  /** Takes over an array with a rate for each bucket of {@link LatencyScale}. */
  public Latencies(double[] rates) {
    this.rates = rates;
    this.perSecond = Arrays.stream(rates).sum();
  }

  public double perSecond() {
    return perSecond;
  }

  /** Returns the failed pages a second among these. */
  public double failedPerSecond() {
    return rates[LatencyScale.FAILED];
  }

  /** Returns the latency that this part of the events stay under, or 0 if there are none. */
  public double quantileNanos(double part) {
    double left = part * perSecond;
    double nanos = 0;
    for (int bucket = 0; bucket < rates.length && left > 0; bucket++) {
      if (rates[bucket] > 0) {
        nanos = LatencyScale.startNanos(bucket) + width(bucket) * Math.min(1, left / rates[bucket]);
        left -= rates[bucket];
      }
    }
    return nanos;
  }

  /** Returns the events a second that took longer than {@code nanos}. */
  public double perSecondOver(double nanos) {
    double sum = 0;
    for (int bucket = LatencyScale.bucket((long) nanos); bucket < rates.length; bucket++) {
      double above = (LatencyScale.startNanos(bucket + 1) - nanos) / width(bucket);
      sum += rates[bucket] * Math.max(0, Math.min(1, above));
    }
    return sum;
  }

  /** Returns these pages less the ones that failed. */
  public Latencies served() {
    double[] served = rates.clone();
    served[LatencyScale.FAILED] = 0;
    return new Latencies(served);
  }

  /** Returns the part of these events ranked p98.5 to p99.5 that are among {@code some}. */
  public double tailShare(Latencies some) {
    double band =
        some.perSecondOver(quantileNanos(0.985)) - some.perSecondOver(quantileNanos(0.995));
    return band > 0 ? Math.min(1, band / (0.01 * perSecond)) : 0;
  }

  public static double[] empty() {
    return new double[LatencyScale.BUCKETS];
  }

  public void addTo(double[] sums, double weight) {
    Arrays.setAll(sums, bucket -> sums[bucket] + weight * rates[bucket]);
  }

  private static double width(int bucket) {
    return LatencyScale.startNanos(bucket + 1) - LatencyScale.startNanos(bucket);
  }
}
