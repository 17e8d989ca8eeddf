package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When keys were last dropped. An answer may be later than the truth, but is never earlier. Any
 * thread may call it, and it takes no lock for a question about a time with no drops.
 */
final class RecentDrops {
  private static final int MAX_KEYS = 1 << 16;

  /** By the key's hash, oldest first. */
  private final Map<Long, Long> droppedNanos = new LinkedHashMap<>();

  private long forgottenNanos = Long.MIN_VALUE;
  private volatile long latestNanos = Long.MIN_VALUE;

  synchronized void add(Key key, long nowNanos) {
    latestNanos = nowNanos;
    droppedNanos.remove(key.hash());
    droppedNanos.put(key.hash(), nowNanos);
    for (Iterator<Long> oldestFirst = droppedNanos.values().iterator(); ; oldestFirst.remove()) {
      long nanos = oldestFirst.next();
      if (droppedNanos.size() <= MAX_KEYS && nowNanos - nanos <= Lease.NANOS) {
        return;
      }
      forgottenNanos = nanos;
    }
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
