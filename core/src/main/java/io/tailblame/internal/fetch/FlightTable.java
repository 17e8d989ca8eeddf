package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Flight.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A backend's flights, at most one for each key. Guarded by its {@link Fetcher}.
 *
 * <p>That holds across a change of source too: a successor starts no flight for a key until the
 * flight here has ended.
 */
final class FlightTable {
  private final Map<Key, Flight> flights = new HashMap<>();

  /** The fetcher that has replaced this one's. Its lock is taken second. */
  private @Nullable Fetcher successor;

  private boolean closed;

  @Nullable Flight get(Key key) {
    return flights.get(key);
  }

  /** Returns the key's flight, which is new if there was none. */
  Flight open(Key key) {
    return flights.computeIfAbsent(key, Flight::new);
  }

  int size() {
    return flights.size();
  }

  /** Returns a copy, so that the caller may end flights as it goes. */
  List<Flight> all() {
    return flights.isEmpty() ? List.of() : List.copyOf(flights.values());
  }

  void forget(Flight flight, Dispatch dispatch) {
    flights.remove(flight.key);
    if (successor != null) {
      successor.release(flight.key, dispatch);
    }
  }

  /** Bars a key for long, with a copy of it: the key may point into a whole page's request. */
  void barLong(Flight flight, Stage why, Bar until) {
    flights.remove(flight.key);
    open(Key.wrap(flight.key.toBytes())).bar(why, until);
  }

  @Nullable Fetcher successor() {
    return successor;
  }

  /** Any key that is wanted here may yet be sent, and is then over by {@code latestEndNanos}. */
  void handOverTo(Fetcher next, long latestEndNanos) {
    successor = next;
    Bar latest = new Bar(latestEndNanos, Bar.UNSEEN, true);
    for (Flight flight : flights.values()) {
      Bar bar =
          switch (flight.stage) {
            case NEW, QUEUED, MINOR, SENT -> latest;
            case HELD ->
                flight.waiters.isEmpty() ? flight.heldBar : Bar.later(flight.heldBar, latest);
            case LOST, OVERRUN -> flight.batch == null ? flight.bar : latest;
            case PUT_OFF -> null;
          };
      next.hold(flight.key, flight.needsPlace(), bar);
    }
    next.keep();
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the keys that the backend may still be at work on, for this fetcher or an earlier. */
  Map<Key, Bar> outstanding(long nowNanos) {
    Map<Key, Bar> outstanding = ownOutstanding(nowNanos);
    for (Flight flight : flights.values()) {
      if (flight.stage == Stage.HELD && flight.heldBar != null) {
        outstanding.put(flight.key, flight.heldBar);
      }
    }
    return outstanding;
  }

  private Map<Key, Bar> ownOutstanding(long nowNanos) {
    Map<Key, Bar> outstanding = new HashMap<>();
    for (Flight flight : flights.values()) {
      if (flight.batch != null) {
        outstanding.put(flight.key, flight.batch.bar(nowNanos));
      } else if (flight.stage == Stage.LOST || flight.stage == Stage.OVERRUN) {
        outstanding.put(flight.key, flight.bar);
      }
    }
    return outstanding;
  }

  /** Fails every waiter, and returns what is {@link #outstanding}. */
  Map<Key, Bar> close(Failure why, long nowNanos, Dispatch dispatch) {
    closed = true;
    Map<Key, Bar> outstanding = outstanding(nowNanos);
    flights.values().forEach(flight -> flight.failWaiters(why, dispatch));
    Fetcher next = successor;
    if (next != null) {
      next.inherit(ownOutstanding(nowNanos));
      // A held key is still at an earlier fetcher, which will pass its end on through this one.
      flights.values().stream()
          .filter(flight -> flight.stage != Stage.HELD)
          .forEach(flight -> next.release(flight.key, dispatch));
    }
    return outstanding;
  }
}
