package io.tailblame.internal.fetch;

import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.stats.FetchTimes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The main queue in front of a backend. Most flights pass through it with no wait, and the {@link
 * BackendLimit} says how many may leave. Guarded by its {@link Fetcher}.
 *
 * <p>It is served oldest first while the backend keeps up, so that a busy spell fails nothing.
 * Otherwise it is served newest first: some lookups are then quick and the rest fail, where oldest
 * first would make all of them late.
 *
 * <p>A {@linkplain Standing major} page's flight leaves the queue before any other.
 */
final class FlightQueue {
  /** A flight that has waited counts as so many, or it would take the turns of quick pages. */
  private static final int WAITED_KEYS = 3;

  private final FlightTable flights;
  private final BackendLimit limit;
  private final FetchTimes times;
  private @Nullable Flight oldest;
  private @Nullable Flight newest;
  private int size;
  private int majors;

  FlightQueue(FlightTable flights, BackendLimit limit, FetchTimes times) {
    this.flights = flights;
    this.limit = limit;
    this.times = times;
  }

  int size() {
    return size;
  }

  @Nullable Flight oldest() {
    return oldest;
  }

  /** Returns whether no overload is known of, and the longest wait can still end in time. */
  boolean servesOldestFirst(long deadlineNanos, long nowNanos) {
    return oldest != null
        && !limit.budget.isSet()
        && nowNanos - oldest.queuedNanos + times.meanNanos() < 0.8 * deadlineNanos;
  }

  /** Removes and returns the flights that may go now, given those just added together. */
  List<Flight> take(List<Flight> page, long deadlineNanos, long nowNanos, Dispatch running) {
    List<Flight> going = new ArrayList<>(page.size());
    page.forEach(flight -> flight.awaitsDispatch = false);
    if (majors > 0) {
      takeMajors(going, nowNanos, running);
    }
    double price = limit.budget.price(limit.inFlight());
    if (size <= page.size() || !servesOldestFirst(deadlineNanos, nowNanos)) {
      int room = limit.room(true);
      for (int i = 0; i < page.size() && going.size() < room; i++) {
        Flight flight = page.get(i);
        if (flight.stage == Stage.QUEUED && mayGoAt(price, flight, page.size())) {
          remove(flight);
          going.add(flight);
        }
      }
    }
    int room = size == 0 ? 0 : limit.room(false);
    boolean oldestFirst = servesOldestFirst(deadlineNanos, nowNanos);
    Flight next = oldestFirst ? oldest : newest;
    while (next != null && going.size() < room && mayGoAt(price, next, WAITED_KEYS)) {
      Flight flight = next;
      next = oldestFirst ? flight.newer : flight.older;
      if (!flight.awaitsDispatch) {
        takeIfWanted(flight, going, nowNanos, running);
      }
    }
    return going;
  }

  /** A flight that has not paid waits for a price that its page could pay. */
  private static boolean mayGoAt(double price, Flight flight, int keys) {
    return flight.isPaid || price * keys * KeyDemand.partOf(Math.max(1, flight.waiters.size())) < 1;
  }

  private void takeMajors(List<Flight> going, long nowNanos, Dispatch running) {
    int room = limit.room(true);
    for (Flight next = oldest; next != null && majors > 0 && going.size() < room; ) {
      Flight flight = next;
      next = flight.newer;
      if (Standing.isMajor(flight.standing) && !flight.awaitsDispatch) {
        takeIfWanted(flight, going, nowNanos, running);
      }
    }
  }

  private void takeIfWanted(Flight flight, List<Flight> going, long nowNanos, Dispatch running) {
    remove(flight);
    if (flight.stillWanted(nowNanos)) {
      going.add(flight);
    } else {
      flights.forget(flight, running);
    }
  }

  /** Adds a flight as the newest. */
  void add(Flight flight) {
    flight.stage = Stage.QUEUED;
    flight.awaitsDispatch = true;
    flight.older = newest;
    if (newest == null) {
      oldest = flight;
    } else {
      newest.newer = flight;
    }
    newest = flight;
    size++;
    majors += Standing.isMajor(flight.standing) ? 1 : 0;
  }

  void remove(Flight flight) {
    if (flight.older == null) {
      oldest = flight.newer;
    } else {
      flight.older.newer = flight.newer;
    }
    if (flight.newer == null) {
      newest = flight.older;
    } else {
      flight.newer.older = flight.older;
    }
    flight.stage = Stage.NEW;
    flight.older = null;
    flight.newer = null;
    size--;
    majors -= Standing.isMajor(flight.standing) ? 1 : 0;
  }
}
