package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Keys to announce again at fixed intervals after their latest change. One thread at a time. */
final class Repeats {
  private record Due(long nanos, int timesLeft) {}

  private final long intervalNanos;
  private final int times;
  private final long capacityBytes;

  /** Soonest first. */
  private final Map<Key, Due> due = new LinkedHashMap<>();

  private long heldBytes;

  Repeats(long intervalNanos, int times, long capacityBytes) {
    this.intervalNanos = intervalNanos;
    this.times = times;
    this.capacityBytes = capacityBytes;
  }

  void add(Key key, long nowNanos) {
    remove(key);
    put(key, new Due(nowNanos + intervalNanos, times));
  }

  /** Announces the keys that are due, and for a last time any that do not fit. */
  void release(long nowNanos, Consumer<Key> announce) {
    while (!due.isEmpty()) {
      Map.Entry<Key, Due> soonest = due.entrySet().iterator().next();
      Key key = soonest.getKey();
      Due next = soonest.getValue();
      boolean fits = heldBytes <= capacityBytes;
      if (fits && next.nanos() > nowNanos) {
        return;
      }
      remove(key);
      if (fits && next.timesLeft() > 1) {
        put(key, new Due(nowNanos + intervalNanos, next.timesLeft() - 1));
      }
      announce.accept(key);
    }
  }

  private void put(Key key, Due next) {
    due.put(key, next);
    heldBytes += ChangeLog.weight(key);
  }

  private void remove(Key key) {
    if (due.remove(key) != null) {
      heldBytes -= ChangeLog.weight(key);
    }
  }
}
