package io.tailblame.internal.fetch;

import io.tailblame.internal.fetch.Flight.Stage;
import io.tailblame.internal.stats.FetchTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one queue in front of a backend. Every flight passes through it, most with no wait, and the
 * {@link BackendLimit} says how many may leave. Guarded by its {@link Fetcher}.
 *
 * <p>It is served oldest first while the backend keeps up, so that a busy spell fails nothing.
 * Otherwise it is served newest first: some lookups are then quick and the rest fail, where oldest
 * first would make all of them late.
 *
 * <p>A {@linkplain Standing major} page's flight leaves the queue before any other.
 */
final class FlightQueue {
  private final BackendLimit limit;
  private final FetchTimes times;
  private @Nullable Flight oldest;
  private @Nullable Flight newest;
  private int size;
  private int majors;

  FlightQueue(BackendLimit limit, FetchTimes times) {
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

  /**
   * Removes and returns the flights that may go now.
   *
   * @param page flights that have just been added together
   * @param priced whether they have passed a price. If not, a budget still lets all go or none.
   * @param unwanted takes those that were removed because nobody waits for them any more
   */
  List<Flight> take(
      List<Flight> page,
      boolean priced,
      long deadlineNanos,
      long nowNanos,
      Consumer<Flight> unwanted) {
    List<Flight> going = new ArrayList<>(page.size());
    page.forEach(flight -> flight.awaitsDispatch = false);
    if (majors > 0) {
      takeMajors(going, nowNanos, unwanted);
    }
    if (size <= page.size() || !servesOldestFirst(deadlineNanos, nowNanos)) {
      int room = limit.room(priced || limit.room(false) > 0);
      for (Flight flight : page) {
        if (flight.stage == Stage.QUEUED && going.size() < room) {
          remove(flight);
          going.add(flight);
        }
      }
    }

    int room = size == 0 ? 0 : limit.room(false);
    boolean oldestFirst = servesOldestFirst(deadlineNanos, nowNanos);
    Flight next = oldestFirst ? oldest : newest;
    while (next != null && going.size() < room) {
      Flight flight = next;
      next = oldestFirst ? flight.newer : flight.older;
      if (!flight.awaitsDispatch) {
        takeIfWanted(flight, going, nowNanos, unwanted);
      }
    }
    return going;
  }

  private void takeMajors(List<Flight> going, long nowNanos, Consumer<Flight> unwanted) {
    int room = limit.room(true);
    for (Flight next = oldest; next != null && majors > 0 && going.size() < room; ) {
      Flight flight = next;
      next = flight.newer;
      if (Standing.isMajor(flight.standing) && !flight.awaitsDispatch) {
        takeIfWanted(flight, going, nowNanos, unwanted);
      }
    }
  }

  private void takeIfWanted(
      Flight flight, List<Flight> going, long nowNanos, Consumer<Flight> unwanted) {
    remove(flight);
    if (flight.stillWanted(nowNanos)) {
      going.add(flight);
    } else {
      unwanted.accept(flight);
    }
  }

  /** Adds a flight as the newest. */
  void add(Flight flight, long nowNanos) {
    flight.stage = Stage.QUEUED;
    flight.awaitsDispatch = true;
    flight.queuedNanos = nowNanos;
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
