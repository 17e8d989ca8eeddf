package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Applies drops, this server's and its peers', to one backend's entries. Any thread may call it.
 */
final class DropApplier {
  private final boolean hasFeed;
  private final Partition partition;
  private final SecondTier disk;
  private final Notices notices;
  private final FeedRun run;
  private final EntryReader reader;
  private final Admission admission;
  private final ChangeApplier changes;
  private final EntryListener listener;
  private final LongSupplier leaseNanos;
  private final Clock clock;
  private final long openedNanos;

  DropApplier(
      boolean hasFeed,
      Partition partition,
      SecondTier disk,
      Notices notices,
      FeedRun run,
      EntryReader reader,
      Admission admission,
      ChangeApplier changes,
      EntryListener listener,
      LongSupplier leaseNanos,
      Clock clock) {
    this.hasFeed = hasFeed;
    this.partition = partition;
    this.disk = disk;
    this.notices = notices;
    this.run = run;
    this.reader = reader;
    this.admission = admission;
    this.changes = changes;
    this.listener = listener;
    this.leaseNanos = leaseNanos;
    this.clock = clock;
    this.openedNanos = clock.nanos();
  }

  /** Removes the key's entry, and bars any value that was fetched before now. */
  void drop(Key key) {
    synchronized (notices) {
      notices.drops.add(key, clock.nanos());
      if (Wildcards.isWildcard(key)) {
        changes.changeGroups(List.of(key), clock.nanos(), Lease.NO_EVIDENCE);
      }
      partition.remove(key);
      disk.remove(key.hash());
      listener.settled(key);
    }
  }

  /**
   * Takes a peer's drop as it does a change in the feed: the key's entry serves out its lease, and
   * neither it nor an older value that arrives later is renewed.
   *
   * @param earliestNanos the drop was made no earlier than this, which is when that lease begins
   * @param latestNanos nor later than this
   */
  void droppedByPeer(Key key, long earliestNanos, long latestNanos) {
    synchronized (notices) {
      notices.peersDrops.add(key, allowingForSuspend(latestNanos));
      if (!mayHoldValuesFrom(latestNanos)) {
        return;
      }
      notices.lateDrops.add(key, earliestNanos, latestNanos, clock.nanos());
      // With no feed, evidence is the time of a fetch, and so shows which values are newer.
      long doubtedUpToNanos = hasFeed ? clock.nanos() : latestNanos;
      OptionalLong hash = WildcardHashes.ofConcealedKey(key);
      if (hash.isEmpty() && Wildcards.isWildcard(key)) {
        notices.groups.allowForLateDrop(hasFeed ? doubtedUpToNanos - earliestNanos : 0);
        changes.changeGroups(List.of(key), doubtedUpToNanos, earliestNanos);
      }
      if (disk != SecondTier.NONE && (hash.isPresent() || !Wildcards.isWildcard(key))) {
        disk.remove(hash.orElse(key.hash()));
        // However old the drop is, the value may be on its way from the disk.
        notices.peersDrops.add(key, clock.nanos());
      }
      FeedState before = run.state();
      for (Key held : hash.isEmpty() ? List.of(key) : partition.keysWithHash(hash.getAsLong())) {
        partition.restamp(
            held,
            stamp -> {
              listener.changed(held);
              return Lease.replacedAfter(
                  Math.min(
                      before.evidenceFor(notices.underGroups(held, before, stamp)), earliestNanos));
            });
      }
    }
  }

  /** Ends every value that may be from before the last of some drops whose keys are not known. */
  void missedDrops(long latestNanos) {
    synchronized (notices) {
      if (!admission.hasStored()) {
        notices.barOldValues(Wildcards.EVERYTHING, latestNanos);
        return;
      }
    }
    if (run.state().position() == null || !mayHoldValuesFrom(latestNanos)) {
      droppedByPeer(Wildcards.EVERYTHING, Lease.NO_EVIDENCE, latestNanos);
      return;
    }
    notices.barOldValues(Wildcards.EVERYTHING, latestNanos);
    notices.lateDrops.add(Wildcards.EVERYTHING, Lease.NO_EVIDENCE, latestNanos, clock.nanos());
    reader.noteMissedDrops();
    run.restartForMissedDrops();
  }

  /** Returns whether it may yet serve a value fetched before this instant, as any peer's may be. */
  boolean mayHoldValuesFrom(long nanos) {
    return admission.tookPeersValue() || mayHoldOwnValuesFrom(nanos);
  }

  /** Is {@link #mayHoldValuesFrom}, for the values that it fetched itself or kept. */
  boolean mayHoldOwnValuesFrom(long nanos) {
    FeedState state = run.state();
    // With no feed, even an entry that is past its lease would serve under a longer bound.
    long firstNanos = state.first() == null ? openedNanos : state.firstNanos();
    return firstNanos == Lease.NO_EVIDENCE
        || allowingForSuspend(nanos) > Math.min(firstNanos, clock.nanos()) - leaseNanos.getAsLong();
  }

  /** An instant that was worked out from an age is too early if the clock has stood still since. */
  private long allowingForSuspend(long nanos) {
    return Math.max(nanos, clock.wokeNanos());
  }
}
