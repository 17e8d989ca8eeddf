package io.tailblame.internal.freshness;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Dating;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dates the values that arrive for one backend, and stores each with the stamp that it has earned.
 * Any thread may call it.
 */
final class Admission {
  /** A full store is offered one new copy in this many. */
  private static final int COPIES_AN_OFFER = 8;

  /** What space a value may take. */
  enum Offer {
    USUAL,
    /** See {@link Partition#takeOver}. */
    HANDOVER,
    /** Only that of its key's entry, if there is one. */
    REPLACEMENT
  }

  private final Source source;
  private final Partition partition;
  private final Packer packer;
  private final SecondTier disk;
  private final Notices notices;
  private final FeedRun run;
  private final EntryReader reader;
  private final SpotChecks checks;
  private final Refill refill;
  private final BackendRecorder recorder;
  private final EntryListener listener;
  private final Clock clock;
  private final AppliedDrops applied = new AppliedDrops();
  private final HeldValues values;

  /** Races on it are harmless. */
  private int copies;

  private volatile boolean tookPeersValue;

  /** Until it has, there is no entry for a drop to end. */
  private volatile boolean hasStored;

  Admission(
      Source source,
      Partition partition,
      SecondTier disk,
      Packer packer,
      Notices notices,
      FeedRun run,
      EntryReader reader,
      SpotChecks checks,
      Refill refill,
      BackendRecorder recorder,
      EntryListener listener,
      Clock clock) {
    this.source = source;
    this.partition = partition;
    this.packer = packer;
    this.disk = disk;
    this.notices = notices;
    this.run = run;
    this.reader = reader;
    this.checks = checks;
    this.refill = refill;
    this.recorder = recorder;
    this.listener = listener;
    this.clock = clock;
    this.values = new HeldValues(partition, packer);
  }

  boolean tookPeersValue() {
    return tookPeersValue;
  }

  boolean hasStored() {
    return hasStored;
  }

  long appliedDrops() {
    return applied.count();
  }

  /** Keeps out the peers' values that were checked before a drop. Call it before applying that. */
  void beforeDrop(Key key) {
    synchronized (notices) {
      applied.add(key);
    }
  }

  /** Notes that the last process has left entries. */
  void noteInherited() {
    hasStored = true;
  }

  /**
   * Returns a fetched value with its evidence.
   *
   * @param notBefore where the feed was as the fetch began
   */
  Evidenced date(
      Key key, Value value, Dating dating, long beganNanos, @Nullable Position notBefore) {
    boolean dated = dating.ageNanos() > 0 || dating.goodAt() != null;
    long asOfNanos =
        Math.max(
            Lease.NO_EVIDENCE,
            dated ? beganNanos - dating.ageNanos() : source.asOfNanos(beganNanos));
    Position goodAt = dating.goodAt();
    if (goodAt == null && asOfNanos >= beganNanos) {
      reader.noteUnlaggedFetch(beganNanos);
      goodAt = notBefore;
    } else if (goodAt == null && !notices.namedSince(key, asOfNanos)) {
      // A copy that lags may have missed a change that the feed had named before the fetch began.
      goodAt = notBefore;
    }
    return Evidenced.fetched(value, Math.min(asOfNanos, beganNanos), goodAt)
        .doubtedIf(dating.doubtful() || dating.validForNanos() <= 0);
  }

  /**
   * Returns a value that the app loaded, and that misses no write from before an instant. As with
   * any loader, it is not renewed if its key changed in the lease before that, since the app may
   * have built it from a cache that cannot be seen.
   */
  Evidenced dateLoad(Key key, Value value, long asOfNanos) {
    synchronized (notices) {
      boolean settled = !notices.namedSince(key, asOfNanos - Lease.NANOS);
      return Evidenced.fetched(value, asOfNanos, settled ? run.state().position() : null);
    }
  }

  Evidenced admit(Key key, Evidenced arrival, long spanNanos, Tier tier, Offer offer) {
    synchronized (notices) {
      return admitUnderLock(key, arrival, spanNanos, tier, offer);
    }
  }

