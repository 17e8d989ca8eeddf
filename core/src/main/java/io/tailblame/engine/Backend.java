package io.tailblame.engine;

import io.tailblame.attribution.BackendRecorder;
import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.store.Partition;
import io.tailblame.store.Tier;
import io.tailblame.time.Scheduler;
import org.jspecify.annotations.Nullable;

/** One backend as a server sees it: its entries, its feed and its fetches. Thread-safe. */
public final class Backend {
  final BackendSettings settings;
  final Partition partition;
  final BackendRecorder recorder;
  final Freshness freshness;
  final FlightTable flights;
  final CatchUp catchUp;
  final Scheduler scheduler;

  private final @Nullable FeedFollower follower;
  private final Refetcher refetcher;
  private final long addedNanos;
  private final long refreshAgeNanos;
  private volatile @Nullable Pool pool;

  Backend(
      BackendSettings settings,
      Partition partition,
      BackendRecorder recorder,
      Scheduler scheduler) {
    this.settings = settings;
    this.partition = partition;
    this.recorder = recorder;
    this.scheduler = scheduler;
    this.refetcher = new Refetcher(recorder);
    this.freshness = new Freshness(partition, recorder, refetcher, scheduler);
    this.flights = new FlightTable(settings, recorder, scheduler);
    this.addedNanos = scheduler.nanos();
    this.catchUp = new CatchUp(this, addedNanos);
    ChangeFeed feed = settings.feed();
    this.follower = feed == null ? null : new FeedFollower(name(), feed, freshness, scheduler);
    // With a feed, an entry that is not renewed has changed, so there is no reason to wait. Without
    // one, each refresh is an extra fetch, so the entry first serves most of its time.
    this.refreshAgeNanos =
        feed == null ? (Lease.NANOS - settings.deadlineNanos()) * 3 / 4 : Engine.TICK_NANOS;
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
        && nowNanos - Lease.evidenceNanos(stamp) > refreshAgeNanos;
  }

  /** Returns a changed key to fetch ahead of need, or null. Copies are left to their homes. */
  @Nullable Key nextRefetch() {
    return settings.refresh() ? refetcher.take(key -> homeOf(key) == null) : null;
  }

  void tick() {
    if (follower != null) {
      catchUp.tick(scheduler.nanos());
      follower.noteAge(feedAgeNanos());
      follower.poll();
    }
    Dispatch dispatch = new Dispatch();
    flights.sweep(dispatch);
    refetcher.tick();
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
    partition.close();
    recorder.close();
  }
}
