package io.tailblame.spring.cache;

/** A change to one cache: a {@link CacheKey#change}, or every key. */
record Eviction(TailblameCache cache, String change) {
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

  void dropHere() {
    cache.drop(change);
  }
}
