package io.tailblame.internal.stats;

import io.tailblame.internal.store.Usage;
import java.util.List;
import java.util.Map;

/**
 * One backend's part of {@link Measurements}.
 *
 * @param opening differs when the backend was removed and added again, which restarts its counts
 * @param counters by {@link Counter}
 * @param series by {@link Series}
 * @param feedAgeNanos the age of the feed's last evidence, or negative if there is no feed
 * @param conditions those that hold now, each with its reason
 */
public record BackendMeasurements(
    long opening,
    Counts counters,
    List<Counts> series,
    Usage usage,
    long feedAgeNanos,
    Map<Condition, String> conditions) {
  public BackendMeasurements {
    series = List.copyOf(series);
    conditions = Map.copyOf(conditions);
  }

  public long count(Counter counter) {
    return counters.get(counter.index());
  }

  public Counts get(Series which) {
    return series.get(which.index());
  }

  public long fetchesInFlight() {
    return Math.max(0, count(Counter.FETCHES) - count(Counter.FETCHES_ENDED));
  }
}
