package io.tailblame.internal.fetch;

import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.stats.FetchTimes;
import java.util.List;

/**
 * The flights that are waiting to be sent, and which of them go next. Guarded by its {@link
 * Fetcher}. A flight that only minor pages wait for is in the {@link MinorQueue}, which gets what
 * the {@link FlightQueue} leaves of the {@link BackendLimit}.
 */
final class Turns {
  static final int MAX_QUEUED = 16_384;
  private static final Failure TOO_MANY =
      new Failure(Kind.OVERLOADED, "too many misses are waiting");

  final FlightQueue usual;
  final MinorQueue minors;
  private final Fetcher fetcher;
  private final FlightTable flights;
  private final BackendLimit limit;

  Turns(
      Fetcher fetcher,
      FlightTable flights,
      BackendLimit limit,
      FetchTimes times,
      Overload overload) {
    this.fetcher = fetcher;
    this.flights = flights;
    this.limit = limit;
    this.usual = new FlightQueue(flights, limit, times);
    this.minors = new MinorQueue(flights, limit, overload);
  }

  boolean isEmpty() {
    return usual.size() == 0 && minors.isEmpty();
  }

  /** Adds a waiter to a flight, and sees that the flight has the turn that the waiter is due. */
  void join(Flight flight, Waiter waiter, Dispatch dispatch) {
    boolean keepsItsPlace = keepsItsPlace(flight, waiter);
    flight.waiters.add(waiter);
    flight.isForFreshReadsAlone =
        !waiter.isUse() && (flight.stage == Stage.NEW || flight.isForFreshReadsAlone);
    if (flight.stage == Stage.NEW) {
      flight.cause = waiter.cause();
    }
    if (!keepsItsPlace && flight.stage != Stage.SENT && flight.stage != Stage.HELD) {
      // It starts afresh, or a hot key would sink under newer ones and fail every lookup.
      remove(flight);
      add(flight, dispatch);
    }
  }

  private boolean keepsItsPlace(Flight flight, Waiter waiter) {
    if (flight.stage == Stage.MINOR) {
      return waiter.standing() <= flight.standing;
    }
    boolean raised = Standing.isMajor(waiter.standing()) && !Standing.isMajor(flight.standing);
    return flight.stage == Stage.QUEUED
        && !raised
        && usual.servesOldestFirst(limit.deadlineNanos(), fetcher.clock.nanos());
  }

  void add(Flight flight, Dispatch dispatch) {
    flight.standing = flight.highestStanding();
    flight.queuedNanos = fetcher.clock.nanos();
    if (Standing.isMinor(flight.standing)) {
      minors.add(flight);
      dispatch.sendFrom(fetcher);
    } else {
      usual.add(flight);
      dispatch.sendFrom(fetcher).add(flight);
    }
  }

  /** Gives a flight whose fetch has ended another turn, if any waiter is left, or forgets it. */
  void addIfWanted(Flight flight, Dispatch dispatch) {
    if (!flight.waiters.isEmpty() && flight.stillWanted(fetcher.clock.nanos())) {
      flight.cause = flight.waiters.get(0).skipsCaches() ? FetchCause.FRESH_READ : FetchCause.RETRY;
      add(flight, dispatch);
    } else {
      flights.forget(flight, dispatch);
    }
  }

  void abandon(Flight flight, Dispatch dispatch) {
    remove(flight);
    flights.forget(flight, dispatch);
  }

  private void remove(Flight flight) {
    if (flight.stage == Stage.QUEUED) {
      usual.remove(flight);
    } else if (flight.stage == Stage.MINOR) {
      minors.remove(flight);
    }
  }

  /** Has a dispatch send whatever may go by then. */
  void drain(Dispatch dispatch) {
    if (!isEmpty()) {
      dispatch.sendFrom(fetcher);
    }
  }

  /** Removes and returns the flights that may go now, given those just added together. */
  List<Flight> take(List<Flight> page, Dispatch running) {
    long deadlineNanos = limit.deadlineNanos();
    long nowNanos = fetcher.clock.nanos();
    List<Flight> going = usual.take(page, deadlineNanos, nowNanos, running);
    Flight oldest;
    while (usual.size() > MAX_QUEUED && (oldest = usual.oldest()) != null) {
      oldest.failWaiters(TOO_MANY, running);
      abandon(oldest, running);
    }
    if (!minors.isEmpty()) {
      int room = usual.size() > 0 ? 0 : limit.room(false) - going.size();
      going.addAll(minors.take(room, nowNanos, running));
    }
    return going;
  }
}
