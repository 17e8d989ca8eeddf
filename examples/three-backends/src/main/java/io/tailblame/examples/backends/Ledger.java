package io.tailblame.examples.backends;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What was written to one backend and when, and the verdict on each read. Any thread may call it.
 *
 * <p>A key's versions are written one after another, each until it is acknowledged. Version 0 is
 * the empty start, and every third version after it is a delete.
 */
final class Ledger {
  private static final long BOUND_NANOS = SECONDS.toNanos(2);
  private static final int MAX_VIOLATIONS = 20;

  final String backend;
  private final Map<String, List<Long>> acknowledgedNanos = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private long writes;
  private long reads;
  private long failures;
  private long stalestNanos;

  Ledger(String backend) {
    this.backend = backend;
  }

  /** Returns what to write to the key next: a value, or null for a delete. */
  synchronized @Nullable String next(String key) {
    return valueOf(key, acknowledgements(key).size() + 1);
  }

  synchronized void acknowledged(String key, long nowNanos) {
    acknowledgements(key).add(nowNanos);
    writes++;
  }

  /**
   * Judges a reply, null for "not found", to a lookup that was sent and answered at these times.
   */
  synchronized void read(String key, @Nullable String value, long sentNanos, long answeredNanos) {
    reads++;
    List<Long> acknowledged = acknowledgements(key);
    // Look for the latest version that was under way by the time of the reply.
    int version = acknowledged.size() + 1;
    while (version >= 0
        && (!Objects.equals(value, valueOf(key, version))
            || (version >= 2 && acknowledged.get(version - 2) > answeredNanos))) {
      version--;
    }
    if (version < 0) {
      violation("key " + key + " gave " + value + ", which was never its value");
    } else if (version < acknowledged.size()) {
      long staleNanos = sentNanos - acknowledged.get(version);
      stalestNanos = Math.max(stalestNanos, staleNanos);
      if (staleNanos > BOUND_NANOS) {
        violation(
            "key "
                + key
                + " gave "
                + value
                + " "
                + NANOSECONDS.toMillis(staleNanos)
                + " ms after it was replaced");
      }
    }
  }

  synchronized void failed() {
    failures++;
  }

  synchronized void violation(String what) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add(what);
    }
  }

  synchronized List<String> violations() {
    return List.copyOf(violations);
  }

  synchronized long reads() {
    return reads;
  }

  synchronized long writes() {
    return writes;
  }

  @Override
  public synchronized String toString() {
    return String.format(
        "%s: %,d writes, %,d reads checked, %,d lookups failed, stalest %,d ms, violations: %s",
        backend,
        writes,
        reads,
        failures,
        NANOSECONDS.toMillis(stalestNanos),
        violations.isEmpty() ? "none" : violations);
  }

  private List<Long> acknowledgements(String key) {
    return acknowledgedNanos.computeIfAbsent(key, unused -> new ArrayList<>());
  }

  private @Nullable String valueOf(String key, int version) {
    return version % 3 == 0 ? null : backend + ":" + key + " v" + version;
  }
}
