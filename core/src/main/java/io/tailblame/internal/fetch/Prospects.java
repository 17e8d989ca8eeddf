package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.stats.FetchTimes;

/**
 * What a miss can hope for from this server's own fetches. The route asks, to decide whether
 * another server should fetch as well. Any thread may call it, and it takes its {@link Fetcher}'s
 * lock.
 */
public final class Prospects {
  private final Fetcher fetcher;
  private final FlightTable flights;
  private final FlightQueue queue;
  private final BackendLimit limit;
  private final FetchTimes times;

  Prospects(
      Fetcher fetcher,
      FlightTable flights,
      FlightQueue queue,
      BackendLimit limit,
      FetchTimes times) {
    this.fetcher = fetcher;
    this.flights = flights;
    this.queue = queue;
    this.limit = limit;
    this.times = times;
  }

  /** Returns whether a fetch here may succeed where another server's has not. */
  public boolean mayServeRetry(long nowNanos) {
    return !fetcher.health().isAiling(nowNanos) || fetcher.hasFallback;
  }

  /** See {@link io.tailblame.source.Source#failsWithCauses}. */
  public boolean failsWithCauses() {
    return fetcher.failsWithCauses;
  }

  /** Returns whether the key has a fetch in flight whose value would be new enough. */
  public boolean isFetchingFor(Waiter waiter) {
    synchronized (fetcher) {
      Flight flight = flights.get(waiter.key);
      return flight != null && flight.stage == Stage.SENT && flight.sentNanos >= waiter.oldestNanos;
    }
  }

  /**
   * Returns whether the key's fetch in flight began too early for the waiter, and a second one
   * would be in time only if it began before the first has ended.
   */
  public boolean needsSecondServer(Waiter waiter) {
    synchronized (fetcher) {
      Flight flight = flights.get(waiter.key);
      if (flight == null || flight.stage != Stage.SENT || flight.sentNanos >= waiter.oldestNanos) {
        return false;
      }
      long nowNanos = fetcher.clock.nanos();
      long outNanos = nowNanos - flight.sentNanos;
      long usualNanos = times.medianNanos();
      // Only fetches of 60 to 90% of the deadline matter here, so one that runs long may take 90%.
      long fetchNanos =
          outNanos < usualNanos
              ? usualNanos
              : Math.max(outNanos, fetcher.limits().deadlineNanos() * 9 / 10);
      return flight.sentNanos + 2 * fetchNanos + fetchNanos / 20 > waiter.expiresNanos
          && nowNanos + Math.max(outNanos, usualNanos) < waiter.expiresNanos;
    }
  }

  /** Returns whether the key's fetch has taken longer than this, though most take less. */
  public boolean isUnusuallySlow(Key key, long nanos) {
    synchronized (fetcher) {
      Flight flight = flights.get(key);
      return flight != null
          && flight.stage == Stage.SENT
          && fetcher.clock.nanos() - flight.sentNanos > nanos
          && times.medianNanos() < nanos;
    }
  }

  /** Returns whether the backend is overloaded, or has asked not to get this key yet. */
  public boolean isSparing(Key key) {
    synchronized (fetcher) {
      Flight flight = flights.get(key);
      return fetcher.isOverloaded()
          || limit.isPaused()
          || (flight != null && flight.stage == Stage.PUT_OFF);
    }
  }

  /** Returns whether a new fetch would go at once and probably take less than this. */
  public boolean answersWithin(long nanos) {
    synchronized (fetcher) {
      return !fetcher.isOverloaded()
          && queue.size() < limit.room(false)
          && times.medianNanos() < nanos;
    }
  }

  /**
   * Returns the same, but the fetch may also wait for the next connection that comes free, if
   * values are coming. A few connections are often all in use for a moment.
   */
  public boolean answersNextWithin(long nanos) {
    synchronized (fetcher) {
      boolean isNext =
          queue.size() < limit.roomInNextBatch()
              && fetcher.clock.nanos() - times.lastValueNanos() < nanos;
      return answersWithin(nanos)
          || (isNext && !fetcher.isOverloaded() && times.medianNanos() < nanos);
    }
  }

  /**
   * Returns whether the waiter would have to sit out a fetch that began too early for it, and may
   * then have no time left for its own.
   */
  public boolean isStuck(Waiter waiter) {
    synchronized (fetcher) {
      Flight flight = flights.get(waiter.key);
      return flight != null
          && flight.stage == Stage.SENT
          && flight.sentNanos < waiter.oldestNanos
          && (times.isEmpty() || isTooLate(waiter, flight.sentNanos + 2 * times.medianNanos()));
    }
  }

  /** The margin is for a peer, which may wait before it asks and gives up before the deadline. */
  private boolean isTooLate(Waiter waiter, long answeredNanos) {
    return answeredNanos > waiter.expiresNanos - fetcher.limits().deadlineNanos() * 7 / 20;
  }

  /**
   * Returns how long a stuck waiter should wait before it asks a peer for a second fetch. The first
   * waits a fifth of the deadline and the rest go with it, since one fetch can serve them all.
   */
  public long nanosToSecondAsk(Key key) {
    synchronized (fetcher) {
      Flight flight = flights.get(key);
      if (flight == null) {
        return 0;
      }
      long nowNanos = fetcher.clock.nanos();
      if (flight.secondAskNanos <= nowNanos) {
        flight.secondAskNanos = nowNanos + fetcher.limits().deadlineNanos() / 5;
      }
      return flight.secondAskNanos - nowNanos;
    }
  }
}
