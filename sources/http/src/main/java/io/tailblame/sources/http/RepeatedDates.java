package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds out a cache that hides its hits but keeps the service's {@code Date}: a key's answer then
 * has the same date as it had seconds ago. No two clocks are compared. Any thread may call it.
 */
final class RepeatedDates {
  /** A date is in whole seconds, and some servers work it out only once in each. */
  private static final long LONGEST_NANOS = SECONDS.toNanos(2);

  /** A key that another pushes out is only not checked. */
  private static final int SLOTS = 512;

  private record Seen(long keyHash, String date, long nanos) {}

  private final AtomicReferenceArray<@Nullable Seen> slots = new AtomicReferenceArray<>(SLOTS);

  /** Notes an answer's date, and returns whether it was first seen long before this request. */
  boolean isRepeat(Key key, @Nullable String date, long sentNanos, long nowNanos) {
    int slot = (int) key.hash() & (SLOTS - 1);
    Seen seen = slots.get(slot);
    if (seen != null && seen.keyHash() == key.hash() && seen.date().equals(date)) {
      return sentNanos - seen.nanos() > LONGEST_NANOS;
    }
    slots.set(slot, date == null ? null : new Seen(key.hash(), date, nowNanos));
    return false;
  }
}
