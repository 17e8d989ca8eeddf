package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When keys were last dropped. An answer may be later than the truth, but is never earlier. Any
 * thread may call it, and it takes no lock for a question about a time with no drops.
 */
final class RecentDrops {
  private static final int MAX_KEYS = 1 << 16;
  private static final int CROWDED_SLOTS = 1 << 19;

  /** The rest of the cell has been told of a drop by this much later. */
  static final long HEARD_NANOS = Lease.NANOS / 2;

  private final LongSupplier leaseNanos;

  /** By the key's hash, oldest first. */
  private Map<Long, Long> droppedNanos = new LinkedHashMap<>();

  /**
   * The times of drops that a bulk has pushed out of the map early. Each key has two slots, which
   * it shares with others, so only a few keys that were not dropped seem to have been.
   */
  private long @Nullable [] crowdedOut;

  private long forgottenNanos = Long.MIN_VALUE;
  private volatile long latestNanos = Long.MIN_VALUE;

  /** When a {@linkplain Wildcards wildcard} was last dropped, until that is forgotten. */
  private volatile long wildcardNanos = Long.MIN_VALUE;

  RecentDrops(LongSupplier leaseNanos) {
    this.leaseNanos = leaseNanos;
  }

  synchronized void add(Key key, long nowNanos) {
    latestNanos = nowNanos;
    if (Wildcards.isWildcard(key)) {
      wildcardNanos = nowNanos;
    }
    droppedNanos.remove(key.hash());
    droppedNanos.put(key.hash(), nowNanos);
    trim(nowNanos);
  }

  synchronized void trim(long nowNanos) {
    if (droppedNanos.isEmpty()) {
      return;
    }
    // Longer than a drop bears on lookups, since any key may be one that was forgotten.
    long keepNanos = 2 * leaseNanos.getAsLong();
    for (var oldestFirst = droppedNanos.entrySet().iterator();
        oldestFirst.hasNext();
        oldestFirst.remove()) {
      Map.Entry<Long, Long> drop = oldestFirst.next();
      if (nowNanos - drop.getValue() > keepNanos) {
        forgottenNanos = drop.getValue();
        if (forgottenNanos >= wildcardNanos) {
          wildcardNanos = Long.MIN_VALUE;
        }
        crowdedOut = null; // All those came earlier still.
      } else if (droppedNanos.size() > MAX_KEYS) {
        crowdOut(drop.getKey(), drop.getValue());
      } else {
        return;
      }
    }
    droppedNanos = new LinkedHashMap<>(); // An emptied map would keep its table.
  }

  private void crowdOut(long hash, long nanos) {
    if (crowdedOut == null) {
      crowdedOut = new long[CROWDED_SLOTS];
      Arrays.fill(crowdedOut, forgottenNanos);
    }
    crowdedOut[firstSlot(hash)] = nanos;
    crowdedOut[secondSlot(hash)] = nanos;
  }

  private static int firstSlot(long hash) {
    return (int) hash & (CROWDED_SLOTS - 1);
  }

  private static int secondSlot(long hash) {
    return firstSlot(hash >>> Integer.SIZE);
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
      return Math.max(latestWildcard(key, nanos), latestOf(key.hash()));
    }
  }

  /**
   * Returns whether a wildcard that is still remembered has dropped an entry with this evidence of
   * its own.
   */
  boolean lateWildcardBars(Key key, long ownNanos) {
    if (wildcardNanos <= ownNanos) {
      return false;
    }
    synchronized (this) {
      long sinceNanos = Math.max(ownNanos, forgottenNanos);
      return latestWildcard(key, sinceNanos) > sinceNanos;
    }
  }

  private long latestWildcard(Key key, long nanos) {
    if (wildcardNanos <= nanos) {
      return nanos;
    }
    Key group = Wildcards.groupOf(key);
    long everythingNanos = Math.max(nanos, latestOf(Wildcards.EVERYTHING.hash()));
    return group == null ? everythingNanos : Math.max(everythingNanos, latestOf(group.hash()));
  }

  private long latestOf(long hash) {
    long otherwiseNanos =
        crowdedOut == null
            ? forgottenNanos
            : Math.min(crowdedOut[firstSlot(hash)], crowdedOut[secondSlot(hash)]);
    return droppedNanos.getOrDefault(hash, otherwiseNanos);
  }
}
