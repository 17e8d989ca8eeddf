package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The keys that were dropped here, have had no entry since, and that a peer may not have heard of.
 * Their next entries must come from the backend, for a minute at most. Any thread may call it.
 */
final class UnfetchedDrops {
  private static final int MAX_KEYS = 1 << 16;
  private static final long KEEP_NANOS = SECONDS.toNanos(60);

  /** By the key's hash, oldest first. */
  private Map<Long, Long> droppedNanos = new LinkedHashMap<>();

  private volatile boolean any;
  private long heardBeforeNanos = Long.MIN_VALUE;
  private long actNanos = Long.MIN_VALUE;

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

  void trim(long nowNanos) {
    forgetBefore(nowNanos - KEEP_NANOS);
  }

  /**
   * Acts on such news a lease later, since a peer that has only just heard may serve out its own.
   */
  synchronized void heardBefore(long nanos, long nowNanos) {
    if (nowNanos >= actNanos) {
      forgetBefore(heardBeforeNanos);
      heardBeforeNanos = nanos;
      actNanos = nowNanos + Lease.NANOS;
    }
  }

  private synchronized void forgetBefore(long nanos) {
    for (var oldestFirst = droppedNanos.values().iterator();
        oldestFirst.hasNext();
        oldestFirst.remove()) {
      if (oldestFirst.next() >= nanos && droppedNanos.size() <= MAX_KEYS) {
        return;
      }
    }
    if (any) {
      any = false;
      droppedNanos = new LinkedHashMap<>(); // An emptied map would keep its table.
    }
  }
}
