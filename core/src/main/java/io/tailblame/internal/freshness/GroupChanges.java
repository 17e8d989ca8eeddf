package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When each group of keys last changed. A group's entries are not sought out: each is compared with
 * this when it is read. It may wrongly say that a group changed, as {@link LatestTimes} does, but
 * never that it did not. One thread at a time may change it, and any thread may read it, with no
 * lock.
 */
final class GroupChanges {
  /** What a change takes of the heap while it is recent. */
  private static final int RECENT_BYTES = 112;

  /**
   * A group's last change.
   *
   * @param notedNanos an entry with evidence of its own from then or earlier may have missed it
   * @param evidenceNanos it was not acknowledged before this
   * @param earlierNanos when the group's change before it was noted
   */
  private record Change(long notedNanos, long evidenceNanos, long earlierNanos) {}

  private final LatestTimes noted;
  private final Tally charged;

  /**
   * Lets an entry that has missed only one change serve out its lease, and be refreshed in time.
   */
  private volatile Map<Long, Change> recent = new ConcurrentHashMap<>();

  /** The most by which any drop of the last lease or two was noted late. */
  private volatile long latenessNanos;

  /** The same for the drops since {@link #turnedNanos}. */
  private long newLatenessNanos;

  private long turnedNanos;
  private boolean closed;

  GroupChanges(Allowance allowance) {
    this.noted = new LatestTimes(allowance);
    this.charged = new Tally(allowance);
  }

  void add(Key wildcard, long notedNanos, long evidenceNanos) {
    long hash = WildcardHashes.of(wildcard);
    Change last = recent.get(hash);
    if (last != null && last.notedNanos == notedNanos && last.evidenceNanos == evidenceNanos) {
      return; // One answer has named it twice.
    }
    if (last != null || (!closed && charged.tryAdd(RECENT_BYTES))) {
      recent.put(hash, new Change(notedNanos, evidenceNanos, noted.get(hash)));
    }
    noted.put(hash, notedNanos);
  }

  /**
   * Says that a change is being noted up to this long after it was made, and that the feed omitted
   * it. An entry's own evidence may then be as much too late, if a peer's feed gave it.
   */
  void allowForLateDrop(long lateNanos) {
    newLatenessNanos = Math.max(newLatenessNanos, lateNanos);
    if (lateNanos > latenessNanos) {
      latenessNanos = lateNanos;
    }
  }

  /** Returns whether an entry with this evidence of its own may have missed any change. */
  boolean anySince(long ownNanos) {
    return noted.newestNanos() >= ownNanos;
  }

  /**
   * Returns the latest evidence that a feed may give an entry, or {@link Lease#FOREVER} if it has
   * missed no change.
   */
  long limitNanos(Key key, long ownNanos) {
    return Math.min(
        limitNanos(WildcardHashes.EVERYTHING, ownNanos),
        Math.min(
            limitNanos(WildcardHashes.ofSliceOf(key), ownNanos),
            limitNanos(WildcardHashes.of(key), ownNanos)));
  }

  private long limitNanos(long hash, long ownNanos) {
    long notedNanos = noted.get(hash);
    if (notedNanos < ownNanos) {
      return Lease.FOREVER;
    }
    long sureNanos = ownNanos - latenessNanos;
    Change last = recent.get(hash);
    if (last == null || last.notedNanos != notedNanos || last.earlierNanos >= ownNanos) {
      return sureNanos; // It may have missed more than the last change.
    }
    return Math.max(sureNanos, last.evidenceNanos);
  }

  /** Lets go of the changes whose entries have served out their leases. */
  void trim(long nowNanos) {
    if (nowNanos - turnedNanos > Lease.NANOS) {
      turnedNanos = nowNanos;
      latenessNanos = newLatenessNanos;
      newLatenessNanos = 0;
    }
    int before = recent.size();
    if (recent.values().removeIf(change -> nowNanos - change.notedNanos > Lease.NANOS)) {
      charged.remove((long) RECENT_BYTES * (before - recent.size()));
      recent = new ConcurrentHashMap<>(recent); // A map never shrinks its own table.
    }
  }

  void close() {
    closed = true;
    recent = new ConcurrentHashMap<>();
    charged.clear();
    noted.close();
  }
}
