package io.tailblame.internal.stats;

import java.util.Locale;

/** Why a key was fetched. Every fetch has one cause, so their counters add up to the fetches. */
public enum FetchCause {
  /** The server has no entry for the key, and remembers none. */
  FIRST_SIGHTING(Counter.FIRST_SIGHTING_FETCHES),
  /** The store remembers the key, but evicted its entry or had no room for it. */
  EVICTION(Counter.EVICTION_FETCHES),
  /** The feed, or a peer's drop, named the key. */
  CHANGE(Counter.CHANGE_FETCHES),
  /** Nothing renewed the entry: there is no feed, it was silent or reset, or a time ran out. */
  EXPIRY(Counter.EXPIRY_FETCHES),
  /** No lookup was waiting. */
  REFRESH(Counter.REFRESHES),
  /** The key's home, or an earlier fetch, gave the lookup no value that it could use. */
  RETRY(Counter.RETRY_FETCHES),
  /** The lookup skipped the cache, or followed this server's own drop of the key. */
  FRESH_READ(Counter.FRESH_READ_FETCHES);

  private final Counter counter;

  FetchCause(Counter counter) {
    this.counter = counter;
  }

  public Counter counter() {
    return counter;
  }

  /** Returns its name for an operator, such as {@code first sighting}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
