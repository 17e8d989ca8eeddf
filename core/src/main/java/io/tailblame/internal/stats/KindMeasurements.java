package io.tailblame.internal.stats;

import java.util.Map;

/**
 * What a server has counted of one kind of page, since the kind was listed.
 *
 * @param pages by {@link LatencyScale latency}, with failed pages in the last bucket
 * @param thinPages those that were served with an optional lookup left out
 * @param lookups by backend, less the backends that it has never looked up
 * @param slowBy its failed pages and those over its goal, by the backend that held each up longest
 * @param failedBy its failed pages, under each backend that failed them
 */
public record KindMeasurements(
    Counts pages,
    long thinPages,
    Map<String, Long> lookups,
    Map<String, Long> slowBy,
    Map<String, Long> failedBy) {
  public static final KindMeasurements NONE =
      new KindMeasurements(Counts.NONE, 0, Map.of(), Map.of(), Map.of());

  public KindMeasurements {
    lookups = Map.copyOf(lookups);
    slowBy = Map.copyOf(slowBy);
    failedBy = Map.copyOf(failedBy);
  }

  public long failedPages() {
    return pages.get(LatencyScale.FAILED);
  }
}
