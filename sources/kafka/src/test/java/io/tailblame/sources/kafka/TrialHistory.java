package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Records what a trial's clients wrote, and judges each value that they read. Any thread may call
 * it.
 */
final class TrialHistory {
  private static final long BOUND_NANOS = SECONDS.toNanos(2);

  /** For each key, when each version that was sent was acknowledged, if ever. */
  private final Map<Integer, TreeMap<Integer, Long>> writes = new HashMap<>();

  private final Map<String, Integer> counts = new TreeMap<>(Map.of("stale", 0, "wrong", 0));
  private long stalestNanos;

  synchronized void sending(int key, int version) {
    writes.computeIfAbsent(key, absent -> new TreeMap<>()).put(version, null);
  }

  synchronized void acknowledged(int key, int version) {
    writes.get(key).put(version, System.nanoTime());
    counts.merge("writes", 1, Integer::sum);
  }

  /** Takes a reply as it arrives, which is null if the lookup failed. */
  synchronized void read(int key, String reply) {
    counts.merge(reply == null ? "failed" : judge(key, reply), 1, Integer::sum);
  }

  private String judge(int key, String reply) {
    TreeMap<Integer, Long> versions = writes.getOrDefault(key, new TreeMap<>());
    int version =
        reply.startsWith(key + "=")
            ? Integer.parseInt(reply.substring(reply.indexOf('=') + 1))
            : -1;
    if (version != 0 && !versions.containsKey(version)) {
      return "wrong";
    }
    long staleNanos =
        versions.tailMap(version, false).values().stream()
            .filter(Objects::nonNull)
            .findFirst()
            .map(at -> System.nanoTime() - at)
            .orElse(0L);
    stalestNanos = Math.max(stalestNanos, staleNanos);
    return staleNanos > BOUND_NANOS ? "stale" : "right";
  }

  synchronized Map<String, Integer> counts() {
    return new TreeMap<>(counts);
  }

  @Override
  public synchronized String toString() {
    return "%s, stalest %.2f s".formatted(counts, stalestNanos / 1e9);
  }
}
