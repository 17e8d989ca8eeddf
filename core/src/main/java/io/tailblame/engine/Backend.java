package io.tailblame.engine;

import io.tailblame.attribution.BackendRecorder;
import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.store.Partition;
import io.tailblame.store.Tier;
import io.tailblame.time.Scheduler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One backend as a server sees it: its entries, its feed and its fetches. Thread-safe. */
public final class Backend {
  volatile BackendSettings settings;

  /** A hash of the source's dataset. */
  volatile long dataset;

  final Partition partition;
  final BackendRecorder recorder;
  final Freshness freshness;
  final FlightTable flights;
  final CatchUp catchUp;
  final Scheduler scheduler;

  private final Refetcher refetcher;
  private final long addedNanos;
  private volatile @Nullable FeedFollower follower;
  private volatile @Nullable Pool pool;

  Backend(
      BackendSettings settings,
      Partition partition,
      BackendRecorder recorder,
      Scheduler scheduler) {
    this.settings = settings;
    this.dataset = datasetOf(settings);
    this.partition = partition;
    this.recorder = recorder;
    this.scheduler = scheduler;
    this.refetcher = new Refetcher(recorder);
    this.freshness = new Freshness(partition, recorder, refetcher, scheduler);
    this.flights = new FlightTable(settings, recorder, scheduler);
    this.addedNanos = scheduler.nanos();
    this.catchUp = new CatchUp(this, addedNanos);
    this.follower = follow(settings.feed());
  }

  private @Nullable FeedFollower follow(@Nullable ChangeFeed feed) {
    return feed == null ? null : new FeedFollower(name(), feed, freshness, scheduler);
  }

  /** See {@link Engine#changeBackend}. */
  void change(BackendSettings next) {
    BackendSettings before = settings;
    settings = next;
    flights.change(next);
    if (!next.source().equals(before.source()) || !Objects.equals(next.feed(), before.feed())) {
      stopFollowing();
      freshness.forgetFeed();
      follower = follow(next.feed());
    }
    dataset = datasetOf(next);
  }

  private static long datasetOf(BackendSettings settings) {
    return Key.of(settings.source().dataset()).hash();
  }

  private void stopFollowing() {
    FeedFollower current = follower;
    if (current != null) {
      current.close();
    }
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

  /** Returns the server to ask for this key, or null if this one should fetch it. */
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
  boolean needsRefresh(FeedState feed, long stamp, long nowNanos) {
    return !feed.renews(stamp)
        && settings.refresh()
        && nowNanos - Lease.evidenceNanos(stamp) > refreshAgeNanos();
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
    return settings.refresh() ? refetcher.take(key -> homeOf(key) == null) : null;
  }

  void tick() {
    FeedFollower current = follower;
    if (current != null) {
      catchUp.tick(scheduler.nanos());
      current.noteAge(feedAgeNanos());
      current.poll();
    }
    Dispatch dispatch = new Dispatch();
    flights.sweep(dispatch);
    refetcher.tick();
    flights.refetchIfIdle(this, dispatch);
    dispatch.run();
  }

  void close() {
    stopFollowing();
    Dispatch dispatch = new Dispatch();
    flights.close(dispatch);
    dispatch.run();
    catchUp.release();
    partition.close();
    recorder.close();
  }
}
