package io.tailblame.spring.cache;

/** A change to one cache: a {@link CacheKey#change}, every key, or one of {@link Holds}. */
record Eviction(TailblameCache cache, String change) {
  /** Stands for a key that cannot be worked out yet. It is never sent. */
  static final String UNKNOWN = "";

  /** Stands for a key that only Spring's own interceptor will work out. It is never sent. */
  static final String LEFT_TO_SPRING = "~";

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

  void dropHere() {
    if (!Holds.isOwn(change)) {
      cache.drop(change);
    }
  }
}