  private Evidenced admitUnderLock(
      Key key, Evidenced arrival, long spanNanos, Tier tier, Offer offer) {
    long safeNanos =
        arrival.isFromCache()
            ? arrival.evidenceNanos() - notices.unheardNanos
            : arrival.fetchedNanos();
    if (!arrival.isFromCache() && notices.fetchNeedsNanos(key, safeNanos) > safeNanos) {
      return Evidenced.fetched(arrival.value(), Lease.NO_EVIDENCE, null);
    }
    if (notices.drops.latest(key, safeNanos) > safeNanos
        || applied.mayName(key, arrival.checkedDrops())) {
      return arrival.unrenewable();
    }
    if (!tookPeersValue && arrival.isFromCache()) {
      tookPeersValue = true;
    }
    FeedState before = run.state();
    boolean mayHaveEnded =
        spanNanos != Lease.FOREVER && arrival.evidenceNanos() < clock.wokeNanos();
    long droppedNanos = notices.peersDrops.latest(key, safeNanos);
    boolean dropped = droppedNanos > safeNanos;
    boolean current = !dropped && missedNoChange(key, arrival, before);
    boolean overtaken = dropped || (!current && arrival.goodAt() != null && before.first() != null);
    Reading held = new Reading(before, notices.underGroups(key, before, partition.stamp(key)));
    long stamp;
    if (overtaken || spanNanos == 0) {
      stamp =
          Lease.replacedAfter(
              Math.min(arrival.evidenceNanos(), dropped ? droppedNanos : Long.MAX_VALUE));
    } else if (arrival.doubtful()) {
      stamp = Lease.doubtful(arrival.evidenceNanos());
    } else {
      stamp = Lease.stamp(arrival.evidenceNanos(), current && !mayHaveEnded ? spanNanos : 0);
    }
    Evidenced best = arrival.with(new Reading(before, stamp).vouchFor(arrival.value()));
    if (held.present() && outranks(key, held, arrival, best)) {
      return best;
    }
    spotCheck(key, arrival, held);
    refill.arrived(held.present() && before.lost(held.stamp()));
    // A pass over the entries may have gone by since its group changed.
    long stored = notices.settled(stamp, before, () -> key);
    disk.arrived(key, arrival, stored, tier);
    boolean handedOver = offer == Offer.HANDOVER;
    boolean offered = offer != Offer.REPLACEMENT || partition.stamp(key) != Partition.ABSENT;
    if (handedOver) {
      partition.takeOver(key, arrival.value(), stored);
    } else if (offered) {
      partition.write(key, arrival.value(), stored, tier);
    }
    if (!hasStored) {
      hasStored = true;
    }
    if (overtaken) {
      listener.changed(key);
    } else {
      listener.settled(key);
    }
    if (offered) {
      recorder.filled(key.hash(), tier, arrival.value().sizeBytes(), handedOver);
    }
    return best;
  }

  /** Runs a task under the lock, if a peer's value is one that the feed would renew for good. */
  void ifRenewable(Key key, Evidenced arrival, Runnable task) {
    synchronized (notices) {
      FeedState before = run.state();
      long safeNanos = arrival.evidenceNanos() - notices.unheardNanos;
      long stamp = Lease.stamp(arrival.evidenceNanos(), Lease.FOREVER);
      if (!arrival.doubtful()
          && !applied.mayName(key, arrival.checkedDrops())
          && !notices.heardOfDropSince(key, safeNanos + 1)
          && missedNoChange(key, arrival, before)
          && notices.underGroups(key, before, stamp) == stamp) {
        tookPeersValue = true;
        hasStored = true;
        task.run();
      }
    }
  }

  /** Does the same with the key's own entry, which a batch of changes may have yet to reach. */
  void withRenewedEntry(Key key, Consumer<Evidenced> task) {
    HeapSink sink = new HeapSink();
    synchronized (notices) {
      Reading held = reader.peek(key, sink);
      Evidenced entry =
          new Evidenced(sink.value(), Lease.evidenceNanos(held.stamp()), held.goodAt());
      if (held.present() && missedNoChange(key, entry, held.feed())) {
        task.accept(entry);
      }
    }
  }

  /**
   * An older arrival of the same value may take the entry's place, since it may change its tier.
   */
  private boolean outranks(Key key, Reading held, Evidenced arrival, Evidenced best) {
    boolean vouchedForLonger = held.evidenceNanos() > best.evidenceNanos();
    return Lease.evidenceNanos(held.stamp()) <= arrival.evidenceNanos()
        ? vouchedForLonger
            && (arrival.isFromCache() || values.haveHigherVersion(key, arrival.value()))
        : vouchedForLonger || values.differFrom(key, arrival.value());
  }

  /**
   * Returns whether a peer's value, for a key that has no entry, should be used and forgotten. A
   * hot key is soon offered all the same, and most others would only be evicted unread. A packed
   * value is always offered, since that costs far less than getting it again.
   */
  boolean passesOverCopy(Key key, Value value) {
    if (value.encoding() != Value.PLAIN || !partition.isFull() || ++copies % COPIES_AN_OFFER == 0) {
      return false;
    }
    recorder.passedOver(key.hash(), value.sizeBytes());
    return true;
  }

  private boolean missedNoChange(Key key, Evidenced arrival, FeedState state) {
    Position goodAt = arrival.goodAt();
    Position first = state.first();
    if (goodAt == null || first == null || arrival.evidenceNanos() <= state.firstNanos()) {
      return false;
    }
    if (goodAt.epoch() != first.epoch()) {
      // Only times can be compared.
      return source.sameHistory(goodAt.epoch(), first.epoch())
          && !notices.namedSince(key, arrival.evidenceNanos());
    }
    return !notices.changedAfter(key, state, goodAt);
  }

  private void spotCheck(Key key, Evidenced arrival, Reading held) {
    if (checks.hasSuspects() && checks.isSuspect(key)) {
      Value plain = packer.plain(key, arrival.value());
      if (plain != null) {
        checks.follow(key, plain, arrival.evidenceNanos(), clock.nanos());
      }
      return;
    }
    Position position = held.feed().position();
    if (position != null && held.renewed() && checks.hasRoom()) {
      HeapSink sink = new HeapSink();
      long nowNanos = clock.nanos();
      // A time to live may end with no word from the feed.
      if (Lease.renewalLimitNanos(held.stamp()) > nowNanos
          && partition.peek(key, sink) == held.stamp()
          && !values.same(key, sink.value(), arrival.value())) {
        Value before = packer.plain(key, sink.value());
        Value after = packer.plain(key, arrival.value());
        if (before != null && after != null) {
          checks.compare(key, before, after, position, nowNanos);
        }
      }
    }
  }
}
