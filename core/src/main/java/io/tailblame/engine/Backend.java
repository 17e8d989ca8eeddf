package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.disk.DiskShare;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.fetch.Bar;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.FetchLimits;
import io.tailblame.internal.fetch.Fetcher;
import io.tailblame.internal.freshness.FeedFollower;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.KeptEntries;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.lookup.CatchUp;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.pack.Repacker;
import io.tailblame.internal.peer.PooledBackend;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.source.ImmutableSource;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.policy.Reach;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One backend as a server sees it: its entries, its feed and its fetches. Thread-safe. */
public final class Backend {
  private static final Logger LOG = LoggerFactory.getLogger(Backend.class);

  volatile BackendSettings settings;

  /** Its name and dataset. */
  final String identity;

  final Partition partition;
  final @Nullable DiskShare disk;
  final Packer packer;
  final BackendRecorder recorder;
  final Freshness freshness;
  final KeptEntries kept;
  final PooledBackend pooled;
  final Fetcher fetcher;
  final CatchUp catchUp;
  final Scheduler scheduler;

  final Refetcher refetcher;
  final BulkDiscount discount = new BulkDiscount();

  /** The feed's latest evidence, which its own state forgets at a reset. */
  private final AtomicLong vouchedNanos;

  private final @Nullable FeedFollower follower;
  private volatile boolean hasChangeTable;
  private volatile boolean closed;
  private final AtomicBoolean warnedOfLateDrop = new AtomicBoolean();

  Backend(
      BackendSettings settings,
      Store store,
      DiskTier disks,
      Repacker repacker,
      Chores chores,
      BackendRecorder recorder,
      MemoryBudget memory,
      Scheduler scheduler,
      LongSupplier lateNanos,
      long seed) {
    this.settings = settings;
    Source source = ImmutableSource.ifNeeded(settings.source(), settings.feed());
    String dataset = source.dataset();
    this.identity = settings.name() + '\n' + dataset;
    this.disk = disks.open(settings.name(), recorder);
    KeptEntries.Opened opened =
        KeptEntries.open(store, disk, settings.name(), dataset, settings.feed() != null);
    this.partition = opened.partition();
    this.recorder = recorder;
    if (source instanceof ImmutableSource) {
      recorder.begin(Condition.IMMUTABLE, "its feed is immutable");
    }
    this.scheduler = scheduler;
    this.packer = new Packer(repacker, partition, recorder);
    SpotChecks checks = new SpotChecks(settings.name(), recorder, seed);
    this.refetcher = new Refetcher();
    this.freshness =
        new Freshness(
            source,
            settings.feed() != null,
            partition,
            disk,
            packer,
            chores,
            keys -> warm(store, keys),
            recorder,
            refetcher,
            checks,
            memory,
            scheduler);

    long addedNanos = scheduler.nanos();
    this.kept = new KeptEntries(opened, freshness, recorder, addedNanos);
    this.pooled =
        new PooledBackend(
            settings.name(),
            source.dataset(),
            settings.feed() != null,
            freshness,
            kept,
            recorder,
            scheduler,
            homes ->
                new Fetcher(
                    source,
                    limits(settings),
                    partition.note(Note.Topic.FETCHES),
                    freshness,
                    refetcher,
                    homes,
                    recorder,
                    scheduler,
                    lateNanos,
                    seed));
    this.fetcher = pooled.fetcher();
    this.vouchedNanos = new AtomicLong(addedNanos);
    ChangeFeed feed = settings.feed();
    this.follower =
        feed == null
            ? null
            : new FeedFollower(
                settings.name(), feed, freshness, scheduler, pooled::mayHaveUnreadDrops);
    this.catchUp = new CatchUp(pooled, scheduler, this::askFeed);
    freshness.bound(settings.maxStalenessNanos());
  }

  private void askFeed() {
    if (follower != null) {
      follower.poll();
    }
  }

  private static FetchLimits limits(BackendSettings settings) {
    return new FetchLimits(
        settings.deadlineNanos(),
        settings.maxFetches(),
        settings.fetchLifetimeNanos(),
        settings.refresh());
  }

  private void warm(Store store, Key[] keys) {
    Partition[] partitions = new Partition[keys.length];
    Arrays.fill(partitions, partition);
    store.warm(partitions, keys, keys.length);
  }

  /** See {@link Engine#changeBackend}. */
  void change(BackendSettings next) {
    if (!next.source().equals(settings.source()) || !Objects.equals(next.feed(), settings.feed())) {
      throw new IllegalArgumentException(
          "backend " + name() + ": to change its source or feed, remove it and add it again");
    }
    settings = next;
    freshness.bound(next.maxStalenessNanos());
    fetcher.change(limits(next));
  }

  public String name() {
    return settings.name();
  }

