package io.tailblame.spring.cache;

import io.tailblame.time.Clock;

/**
 * What this instance knows of its own puts in one cache that has a source. Thread-safe.
 *
 * <p>A put evicts its key on every other instance, and is an ordinary entry on this one. So this
 * instance passes over its own rows, and keeps a put only if no other thread has evicted its key.
 */
final class Puts {
  private static final int SLOTS = 1024;
  private static final long NEVER = Long.MIN_VALUE;

  /**
   * The last drop of some keys, the last that another thread made, and the last before its call.
   */
  private record Drop(long thread, long nanos, long othersNanos, long earlierNanos) {}

  /** Signs this instance's rows. See {@link SignedRow}. */
  final String signer = SignedRow.newSigner();

  /**
   * By the hash of a key's group. The last is for the whole cache. Guarded by this object's lock.
   */
  private final Drop[] drops = new Drop[SLOTS + 1];

  private volatile long doubtedUntilNanos = NEVER;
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
    drops[slot] =
        new Drop(
            thread,
            Clock.SYSTEM.nanos(),
            othersNanos(slot),
            lastBefore(slot, CallScope.innermostBeganNanos()));
  }

  /** Returns whether any thread may have dropped a key between an instant and a call's start. */
  synchronized boolean wasDroppedBetween(CacheKey key, long nanos, long callNanos) {
    return Math.max(lastBefore(slotOf(key.change()), callNanos), lastBefore(SLOTS, callNanos))
        >= nanos;
  }

  private long lastBefore(int slot, long callNanos) {
    Drop last = drops[slot];
    if (last == null) {
      return NEVER;
    }
    return last.nanos() <= callNanos ? last.nanos() : last.earlierNanos();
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

  /** Says that a row which is already sent may commit at any time, unknown to this instance. */
  void doubtOwnRows() {
    doubtedUntilNanos = Clock.SYSTEM.nanos();
  }

  /** Returns whether this instance sent a row, and has already dropped its key after the write. */
  boolean hasActedOn(SignedRow row) {
    return row.signer().equals(signer) && row.sentNanos() > doubtedUntilNanos;
  }
}
