package io.tailblame.allocator.observe;

import io.tailblame.internal.stats.KindMeasurements;
import java.util.HashMap;
import java.util.Map;

/** One kind of page's part of an {@link Observation}. Immutable once that is made. */
public final class KindObservation {
  private final double[] pages = Latencies.empty();
  private final Map<String, Double> lookups = new HashMap<>();
  private final Map<String, Double> slowBy = new HashMap<>();
  private final Map<String, Double> failedBy = new HashMap<>();
  private double thinPerSecond;

  KindObservation() {}

  public Latencies pages() {
    return new Latencies(pages);
  }

  /** Returns the pages a second that were served with an optional lookup left out. */
  public double thinPerSecond() {
    return thinPerSecond;
  }

  public double lookupsPerSecond(String backend) {
    return lookups.getOrDefault(backend, 0.0);
  }

  /** Returns the pages a second that missed the goal or failed, with this backend most to blame. */
  public double slowPerSecond(String backend) {
    return slowBy.getOrDefault(backend, 0.0);
  }

  /** Returns the pages a second that this backend failed. */
  public double failedPerSecond(String backend) {
    return failedBy.getOrDefault(backend, 0.0);
  }

  /** Adds what one server counted between two reports, times a weight. */
  void addGrowth(KindMeasurements from, KindMeasurements to, double weight) {
    to.pages().addGrowthTo(pages, from.pages(), weight);
    thinPerSecond += weight * Math.max(0, to.thinPages() - from.thinPages());
    addGrowth(lookups, from.lookups(), to.lookups(), weight);
    addGrowth(slowBy, from.slowBy(), to.slowBy(), weight);
    addGrowth(failedBy, from.failedBy(), to.failedBy(), weight);
  }

  private static void addGrowth(
      Map<String, Double> sums, Map<String, Long> from, Map<String, Long> to, double weight) {
    to.forEach(
        (backend, count) ->
            sums.merge(
                backend,
                weight * Math.max(0, count - from.getOrDefault(backend, 0L)),
                Double::sum));
  }

  /** Adds another's rates, times a weight, and returns itself. */
  KindObservation add(KindObservation other, double weight) {
    other.pages().addTo(pages, weight);
    thinPerSecond += weight * other.thinPerSecond;
    add(lookups, other.lookups, weight);
    add(slowBy, other.slowBy, weight);
    add(failedBy, other.failedBy, weight);
    return this;
  }

  private static void add(Map<String, Double> sums, Map<String, Double> rates, double weight) {
    rates.forEach((backend, rate) -> sums.merge(backend, weight * rate, Double::sum));
  }
}
