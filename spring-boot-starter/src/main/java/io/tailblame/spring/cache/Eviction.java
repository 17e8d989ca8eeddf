package io.tailblame.spring.cache;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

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

  static Eviction newHold(TailblameCache cache) {
    return new Eviction(cache, Holds.HOLD + UUID.randomUUID());
  }

  /** Has the rows inserted soon, on another thread. */
  static void queue(Collection<Eviction> evictions) {
    byApp(evictions).forEach((tables, own) -> tables.insertLater(own));
  }

  /** One thread may call the beans of several application contexts. */
  static Map<AppChangeTables, List<Eviction>> byApp(Collection<Eviction> evictions) {
    Map<AppChangeTables, List<Eviction>> groups = new HashMap<>();
    for (Eviction eviction : evictions) {
      AppChangeTables tables = eviction.cache().changeTables();
      if (tables != null) {
        groups.computeIfAbsent(tables, first -> new ArrayList<>()).add(eviction);
      }
    }
    return groups;
  }

  /** Returns the row that ends this hold. */
  Eviction release() {
    return new Eviction(cache, Holds.RELEASE + change.substring(Holds.HOLD.length()));
  }

  String row() {
    return prefixOf(cache.name()) + change;
  }

  /** This instance will pass over such a row, so it must drop the key itself after the write. */
  String signedRow() {
    return cache.puts.areMade() ? SignedRow.of(cache.puts.signer, this) : row();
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

  /** Keeps a later put of its key from lasting, though the entry stays until the commit. */
  void noteForPuts() {
    if (!Holds.isOwn(change)) {
      cache.puts.noteDrop(change);
    }
  }

  void dropHere() {
    if (!Holds.isOwn(change)) {
      cache.drop(change);
    }
  }
}
