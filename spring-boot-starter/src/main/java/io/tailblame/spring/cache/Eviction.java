package io.tailblame.spring.cache;

/** A change to one cache: a {@link CacheKey#change}, every key, or one of {@link Holds}. */
record Eviction(TailblameCache cache, String change) {
  /** Begins a change that may prove too wide, or needless. Such a change is never sent. */
  private static final String DOUBT = "~";

  /** Stands for a key that cannot be worked out yet. */
  static final String UNKNOWN = DOUBT + CacheKey.EVERY_KEY;

  /** Returns how a cache's rows in the change table begin. */
  static String prefixOf(String cacheName) {
    return cacheName + "::";
  }

  String row() {
    return prefixOf(cache.name()) + change;
  }

  Eviction ofWholeCache() {
    return new Eviction(cache, CacheKey.EVERY_KEY);
  }

  boolean isUnknown() {
    return change.equals(UNKNOWN);
  }

  boolean isInDoubt() {
    return change.startsWith(DOUBT);
  }

  Eviction inDoubt() {
    return isInDoubt() ? this : new Eviction(cache, DOUBT + change);
  }

  Eviction forCertain() {
    return isInDoubt() ? new Eviction(cache, change.substring(DOUBT.length())) : this;
  }

  boolean isHold() {
    return change.startsWith(Holds.HOLD);
  }

  void dropHere() {
    if (!Holds.isOwn(change)) {
      cache.drop(change);
    }
  }
}
