package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads one backend's entries, and gives each the evidence that all that is known allows. It takes
 * no lock, and any thread may call it.
 */
final class EntryReader {
  private final Source source;
  private final Partition partition;
  private final Notices notices;
  private final FeedRun run;
  private final SpotChecks checks;
  private final Clock clock;

  /** When the last fetch began for which the source knew of no lag. It may find some later. */
  private final AtomicLong unlaggedNanos = new AtomicLong(Long.MIN_VALUE);

  /** When drops were last found missing. Earlier evidence may be a peer's feed's word. */
  private volatile long missedDropsNanos = Long.MIN_VALUE;

  EntryReader(
      Source source,
      Partition partition,
      Notices notices,
      FeedRun run,
      SpotChecks checks,
      Clock clock) {
    this.source = source;
    this.partition = partition;
    this.notices = notices;
    this.run = run;
    this.checks = checks;
    this.clock = clock;
  }

  void noteUnlaggedFetch(long beganNanos) {
    unlaggedNanos.accumulateAndGet(beganNanos, Math::max);
  }

  void noteMissedDrops() {
    missedDropsNanos = clock.nanos();
  }

  /** Reads the key's entry, and copies its value, however old, into {@code sink}. */
  Reading read(Key key, ValueSink sink) {
    FeedState before = run.state();
    Reading entry = reading(key, before, partition.read(key, sink));
    if (checks.picker.wants(key) && entry.renewed()) {
      checks.picker.offer(key);
    }
    return entry;
  }

  /** Reads for the pool's own upkeep, which is no use of the key. */
  Reading peek(Key key, ValueSink sink) {
    FeedState before = run.state();
    return reading(key, before, partition.peek(key, sink));
  }

  /** Every hit passes here, so the rare cases are kept in other methods. */
  private Reading reading(Key key, FeedState before, long stored) {
    long stamp = notices.mayHaveMissedGroup(stored) ? underWildcards(key, before, stored) : stored;
    long evidenceNanos = before.evidenceFor(stamp);
    boolean vouchedForGood =
        evidenceNanos > Lease.evidenceNanos(stamp)
            && Lease.renewalLimitNanos(stamp) == Lease.FOREVER;
    long checkedNanos = Long.MAX_VALUE;
    if (!vouchedForGood && stamp != Partition.ABSENT) {
      checkedNanos = Math.max(source.checkedNanos(), before.evidenceFor(stamp, Lease.NO_EVIDENCE));
      stamp = underDoubts(before, stamp);
      evidenceNanos = evidenceUnderLag(before, stamp);
    }
    return new Reading(before, stamp, evidenceNanos, checkedNanos);
  }

  private long underWildcards(Key key, FeedState before, long stamp) {
    long changed = notices.underGroups(key, before, stamp);
    if (!Lease.replaced(changed)) {
      return changed;
    }
    // On the server that took a drop, the entry does not serve out its lease.
    long sinceNanos = Math.max(Lease.evidenceNanos(stamp), clock.nanos() - 2 * Lease.NANOS);
    return notices.drops.latestWildcard(key, sinceNanos) > sinceNanos ? Partition.ABSENT : changed;
  }

  private long underDoubts(FeedState before, long stamp) {
    long ownNanos = Lease.evidenceNanos(stamp);
    if (before.evidenceFor(stamp) == ownNanos
        && (ownNanos < missedDropsNanos || source.doubts(ownNanos))) {
      return Lease.stamp(Lease.NO_EVIDENCE, 0);
    }
    // A time to live may have run out while the clock stood still.
    boolean mayHaveEnded =
        Lease.renewable(stamp)
            && Lease.renewalLimitNanos(stamp) != Lease.FOREVER
            && ownNanos < clock.wokeNanos();
    return mayHaveEnded ? Lease.stamp(ownNanos, 0) : stamp;
  }

  /** Allows for lag that the source has found since the entry's fetch. */
  private long evidenceUnderLag(FeedState before, long stamp) {
    long evidenceNanos = before.evidenceFor(stamp);
    boolean undated =
        evidenceNanos == Lease.evidenceNanos(stamp) && evidenceNanos <= unlaggedNanos.get();
    return undated
        ? before.evidenceFor(stamp, Math.min(evidenceNanos, source.asOfNanos(evidenceNanos)))
        : evidenceNanos;
  }

  /** Returns why a lookup of this key finds no value that it can use. */
  FetchCause whyMissed(Key key) {
    long stamp = notices.underGroups(key, run.state(), partition.peek(key, ValueSink.DISCARD));
    if (stamp == Partition.ABSENT) {
      return partition.remembers(key) ? FetchCause.EVICTION : FetchCause.FIRST_SIGHTING;
    }
    return run.state().position() == null || Lease.renewable(stamp) || Lease.isDoubtful(stamp)
        ? FetchCause.EXPIRY
        : FetchCause.CHANGE;
  }
}
