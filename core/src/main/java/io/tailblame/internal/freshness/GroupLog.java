package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Changes to groups, as they are left for a later process. Each is written as the {@linkplain
 * WildcardHashes hash} of its wildcard and the instant at which it was noted, 8 bytes each.
 */
final class GroupLog {
  private final Map<Long, Long> notedNanos = new HashMap<>();
  private long newestNanos = LatestTimes.NEVER;

  GroupLog(ByteBuffer in) {
    while (in.hasRemaining()) {
      newestNanos = Math.max(newestNanos, notedNanos.merge(in.getLong(), in.getLong(), Math::max));
    }
  }

  static ByteBuffer write(List<Key> wildcards, long notedNanos) {
    ByteBuffer out = ByteBuffer.allocate(wildcards.size() * 2 * Long.BYTES);
    wildcards.forEach(wildcard -> out.putLong(WildcardHashes.of(wildcard)).putLong(notedNanos));
    return out.flip();
  }

  long newestNanos() {
    return newestNanos;
  }

  /** Returns whether an entry may have missed one of the changes. Any thread may call it. */
  boolean ends(long stamp, Supplier<Key> key) {
    long ownNanos = Lease.evidenceNanos(stamp);
    return ownNanos <= newestNanos
        && ownNanos <= WildcardHashes.latestFor(key.get(), this::notedNanos);
  }

  private long notedNanos(long hash) {
    return notedNanos.getOrDefault(hash, LatestTimes.NEVER);
  }
}
