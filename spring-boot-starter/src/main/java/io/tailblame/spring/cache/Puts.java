package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What this instance knows of its own puts in one cache. Thread-safe.
 *
 * <p>A put evicts its key on every other instance, and stays on this one. If the cache has a
 * source, the value is an ordinary entry, which may be kept only if no other thread has evicted its
 * key meanwhile. If it has none, the value exists nowhere else. It then lives in the app's own
 * cache, and only its expiry or a later eviction ends it.
 */
final class Puts {
  private static final int SLOTS = 1024;
  private static final int FEW = 1024;

  /** A put's own row is heard well within this time, unless it has no signature or is lost. */
  private static final long ECHO_NANOS = SECONDS.toNanos(5);

  private static final long NEVER = Long.MIN_VALUE;

  /** The last drop of some keys, and the last that another thread made. */
  private record Drop(long thread, long nanos, long othersNanos) {}

  /** A value in the app's own cache. Rows that come before its own are older than it. */
  private record Kept(Map<Object, Object> store, Object key, long echoDueNanos) {}

  /** Signs this instance's rows. See {@link SignedRow}. */
  final String signer = SignedRow.newSigner();

  /**
   * By the hash of a key's group. The last is for the whole cache. Guarded by this object's lock.
   */
  private final Drop[] drops = new Drop[SLOTS + 1];

  private final Map<String, Kept> kept = new ConcurrentHashMap<>();
  private volatile int pruneAt = FEW;
  private volatile boolean areMade;

  /** Says that the app puts values in this cache. */
  void expect() {
    areMade = true;
  }

  boolean areMade() {
    return areMade;
  }

  synchronized void noteDrop(String change) {
    int slot = slotOf(change);
    long thread = Thread.currentThread().getId();
    drops[slot] = new Drop(thread, Clock.SYSTEM.nanos(), othersNanos(slot));
  }

  /** Returns whether another thread may have dropped a key at or after an instant. */
  synchronized boolean othersDroppedSince(CacheKey key, long nanos) {
    return Math.max(othersNanos(slotOf(key.change())), othersNanos(SLOTS)) >= nanos;
  }

  private long othersNanos(int slot) {
    Drop last = drops[slot];
    if (last == null) {
      return NEVER;
    }
    return last.thread() == Thread.currentThread().getId() ? last.othersNanos() : last.nanos();
  }

  private static int slotOf(String change) {
    return change.equals(CacheKey.EVERY_KEY)
        ? SLOTS
        : Math.floorMod(change.substring(0, change.indexOf('}') + 1).hashCode(), SLOTS);
  }

  /**
   * Notes a value that is about to go in the app's own cache, so that other instances can evict it.
   */
  void noteKept(Map<Object, Object> store, CacheKey key) {
    if (kept.size() > pruneAt) {
      kept.values().removeIf(it -> !it.store().containsKey(it.key()));
      pruneAt = FEW + 2 * kept.size();
    }
    // A row for a key of the app's own class names all such keys, and must not end the others.
    String name = key.isSpelt() ? key.change() : key.text();
    kept.put(name, new Kept(store, key.original(), Clock.SYSTEM.nanos() + ECHO_NANOS));
  }

  /** Takes a row that this instance has signed. */
  void hearOwn(String change) {
    kept.computeIfPresent(change, (same, it) -> new Kept(it.store(), it.key(), NEVER));
  }

  /** Takes any other row. */
  void hear(String change) {
    if (change.equals(CacheKey.EVERY_KEY)) {
      kept.keySet().forEach(this::end);
    } else {
      end(change);
    }
  }

  private void end(String name) {
    kept.computeIfPresent(
        name,
        (same, it) -> {
          if (Clock.SYSTEM.nanos() < it.echoDueNanos()) {
            return it;
          }
          it.store().remove(it.key());
          return null;
        });
  }
}
