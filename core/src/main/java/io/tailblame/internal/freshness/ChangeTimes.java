package io.tailblame.internal.freshness;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Wildcards;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * When a feed last named each key, however long ago. Keys share slots, so it may give a time that
 * is too late, but never one that is too early. Any thread may call it.
 */
public final class ChangeTimes {
  private static final int SLOTS = 1 << 14;

  private final AtomicLongArray namedNanos = new AtomicLongArray(SLOTS);
  private volatile long resetNanos;

  /** Notes the keys of an answer that has just come, and returns that answer. */
  public Changes note(Changes answer, long nowNanos) {
    if (answer.from() == null || answer.keys().contains(Wildcards.EVERYTHING)) {
      resetNanos = nowNanos;
    }
    answer.keys().forEach(change -> namedNanos.set(slot(change), nowNanos));
    return answer;
  }

  /** Returns when the key, its group or everything was last named. */
  public long lastNanos(Key key) {
    Key group = requireNonNullElse(Wildcards.groupOf(key), key);
    return Math.max(resetNanos, Math.max(namedNanos.get(slot(key)), namedNanos.get(slot(group))));
  }

  private static int slot(Key change) {
    return (int) change.hash() & (SLOTS - 1);
  }
}
