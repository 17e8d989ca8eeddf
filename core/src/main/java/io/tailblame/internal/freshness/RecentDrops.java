package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Wildcards;

/**
 * When keys were last dropped. An answer may be later than the truth, but is never earlier. One
 * thread at a time may change it, and any thread may read it, with no lock.
 */
final class RecentDrops {
  /** The rest of the cell has been told of a drop by this much later. */
  static final long HEARD_NANOS = Lease.NANOS / 2;

  private final LatestTimes dropped;

  /** When a {@linkplain Wildcards wildcard} was last dropped. */
  private volatile long wildcardNanos = LatestTimes.NEVER;

  private long trimmedNanos;

  RecentDrops(Allowance allowance) {
    this.dropped = new LatestTimes(allowance);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  void add(Key key, long nanos) {
    if (Wildcards.isWildcard(key)) {
      wildcardNanos = Math.max(wildcardNanos, nanos);
    }
    dropped.put(WildcardHashes.ofChange(key), nanos);
  }

  /**
   * Keeps a drop for longer than it bears on lookups, since any key may be one that is forgotten.
   */
  void trim(long leaseNanos, long nowNanos) {
    if (nowNanos - trimmedNanos > leaseNanos / 2) {
      trimmedNanos = nowNanos;
      dropped.forgetUpTo(nowNanos - 2 * leaseNanos);
    }
  }

  /** Returns when the key was last dropped, in any way, or {@code nanos} if that is later. */
  long latest(Key key, long nanos) {
    return dropped.newestNanos() <= nanos
        ? nanos
        : Math.max(latestWildcard(key, nanos), dropped.get(key.hash()));
  }

  /** Is {@link #latest}, for the wildcards that name the key. */
  long latestWildcard(Key key, long nanos) {
    if (wildcardNanos <= nanos) {
      return nanos;
    }
    return Math.max(nanos, Math.min(WildcardHashes.latestFor(key, dropped::get), wildcardNanos));
  }

  void close() {
    dropped.close();
  }
}
