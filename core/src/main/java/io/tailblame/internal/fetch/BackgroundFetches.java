package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.refresh.Headroom;
import io.tailblame.internal.refresh.Refetcher;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.FetchCause;
import org.jspecify.annotations.Nullable;

/**
 * Starts the fetches that no page waits for: refreshes, granted refetches, spot checks, and trials
 * of a backend that is not answering. Guarded by its {@link Fetcher}.
 */
final class BackgroundFetches {
  final Headroom headroom;
  private final Fetcher fetcher;
  private final FlightTable flights;
  private final Turns turns;
  private final BackendLimit limit;
  private final Refetcher refetcher;

  BackgroundFetches(
      Fetcher fetcher,
      FlightTable flights,
      Turns turns,
      BackendLimit limit,
      Refetcher refetcher,
      Headroom headroom) {
    this.fetcher = fetcher;
    this.flights = flights;
    this.turns = turns;
    this.limit = limit;
    this.refetcher = refetcher;
    this.headroom = headroom;
  }

  /** Starts a flight if the key has none and the limit is far off, and returns whether it has. */
  boolean start(Key key, Dispatch dispatch) {
    if (flights.isClosed()
        || flights.successor() != null
        || fetcher.isOverloaded()
        || !limit.isFarOff(turns.usual.size())
        || flights.get(key) != null) {
      return false;
    }
    var unused = startUnasked(key, dispatch);
    return true;
  }

  /** Takes a key that has no flight. */
  void startTrialIfDue(Key key, long nowNanos, Dispatch dispatch) {
    if (!flights.isClosed()
        && !limit.isPaused()
        && turns.isEmpty()
        && fetcher.health().takeTrial(fetcher.limits().deadlineNanos(), nowNanos)) {
      startUnasked(key, dispatch).isTrial = true;
    }
  }

  private Flight startUnasked(Key key, Dispatch dispatch) {
    Flight flight = flights.open(key);
    flight.cause = FetchCause.REFRESH;
    // If it finds every connection busy, it goes with the next batch.
    flight.wantedUntilNanos = fetcher.clock.nanos() + fetcher.limits().deadlineNanos();
    turns.add(flight, dispatch);
    return flight;
  }

  void tick(long nowNanos, Dispatch dispatch) {
    long deadlineNanos = fetcher.limits().deadlineNanos();
    headroom.tick(
        fetcher.recorder.total(Counter.FETCHES_ENDED),
        fetcher.recorder.total(Counter.FETCH_FAILURES),
        deadlineNanos,
        nowNanos);
    SpotChecks checks = fetcher.freshness.checks();
    if (!fetcher.isOverloaded()
        && !fetcher.freshness.hasLostEntries()
        && headroom.allowsSpotCheck(checks.isFollowingUp(), deadlineNanos, nowNanos)) {
      refetch(checks.take(nowNanos), dispatch);
    }
    refetchIfIdle(dispatch);
  }

  /** Starts a granted refetch, if this server has no more fetches at the backend than usual. */
  void refetchIfIdle(Dispatch dispatch) {
    if (turns.isEmpty()
        && headroom.allowsRefetch(limit.inFlight())
        && !fetcher.isOverloaded()
        && limit.isFarOff(0)
        && fetcher.limits().refresh()) {
      Key key = refetcher.take(fetcher.homes::isFleetHome);
      if (key != null) {
        headroom.spendRefetch();
        refetch(key, dispatch);
      }
    }
  }

  private void refetch(@Nullable Key key, Dispatch dispatch) {
    if (key != null && start(key, dispatch)) {
      fetcher.recorder.count(Counter.REFETCHES);
    }
  }
}
