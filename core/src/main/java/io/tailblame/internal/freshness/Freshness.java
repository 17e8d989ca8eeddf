package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.disk.DiskShare;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Changes;
import io.tailblame.source.Dating;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one backend's entries, and so the keeper of promise 1.
 *
 * <p>The invariant: an entry that the current {@link FeedState} renews reflects every change up to
 * that state's position. A change takes renewal from its entry before the state that covers it is
 * published, and an arriving value is made renewable only if no change to its key has gone by since
 * the position at which it was good. One lock orders the two: a value is stored either before a
 * batch of changes is noted, and is then found by it, or after, and is then checked against it. The
 * slow part of a batch runs outside that lock, or a write storm would hold up every arriving value.
 *
 * <p>A change to a group touches no entry. It is published in {@link GroupChanges} instead, and
 * every stamp that is read from the store passes through {@link Notices#underGroups}. A change that
 * carries its value may leave its entry renewed, by putting that value in place.
 *
 * <p>An entry that is named or dropped is stamped as {@linkplain Lease#replacedAfter replaced}, and
 * {@link Reading#satisfies} then gives it only the usual lease, whatever the reader's bound. {@link
 * #unchallengedFrom} does as much for a miss, whose value comes from a peer or a replica.
 *
 * <p>A peer's value is checked against the fleet's drops before it comes here, under another lock.
 * {@link AppliedDrops} shows why no drop can slip between that check and the storing.
 *
 * <p>Of two values for a key, the one that was fetched later stays, whichever arrives last. That
 * and drops are judged without the feed's word, since they are the cure for a change that it omits.
 *
 * <p>Readers take no lock. They read the feed's state first and the entry second, so whoever sees a
 * newer state also sees the entries that it changed. Any thread may call any method.
 *
 * <p>This class is the door to the parts that do the work. {@link FeedRun} keeps the feed's state,
 * and {@link Notices} what has been heard, under that one lock. {@link EntryReader} reads. {@link
 * Admission}, {@link ChangeApplier} and {@link DropApplier} write. {@link ProofKeeper} keeps all
 * this true for the next process, and {@link DiskEntries} for the values on disk.
 */
public final class Freshness {
  private final Source source;
  private final boolean hasFeed;
  private final Partition partition;
  private final Packer packer;
  private final Chores chores;
  private final BackendRecorder recorder;
  private final SpotChecks checks;
  private final Clock clock;
  private final Notices notices;
  private final FeedRun run;
  private final EntryReader reader;
  private final Admission admission;
  private final ChangeApplier changes;
  private final DropApplier drops;
  private final SecondTier disk;

  private volatile long leaseNanos = Lease.NANOS;

  /**
   * Starts with no feed position.
   *
   * @param onDisk its part of the disk, if the server has one
   * @param warm is told of keys that are about to be looked for in the partition
   * @param memory bounds what all the server's backends remember of changes and drops
   */
  public Freshness(
      Source source,
      boolean hasFeed,
      Partition partition,
      @Nullable DiskShare onDisk,
      Packer packer,
      Chores chores,
      Consumer<Key[]> warm,
      BackendRecorder recorder,
      EntryListener listener,
      SpotChecks checks,
      MemoryBudget memory,
      Clock clock) {
    this.source = source;
    this.hasFeed = hasFeed;
    this.partition = partition;
    this.packer = packer;
    this.chores = chores;
    this.recorder = recorder;
    this.checks = checks;
    this.clock = clock;
    Refill refill = new Refill(recorder);
    notices = new Notices(hasFeed, memory, clock);
    DiskEntries entries =
        onDisk == null || !hasFeed
            ? null
            : new DiskEntries(
                onDisk, this, partition, chores, recorder, new Allowance(memory), clock);
    disk = entries == null ? SecondTier.NONE : entries;
    run = new FeedRun(source, hasFeed, partition, disk, notices, checks, refill, clock);
    reader = new EntryReader(source, partition, notices, run, checks, clock);
    admission =
        new Admission(
            source, partition, disk, packer, notices, run, reader, checks, refill, recorder,
            listener, clock);
    changes =
        new ChangeApplier(
            partition,
            disk,
            new HeldValues(partition, packer),
            warm,
            notices,
            run,
            reader,
            admission,
            recorder,
            listener,
            clock.nanos());
    drops =
        new DropApplier(
            hasFeed,
            partition,
            disk,
            notices,
            run,
            reader,
            admission,
            changes,
            listener,
            () -> leaseNanos,
            clock);
    if (onDisk != null && entries != null) {
      onDisk.judgeBy(entries);
    }
  }

  Source source() {
    return source;
  }

  public Packer packer() {
    return packer;
  }

  public DiskStop disk() {
    return disk;
  }

  SecondTier secondTier() {
    return disk;
  }

  Admission admission() {
    return admission;
  }

  public SpotChecks checks() {
    return checks;
  }

  /** Sets how long after a write the value before it may still be served. */
  public void bound(long boundNanos) {
    leaseNanos = Lease.under(boundNanos);
    recorder.extendUnrenewed(boundNanos - Lease.USUAL_BOUND_NANOS);
    if (boundNanos > Lease.USUAL_BOUND_NANOS) {
      BigDecimal seconds = BigDecimal.valueOf(boundNanos, 9).stripTrailingZeros();
      recorder.begin(
          Condition.LONGER_BOUND, "its max_staleness is " + seconds.toPlainString() + " s");
    } else {
      recorder.end(Condition.LONGER_BOUND);
    }
  }

  /** Returns the longest that any value may be served after its evidence. */
  public long leaseNanos() {
    return leaseNanos;
  }

  /** Returns how long after its evidence this entry may be served. */
  public long leaseNanos(Reading entry) {
    return entry.unchallenged() ? leaseNanos : Lease.NANOS;
  }

  /** Does the same for the value that a miss was given. */
  public long leaseNanos(Key key, Evidenced answer) {
    long longestNanos = leaseNanos;
    long evidenceNanos = answer.evidenceNanos();
    return longestNanos == Lease.NANOS
            || answer.doubtful()
            || notices.unchallengedFrom(key, feed(), evidenceNanos) > evidenceNanos
        ? Lease.NANOS
        : longestNanos;
  }

  /**
   * Returns the evidence that a miss needs. It is never more than the usual bound demands, or the
   * lookups of a key that changes often would queue for one fetch after another.
   *
   * @param oldestNanos the oldest that the lookup's own bound allows
   * @param untilNanos how long the value must stay fresh
   */
  public long neededNanos(Key key, Reading entry, long oldestNanos, long untilNanos) {
    long usualNanos = untilNanos - Lease.NANOS;
    if (oldestNanos >= usualNanos) {
      return oldestNanos;
    }
    FeedState state = entry.feed();
    boolean inTheDark =
        state.trust() == Trust.BELIEVED
            && (state.first() == null || state.isSilent(clock.nanos(), Lease.NANOS));
    return inTheDark ? Math.min(usualNanos, unchallengedFrom(key, entry, oldestNanos)) : usualNanos;
  }

  /**
   * Returns the least evidence, from {@code nanos} on, that shows a value to be newer than every
   * change and drop of its key that this server has heard of.
   */
  public long unchallengedFrom(Key key, Reading entry, long nanos) {
    boolean challenged = entry.present() && !entry.unchallenged();
    return notices.unchallengedFrom(
        key, feed(), challenged ? Math.max(nanos, entry.evidenceNanos() + 1) : nanos);
  }

  public FeedState feed() {
    return run.state();
  }

  /**
   * Stores a value that has just arrived, unless its key's entry or drop is more recent. Returns it
   * with the best evidence there now is.
   *
   * @param spanNanos how long after its evidence it may end unannounced, or {@link Lease#FOREVER}
   */
  public Evidenced admit(Key key, Evidenced arrival, long spanNanos, Tier tier) {
    return admission.admit(key, arrival, spanNanos, tier, Admission.Offer.USUAL);
  }

  /** Does the same for a peer's value whose evidence is enough, and may leave that to a helper. */
  public Evidenced admitSoon(Key key, Evidenced arrival, Tier tier) {
    return chores.handOver(
            arrival.value().sizeBytes(), () -> admit(key, arrival, Lease.FOREVER, tier))
        ? arrival
        : admit(key, arrival, Lease.FOREVER, tier);
  }

  /** Returns what a peer's value that is checked now must carry. See {@link AppliedDrops}. */
  public long appliedDrops() {
    return admission.appliedDrops();
  }

  /** Is {@link #admit}, but stores the value in memory only in place of its own key's entry. */
  public Evidenced replace(Key key, Evidenced arrival, long spanNanos, Tier tier) {
    return admission.admit(key, arrival, spanNanos, tier, Admission.Offer.REPLACEMENT);
  }

  /** Does the same for a value that a peer hands over. See {@link Partition#takeOver}. */
  public Evidenced takeOver(Key key, Evidenced arrival) {
    return admission.admit(key, arrival, Lease.FOREVER, Tier.HOME, Admission.Offer.HANDOVER);
  }

  /** Returns whether the clock has stood still since this reading of it. */
  public boolean isFromBeforeWaking(long nanos) {
    return nanos < clock.wokeNanos();
  }

  /** Returns whether the key has no entry, and could get one only in the place of another. */
  public boolean wouldDisplaceFor(Key key) {
    return partition.isFull() && partition.stamp(key) == Partition.ABSENT;
  }

  /** See {@link Partition#holdsCopy}. */
  public boolean holdsCopy(Key key) {
    return partition.holdsCopy(key);
  }

  /** See {@link Partition#wants}. */
  public boolean wants(Key key, int sizeBytes, int uses, int discount) {
    return partition.wants(key, sizeBytes, uses, discount);
  }

  /**
   * Returns whether its entries outlast the usual bound with no feed, which no restart can keep.
   */
  boolean lastsWithNoFeed() {
    return !hasFeed && leaseNanos > Lease.NANOS;
  }

  /** See {@link EntryReader#read}. */
  public Reading read(Key key, ValueSink sink) {
    return reader.read(key, sink);
  }

  /** See {@link EntryReader#peek}. */
  public Reading peek(Key key, ValueSink sink) {
    return reader.peek(key, sink);
  }

  /** See {@link EntryReader#whyMissed}. */
  public FetchCause whyMissed(Key key) {
    return reader.whyMissed(key);
  }

  /** See {@link Admission#date}. */
  public Evidenced date(
      Key key, Value value, Dating dating, long beganNanos, @Nullable Position notBefore) {
    return admission.date(key, value, dating, beganNanos, notBefore);
  }

  /** See {@link Admission#dateLoad}. */
  public Evidenced dateLoad(Key key, Value value, long asOfNanos) {
    return admission.dateLoad(key, value, asOfNanos);
  }

  /** See {@link Admission#passesOverCopy}. */
  public boolean passesOverCopy(Key key, Value value) {
    return admission.passesOverCopy(key, value);
  }

  /** What an answer from the feed did. */
  enum Outcome {
    /** Another answer had already moved the position on. */
    IGNORED,
    APPLIED,
    RESTARTED
  }

  /** See {@link ChangeApplier#apply}. */
  Outcome apply(@Nullable Position asked, long sentNanos, Changes answer) {
    return changes.apply(asked, sentNanos, answer);
  }

  /** See {@link FeedRun#resumeAt}. */
  void resumeAt(Position position) {
    admission.noteInherited();
    run.resumeAt(position);
  }

  /** See {@link FeedRun#tick}. */
  void tick() {
    run.tick(leaseNanos);
    disk.tick();
  }

  FeedRun run() {
    return run;
  }

  /** See {@link FeedRun#hasLostEntries}. */
  public boolean hasLostEntries() {
    return run.hasLostEntries();
  }

  /** See {@link FeedRun#hear}. */
  public void hear(Verdict verdict, long nowNanos) {
    run.hear(verdict, nowNanos);
  }

  /** See {@link FeedRun#feedIncompleteUntilNanos}. */
  public long feedIncompleteUntilNanos() {
    return run.feedIncompleteUntilNanos();
  }

  /** See {@link FeedRun#noteFeedIncompleteUntil}. */
  public void noteFeedIncompleteUntil(long nanos) {
    run.noteFeedIncompleteUntil(nanos);
  }

  /** See {@link FeedRun#mayRestOnFeed}. */
  public boolean mayRestOnFeed(long evidenceNanos) {
    return hasFeed && run.mayRestOnFeed(evidenceNanos);
  }

  /** See {@link DropApplier#drop}. */
  public void drop(Key key) {
    admission.beforeDrop(key);
    drops.drop(key);
  }

  /** See {@link DropApplier#droppedByPeer}. */
  public void droppedByPeer(Key key, long earliestNanos, long latestNanos) {
    admission.beforeDrop(key);
    drops.droppedByPeer(key, earliestNanos, latestNanos);
  }

  /** See {@link DropApplier#missedDrops}. */
  public void missedDrops(long latestNanos) {
    admission.beforeDrop(Wildcards.EVERYTHING);
    drops.missedDrops(latestNanos);
  }

  /** See {@link DropApplier#mayHoldValuesFrom}. */
  public boolean mayHoldValuesFrom(long nanos) {
    return drops.mayHoldValuesFrom(nanos);
  }

  /** See {@link DropApplier#mayHoldOwnValuesFrom}. */
  public boolean mayHoldOwnValuesFrom(long nanos) {
    return drops.mayHoldOwnValuesFrom(nanos);
  }

  /** See {@link Notices#barOldValues}. */
  public void barOldValues(Key key, long nanos) {
    admission.beforeDrop(key);
    notices.barOldValues(key, nanos);
  }

  /** See {@link Notices#fetchNeedsNanos}. */
  public long fetchNeedsNanos(Key key, long nanos) {
    return notices.fetchNeedsNanos(key, nanos);
  }

  /** See {@link Notices#heardOfDropSince}. */
  public boolean heardOfDropSince(Key key, long nanos) {
    return notices.heardOfDropSince(key, nanos);
  }

  /** See {@link LateDrops#endNanos}. */
  public long undroppedUntilNanos(List<Key> keys, long sinceNanos) {
    return notices.lateDrops.endNanos(keys, sinceNanos);
  }

  /** See {@link Notices#droppedLately}. */
  public long droppedLately(Key key, long nowNanos) {
    return notices.droppedLately(key, nowNanos);
  }

  /** See {@link Notices#trim}. */
  public void trim() {
    notices.trim(leaseNanos);
  }

  /** See {@link Notices#close}. */
  public void close() {
    notices.close();
    disk.close();
  }
}
