package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When keys were last dropped. An answer may be later than the truth, but is never earlier. Any
 * thread may call it, and it takes no lock for a question about a time with no drops.
 */
final class RecentDrops {
  private static final int MAX_KEYS = 1 << 16;

  /** The rest of the cell has been told of a drop by this much later. */
  static final long HEARD_NANOS = Lease.NANOS / 2;

  private static final long KEEP_NANOS = Lease.NANOS + HEARD_NANOS;

  /** By the key's hash, oldest first. */
  private Map<Long, Long> droppedNanos = new LinkedHashMap<>();

  private long forgottenNanos = Long.MIN_VALUE;
  private volatile long latestNanos = Long.MIN_VALUE;

  synchronized void add(Key key, long nowNanos) {
    latestNanos = nowNanos;
    droppedNanos.remove(key.hash());
    droppedNanos.put(key.hash(), nowNanos);
    trim(nowNanos);
  }

  synchronized void trim(long nowNanos) {
    if (droppedNanos.isEmpty()) {
      return;
    }
    for (var oldestFirst = droppedNanos.values().iterator();
        oldestFirst.hasNext();
        oldestFirst.remove()) {
      long nanos = oldestFirst.next();
      if (droppedNanos.size() <= MAX_KEYS && nowNanos - nanos <= KEEP_NANOS) {
        return;
      }
      forgottenNanos = nanos;
    }
    droppedNanos = new LinkedHashMap<>(); // An emptied map would keep its table.
  }

  /** Returns whether the value may have been fetched before its key was last dropped. */
  boolean bars(Key key, Evidenced arrival) {
    long safeNanos =
        arrival.isFromCache() ? arrival.evidenceNanos() - HEARD_NANOS : arrival.fetchedNanos();
    return latest(key, safeNanos) > safeNanos;
  }

  /** Returns when the key was last dropped, or {@code nanos} if that is later. */
  long latest(Key key, long nanos) {
    if (latestNanos <= nanos) {
      return nanos;
    }
    synchronized (this) {
      return Math.max(nanos, droppedNanos.getOrDefault(key.hash(), forgottenNanos));
    }
  }
}
