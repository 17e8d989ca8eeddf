package io.tailblame.internal.fetch;

import org.jspecify.annotations.Nullable;

/** Flights waiting for a turn at their backend, by when each was last wanted. Not thread-safe. */
final class FlightQueue {
  private @Nullable Flight oldest;
  private @Nullable Flight newest;
  private int size;

  int size() {
    return size;
  }

  @Nullable Flight oldest() {
    return oldest;
  }

  @Nullable Flight newest() {
    return newest;
  }

  /** Adds it as the newest or, if it has been put back and has waited longest, as the oldest. */
  void add(Flight flight) {
    size++;
    if (oldest != null && flight.queuedNanos < oldest.queuedNanos) {
      flight.newer = oldest;
      oldest.older = flight;
      oldest = flight;
      return;
    }
    flight.older = newest;
    if (newest == null) {
      oldest = flight;
    } else {
      newest.newer = flight;
    }
    newest = flight;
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
    flight.older = null;
    flight.newer = null;
    size--;
  }
}
