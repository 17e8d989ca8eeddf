package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Keys to announce again, a fixed time after their latest change. One thread at a time. */
final class Repeats {
  private final long delayNanos;
  private final long capacityBytes;

  /** When each key is due, soonest first. */
  private final Map<Key, Long> due = new LinkedHashMap<>();

  private long heldBytes;

  Repeats(long delayNanos, long capacityBytes) {
    this.delayNanos = delayNanos;
    this.capacityBytes = capacityBytes;
  }

  void add(Key key, long nowNanos) {
    if (due.remove(key) == null) {
      heldBytes += ChangeLog.weight(key);
    }
    due.put(key, nowNanos + delayNanos);
  }

  /** Gives up the keys that are due, and before their time any that do not fit. */
  void release(long nowNanos, Consumer<Key> announce) {
    for (Iterator<Map.Entry<Key, Long>> soonest = due.entrySet().iterator(); soonest.hasNext(); ) {
      Map.Entry<Key, Long> next = soonest.next();
      Key key = next.getKey();
      if (next.getValue() > nowNanos && heldBytes <= capacityBytes) {
        return;
      }
      soonest.remove();
      heldBytes -= ChangeLog.weight(key);
      announce.accept(key);
    }
  }
}
