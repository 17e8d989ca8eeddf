package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.FeedFollower;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.KeptEntries;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.ChangeFeed;
import io.tailblame.time.Scheduler;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One backend as a server sees it: its entries, its feed and its fetches. Thread-safe. */
public final class Backend {
  volatile BackendSettings settings;

  /** A hash of the source's dataset. */
  final long dataset;

  final Partition partition;
  final BackendRecorder recorder;
  final Freshness freshness;
  final FlightTable flights;
  final KeptEntries kept;
  final CatchUp catchUp;
  final Scheduler scheduler;
  final Hop hop = new Hop();

  final Refetcher refetcher;
  private final long addedNanos;
  private final @Nullable FeedFollower follower;
  private volatile @Nullable Pool pool;

  Backend(BackendSettings settings, Store store, BackendRecorder recorder, Scheduler scheduler) {
    this.settings = settings;
    this.dataset = Key.of(settings.source().dataset()).hash();
    this.partition = KeptEntries.open(store, settings.name(), dataset, settings.feed() != null);
    this.recorder = recorder;
    this.scheduler = scheduler;
    SpotChecks checks = new SpotChecks(settings.name(), recorder);
    this.refetcher = new Refetcher(recorder, checks);
    this.freshness =
        new Freshness(
            settings.source(),
            partition,
            keys -> warm(store, keys),
            recorder,
            refetcher,
            checks,
            scheduler);
    this.flights = new FlightTable(settings, recorder, scheduler);
    this.addedNanos = scheduler.nanos();
    this.kept = new KeptEntries(partition, freshness, dataset, recorder, addedNanos);
    this.catchUp = new CatchUp(this, addedNanos);
    ChangeFeed feed = settings.feed();
    this.follower =
        feed == null ? null : new FeedFollower(settings.name(), feed, freshness, scheduler);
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
    flights.change(next);
  }

  public String name() {
    return settings.name();
  }

  public BackendSettings settings() {
    return settings;
  }

  /**
   * Forgets a key that the caller has just written. No later lookup on this server gets a value
   * from before this call. Other servers catch up within 2 s, as always.
   */
  public void drop(Key key) {
    freshness.drop(key);
  }

  /** Returns how long ago the feed last vouched for the entries, or -1 if there is no feed. */
  public long feedAgeNanos() {
    return follower == null
        ? -1
        : scheduler.nanos() - Math.max(addedNanos, freshness.feed().evidenceNanos());
  }

  /** Returns how many keys are outstanding at the backend. */
  public int fetchesInFlight() {
    return flights.fetchesInFlight();
  }

  /** Sets the pool through which misses go, or null for none. */
  void poolThrough(@Nullable Pool pool) {
    this.pool = settings.pooled() ? pool : null;
  }

  /** Returns whether a miss that has already queued so long should leave its key's home out. */
  boolean skipsHop(Key key, long queuedNanos) {
    Peer home = homeOf(key);
    if (home == null || hop.pays(key, queuedNanos + home.asker.queueingNanos())) {
      return false;
    }
    recorder.count(Counter.PEER_BYPASSES);
    return true;
  }

  /** Notes that a fetch has been answered, or has failed. */
  void fetchEnded(long tookNanos, boolean failed) {
    recorder.fetchEnded(tookNanos, failed);
    if (pool != null) {
      hop.fetched(tookNanos);
    }
  }

  /** Returns the key's home, or null if that is this server. */
  @Nullable Peer homeOf(Key key) {
    Pool current = pool;
    return current == null ? null : current.homeOf(key);
  }

  Tier tierOf(Key key) {
    return homeOf(key) == null ? Tier.HOME : Tier.COPY;
  }

  /** Calls {@link Freshness#admit} with the key's tier. */
  Evidenced admit(Key key, Evidenced arrival, long spanNanos) {
    return freshness.admit(key, arrival, spanNanos, tierOf(key));
  }

  /** Returns whether a hit on this entry should also fetch it in the background. */
  boolean needsRefresh(Reading entry, long nowNanos) {
    return !entry.renewed()
        && settings.refresh()
        && nowNanos - Lease.evidenceNanos(entry.stamp()) > refreshAgeNanos();
  }

  /**
   * With a feed, an entry that is not renewed has changed, so there is no reason to wait. Without
   * one, each refresh is an extra fetch, so the entry first serves most of its time.
   */
  private long refreshAgeNanos() {
    return follower == null ? (Lease.NANOS - settings.deadlineNanos()) * 3 / 4 : Engine.TICK_NANOS;
  }

  /** Returns a changed key to fetch ahead of need, or null. Copies are left to their homes. */
  @Nullable Key nextRefetch() {
    return settings.refresh() ? refetcher.take(key -> homeOf(key) == null, scheduler) : null;
  }

  void tick() {
    if (follower != null) {
      catchUp.tick(scheduler.nanos());
      follower.noteAge(feedAgeNanos());
      follower.poll();
    }
    Dispatch dispatch = new Dispatch();
    flights.sweep(dispatch);
    refetcher.tick(settings.deadlineNanos());
    flights.refetchIfIdle(this, dispatch);
    dispatch.run();
  }

  void close() {
    if (follower != null) {
      follower.close();
    }
    Dispatch dispatch = new Dispatch();
    flights.close(dispatch);
    dispatch.run();
    catchUp.release();
    partition.close();
    recorder.close();
  }
}
