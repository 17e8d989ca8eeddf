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

  /** How long its earlier asks were open, if the present one is a repeat. */
  long waitedForHomeNanos;

  /** The time spent on a peer that gave nothing. */
  long wastedOnPeerNanos;

  /** When the last of its waiters expires. */
  long wantedUntilNanos = Long.MIN_VALUE;

  /** Its neighbours in a {@link FlightQueue}. */
  @Nullable Flight older;

  @Nullable Flight newer;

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

  /** Lets go of the waiters that have expired, each of which holds on to its whole page. */
  void dropExpired(long nowNanos) {
    Waiter waiter = takeWaiters();
    while (waiter != null) {
      Waiter next = waiter.next;
      if (waiter.expiresNanos > nowNanos) {
        add(waiter);
      }
      waiter = next;
    }
  }

  /** Returns whether it renews a key that is being hit, or has been asked for more than once. */
  boolean isHot() {
    return waiters == null || waiters.next != null;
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