  public BackendSettings settings() {
    return settings;
  }

  /**
   * Forgets a key that the caller has just written. No later lookup on this server gets a value
   * from before this call. Other servers catch up within 2 s of hearing of it.
   */
  public void drop(Key key) {
    pooled.drop(key);
    if (closed && !warnedOfLateDrop.getAndSet(true)) {
      LOG.warn(
          "A key of {} was invalidated after the cache closed, so no other server or later run will"
              + " hear of it. Close the cache after the app's last write",
          name());
    }
  }

  /** Does the same on this server alone. */
  public void dropHere(Key key) {
    freshness.drop(key);
  }

  /** Returns how long ago the feed last vouched for the entries, or -1 if there is no feed. */
  public long feedAgeNanos() {
    return follower == null
        ? -1
        : scheduler.nanos()
            - vouchedNanos.accumulateAndGet(freshness.feed().evidenceNanos(), Math::max);
  }

  /**
   * Takes the controller's word on whether the fleet leaves this backend room for background
   * fetches.
   *
   * @param refetchesPerSecond how many this server may make, or null if there is no room
   */
  public void grant(@Nullable Float refetchesPerSecond) {
    if (refetchesPerSecond == null) {
      fetcher.headroom().revoke();
    } else {
      fetcher.headroom().grant(refetchesPerSecond, scheduler.nanos());
    }
  }

  /** Takes the controller's word. See {@link PooledBackend#limitReach}. */
  public void limitReach(Reach reach) {
    pooled.limitReach(reach, scheduler.nanos());
  }

  /** Says whether this server may refuse pages to shorten a queue that it finds at the backend. */
  public void pace(boolean allowed) {
    fetcher.pace(allowed);
  }

  /** Returns how many keys are outstanding at the backend. */
  public int fetchesInFlight() {
    return fetcher.fetchesInFlight();
  }

  /** The two halves run apart, so that trouble with the feed cannot keep fetches from expiring. */
  void tick() {
    Tasks.runLogged(this::tickFeed);
    Tasks.runLogged(this::tickFetches);
  }

  /** Says that it has a change table, so that the operator is told whenever that goes unread. */
  public void noteChangeTable() {
    hasChangeTable = true;
  }

  /** Shows the operator a condition with this reason or, given null, ends that condition. */
  @SuppressWarnings("exports") // It is for the server module.
  public void note(Condition condition, @Nullable String reason) {
    if (reason == null) {
      recorder.end(condition);
    } else {
      recorder.begin(condition, reason);
    }
  }

  private void tickFeed() {
    if (hasChangeTable && (follower == null || feedAgeNanos() > Lease.USUAL_BOUND_NANOS)) {
      recorder.begin(
          Condition.CHANGE_TABLE_GROWING,
          "its feed is not being read, so no reader deletes its rows");
    } else if (hasChangeTable) {
      recorder.end(Condition.CHANGE_TABLE_GROWING);
    }
    if (follower != null) {
      catchUp.tick(scheduler.nanos());
      follower.noteAge(feedAgeNanos());
      follower
          .failure()
          .ifPresentOrElse(
              reason -> recorder.begin(Condition.FEED_FAILING, reason),
              () -> recorder.end(Condition.FEED_FAILING));
      askFeed();
    }
  }

  private void tickFetches() {
    freshness.trim();
    kept.tick(scheduler.nanos());
    pooled.refreshes.tick(scheduler.nanos());
    pooled.lapseReach(scheduler.nanos());
    refetcher.tick();
    Dispatch.after(fetcher::tick);
    pooled.shareSpotChecks();
  }

  /** Leaves its entries in the store for the next process, or at least the drops that it took. */
  void keep() {
    closed = true;
    fetcher.keep();
    kept.keep();
  }

  /**
   * Returns the keys that are outstanding. Leaves to the dispatch whatever may run a caller's code.
   */
  Map<Key, Bar> close(Dispatch dispatch) {
    Map<Key, Bar> outstanding = fetcher.close(dispatch);
    vacate(dispatch);
    return outstanding;
  }

  /** Frees its name and space, and stops reading its feed. Its fetches go on. */
  void vacate(Dispatch dispatch) {
    pooled.poolThrough(null);
    if (follower != null) {
      dispatch.later(follower::close);
    }
    dispatch.later(catchUp::release);
    partition.close();
    freshness.close();
    if (disk != null) {
      disk.discard();
    }
    recorder.close();
  }

  /** See {@link Engine#replaceBackend}. */
  void succeed(Backend earlier) {
    earlier.fetcher.handOverTo(fetcher);
    if (identity.equals(earlier.identity)) {
      freshness.checks().distrustUntil(earlier.freshness.checks().distrustedUntilNanos());
    }
  }
}
