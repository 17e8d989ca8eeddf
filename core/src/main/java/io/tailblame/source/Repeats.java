package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keys to announce again at intervals, for a time after their latest change. One thread at a time.
 *
 * <p>Repeats take room in the log, where they could push out what a reader has yet to read. So they
 * may take a quarter of it in each interval, and the rest wait their turn.
 */
final class Repeats {
  /**
   * When a key's next repeat is due.
   *
   * @param lastNanos when a repeat becomes its last
   */
  private record Due(long nanos, long lastNanos, boolean isFirst) {}

  private final long intervalNanos;
  private final int times;
  private final long capacityBytes;

  /** Soonest first. */
  private final Map<Key, Due> due = new LinkedHashMap<>();

  private long heldBytes;
  private long rationBytes;
  private long nextRationNanos = Long.MIN_VALUE;

  Repeats(long intervalNanos, int times, long capacityBytes) {
    this.intervalNanos = intervalNanos;
    this.times = times;
    this.capacityBytes = capacityBytes;
  }

  void add(Key key, long nowNanos) {
    remove(key);
    put(key, new Due(nowNanos + intervalNanos, nowNanos + times * intervalNanos, true));
  }

  /** Announces keys that are due. One that does not fit is dropped, but first repeated once. */
  void release(long nowNanos, Consumer<Key> announce) {
    if (nowNanos >= nextRationNanos) {
      nextRationNanos = nowNanos + intervalNanos;
      rationBytes = capacityBytes / 4;
    }
    while (!due.isEmpty()) {
      Map.Entry<Key, Due> soonest = due.entrySet().iterator().next();
      Key key = soonest.getKey();
      Due next = soonest.getValue();
      boolean fits = heldBytes <= capacityBytes;
      if (fits && (next.nanos() > nowNanos || rationBytes <= 0)) {
        return;
      }
      remove(key);
      if (fits && nowNanos < next.lastNanos()) {
        put(key, new Due(nowNanos + intervalNanos, next.lastNanos(), false));
      }
      if (fits || next.isFirst()) {
        rationBytes -= fits ? ChangeLog.weight(key) : 0;
        announce.accept(key);
      }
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
