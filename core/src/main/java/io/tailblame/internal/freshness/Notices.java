package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.function.Supplier;

/**
 * The changes and drops that one backend has heard of lately, against which entries and arriving
 * values are checked. Its monitor is the lock that orders those values and the notices: see {@link
 * Freshness}. Drops and groups may be read without it.
 */
final class Notices {
  final RecentChanges changes;
  final RecentDrops drops;
  final RecentDrops peersDrops;
  final LateDrops lateDrops;
  final GroupChanges groups;

  /** How long after a drop a peer's feed may still be renewing the old value. */
  final long unheardNanos;

  /** Bars only what this server fetches. See {@link #barOldValues}. */
  private final RecentDrops oldDrops;

  private final Clock clock;

  Notices(boolean hasFeed, MemoryBudget memory, Clock clock) {
    this.changes = new RecentChanges(memory.logs());
    Allowance allowance = new Allowance(memory);
    this.drops = new RecentDrops(allowance);
    this.peersDrops = new RecentDrops(allowance);
    this.oldDrops = new RecentDrops(allowance);
    this.lateDrops = new LateDrops(allowance);
    this.groups = new GroupChanges(allowance);
    this.unheardNanos = hasFeed ? RecentDrops.HEARD_NANOS : 0;
    this.clock = clock;
  }

  /**
   * Returns the least evidence, from {@code nanos} on, that is newer than all the key's notices.
   */
  long unchallengedFrom(Key key, FeedState feed, long nanos) {
    long fromNanos = peersDrops.latest(key, drops.latest(key, nanos - unheardNanos)) + unheardNanos;
    if (feed.first() == null) {
      return fromNanos;
    }
    synchronized (this) {
      return changes.latest(key, fromNanos);
    }
  }

  /** Returns false only if the feed has not named the key after this position. Hold the lock. */
  boolean changedAfter(Key key, FeedState feed, Position position) {
    Position first = feed.first();
    return first == null || !position.covers(first) || changes.changedAfter(key, position);
  }

  /** Is {@link #underGroups}, for a stamp that is stored, where only its renewal matters. */
  long settled(long stamp, FeedState feed, Supplier<Key> key) {
    return Lease.renewable(stamp) && mayHaveMissedGroup(stamp)
        ? underGroups(key.get(), feed, stamp)
        : stamp;
  }

  /** A write that was acknowledged after an instant is noted here later still. */
  synchronized boolean namedSince(Key key, long nanos) {
    return changes.changedSinceNanos(key, nanos - Lease.DRIFT_NANOS);
  }

  /** Returns an instant by which every value that was not checked against them had been stored. */
  synchronized long note(RecentChanges.KeySet keys, Position to) {
    long nowNanos = clock.nanos();
    changes.add(keys, to, nowNanos);
    return nowNanos;
  }

  /** Returns the stamp that an entry would have, had each change to its group named it. */
  long underGroups(Key key, FeedState before, long stamp) {
    if (!mayHaveMissedGroup(stamp)) {
      return stamp;
    }
    long limitNanos = groups.limitNanos(key, Lease.evidenceNanos(stamp));
    return limitNanos == Lease.FOREVER
        ? stamp
        : Lease.replacedAfter(Math.min(limitNanos, before.evidenceFor(stamp)));
  }

  boolean mayHaveMissedGroup(long stamp) {
    return stamp != Partition.ABSENT && groups.anySince(Lease.evidenceNanos(stamp));
  }

  /**
   * Keeps out the values that a drop ended, if it has none of them. Such a drop may seem much later
   * and wider than it was, so it bars a peer's value only while that may be serving out its lease.
   * After that, a peer that has heard has no such value, and one that has not is not trusted.
   */
  synchronized void barOldValues(Key key, long nanos) {
    (nanos > clock.nanos() - 2 * Lease.NANOS ? peersDrops : oldDrops).add(key, nanos);
  }

  /** Returns the least evidence, from {@code nanos} on, that gets a fetched value past that bar. */
  long fetchNeedsNanos(Key key, long nanos) {
    return oldDrops.latest(key, nanos);
  }

  /** Returns false only if no drop of the key has been made or heard here since an instant. */
  boolean heardOfDropSince(Key key, long nanos) {
    return peersDrops.latest(key, drops.latest(key, nanos - 1)) >= nanos;
  }

  /**
   * Returns when the key was dropped here, if a peer may yet hold a value from before then that is
   * within the usual lease. Otherwise it returns the least long.
   */
  long droppedLately(Key key, long nowNanos) {
    long sinceNanos = nowNanos - Lease.NANOS - RecentDrops.HEARD_NANOS;
    long nanos = drops.latest(key, sinceNanos);
    return nanos > sinceNanos ? nanos : Long.MIN_VALUE;
  }

  /** Lets go of the drops and changes to groups that no longer bear on any value. */
  synchronized void trim(long leaseNanos) {
    long nowNanos = clock.nanos();
    drops.trim(leaseNanos, nowNanos);
    peersDrops.trim(leaseNanos, nowNanos);
    oldDrops.trim(leaseNanos, nowNanos);
    lateDrops.trim(nowNanos);
    groups.trim(nowNanos);
  }

  /** Gives its part of the server's memory back. Lookups that are under way may still call it. */
  synchronized void close() {
    drops.close();
    peersDrops.close();
    oldDrops.close();
    lateDrops.close();
    groups.close();
  }
}
