package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The keys that were dropped here in the last minute, and have had no entry since. A peer may not
 * have heard, so their next entries must come from the backend. Any thread may call it.
 */
final class UnfetchedDrops {
  private static final int MAX_KEYS = 1 << 16;
  private static final long KEEP_NANOS = SECONDS.toNanos(60);

  /** By the key's hash, oldest first. */
  private Map<Long, Long> droppedNanos = new LinkedHashMap<>();

  private volatile boolean any;

  synchronized void add(Key key, long nowNanos) {
    remove(key);
    droppedNanos.put(key.hash(), nowNanos);
    any = true;
    trim(nowNanos);
  }

  synchronized void remove(Key key) {
    droppedNanos.remove(key.hash());
  }

  boolean contains(Key key) {
    if (!any) {
      return false;
    }
    synchronized (this) {
      return droppedNanos.containsKey(key.hash());
    }
  }

  synchronized void trim(long nowNanos) {
    for (var oldestFirst = droppedNanos.values().iterator();
        oldestFirst.hasNext();
        oldestFirst.remove()) {
      if (nowNanos - oldestFirst.next() <= KEEP_NANOS && droppedNanos.size() <= MAX_KEYS) {
        return;
      }
    }
    if (any) {
      any = false;
      droppedNanos = new LinkedHashMap<>(); // An emptied map would keep its table.
    }
  }
}
