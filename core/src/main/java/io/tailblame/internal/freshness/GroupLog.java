package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Changes to groups, as they are left for a later process. Each is written as the {@linkplain
 * WildcardHashes hash} of its wildcard and the instant at which it was noted, 8 bytes each.
 */
final class GroupLog {
  static final int CHANGE_BYTES = 2 * Long.BYTES;

  private final Map<Long, Long> notedNanos = new HashMap<>();
  private long newestNanos = LatestTimes.NEVER;

  GroupLog(ByteBuffer in) {
    while (in.hasRemaining()) {
      newestNanos = Math.max(newestNanos, notedNanos.merge(in.getLong(), in.getLong(), Math::max));
    }
  }

  static ByteBuffer write(List<Key> wildcards, long notedNanos) {
    ByteBuffer out = ByteBuffer.allocate(wildcards.size() * CHANGE_BYTES);
    wildcards.forEach(wildcard -> out.putLong(WildcardHashes.of(wildcard)).putLong(notedNanos));
    return out.flip();
  }

  /** Returns the places of the changes that a later change to the same group makes needless. */
  static BitSet superseded(ByteBuffer log) {
    int changes = log.limit() / CHANGE_BYTES;
    BitSet needless = new BitSet(changes);
    // A table of where each group's newest change so far ends, with linear probing.
    int[] ends = new int[2 * changes];
    for (int change = changes - 1; change >= 0; change--) {
      int end = (change + 1) * CHANGE_BYTES;
      long hash = log.getLong(end - CHANGE_BYTES);
      int slot = Math.floorMod(hash, ends.length);
      while (ends[slot] != 0 && log.getLong(ends[slot] - CHANGE_BYTES) != hash) {
        slot = (slot + 1) % ends.length;
      }
      if (ends[slot] != 0
          && log.getLong(ends[slot] - Long.BYTES) >= log.getLong(end - Long.BYTES)) {
        needless.set(change);
      } else {
        ends[slot] = end;
      }
    }
    return needless;
  }

  /** Returns a log without the changes at these places. */
  static ByteBuffer without(BitSet places, ByteBuffer log) {
    ByteBuffer out = ByteBuffer.allocate(log.limit() - places.cardinality() * CHANGE_BYTES);
    for (int at = 0; at < log.limit(); at += CHANGE_BYTES) {
      if (!places.get(at / CHANGE_BYTES)) {
        out.putLong(log.getLong(at)).putLong(log.getLong(at + Long.BYTES));
      }
    }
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
