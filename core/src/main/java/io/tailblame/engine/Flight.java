package io.tailblame.engine;

import io.tailblame.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * The search for one key's value, which all its waiters share. Guarded by its {@link FlightTable}.
 *
 * <p>It can be asking a peer and fetching at once: a peer's own request never waits on another
 * peer, so two servers that each take the other for home cannot deadlock.
 */
final class Flight {
  /** Where the key's one fetch has got to. */
  enum Fetch {
    NONE,
    /** Waiting for the backend to have fewer fetches in flight. */
    QUEUED,
    SENT,
    /** No answer will come, but the backend may be at work on it until its lifetime ends. */
    LOST
  }

  final Backend backend;
  final Key key;

  Fetch fetch = Fetch.NONE;
  boolean askingPeer;

  /** The time spent on a peer that gave nothing. */
  long wastedOnPeerNanos;

  /** When the last of its waiters expires. */
  long wantedUntilNanos = Long.MIN_VALUE;

  private @Nullable Waiter waiters;

  Flight(Backend backend, Key key) {
    this.backend = backend;
    this.key = key;
  }

  void add(Waiter waiter) {
    waiter.next = waiters;
    waiters = waiter;
    wantedUntilNanos = Math.max(wantedUntilNanos, waiter.expiresNanos);
  }

  /** Removes all the waiters, and returns the first of their chain. */
  @Nullable Waiter takeWaiters() {
    Waiter first = waiters;
    waiters = null;
    wantedUntilNanos = Long.MIN_VALUE;
    return first;
  }

  boolean hasDirectWaiter() {
    for (Waiter waiter = waiters; waiter != null; waiter = waiter.next) {
      if (waiter.direct) {
        return true;
      }
    }
    return false;
  }
}
