package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;

/**
 * Numbers the drops that reach one backend's entries, so that a peer's value can be checked at one
 * moment and stored at a later one, on any thread.
 *
 * <p>A peer may not have heard a drop, so its value is checked against the log of drops, under the
 * pool's lock. The value then carries this {@link #count}, as {@link Evidenced#checkedDrops}. No
 * drop can miss it:
 *
 * <ul>
 *   <li>A peer's drop is numbered here, applied and logged within one hold of the pool's lock. So
 *       the check has seen every drop up to that count.
 *   <li>A later drop is numbered under the notices' lock, before it looks at any entry. The value
 *       is stored under that lock too. If the value is stored first, the drop finds it, as it would
 *       any entry.
 *   <li>If the drop is numbered first, {@link #mayName} says so, and the value is not stored. That
 *       needs no guess at when the drop was made.
 * </ul>
 *
 * <p>Guarded by the notices' lock, but for {@link #count}.
 */
final class AppliedDrops {
  /** Far more than reach a backend while a value waits to be stored. */
  private static final int REMEMBERED = 64;

  private final long[] hashes = new long[REMEMBERED];
  private volatile long count;

  long count() {
    return count;
  }

  /** Takes a plain key or a {@linkplain Wildcards wildcard}. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the lock.
  void add(Key dropped) {
    hashes[(int) (count % REMEMBERED)] = WildcardHashes.ofChange(dropped);
    count++;
  }

  /** Returns false only if no drop after the first so many names the key. */
  boolean mayName(Key key, long after) {
    return after < count
        && (count - after > REMEMBERED
            || has(key.hash(), after)
            || WildcardHashes.latestFor(key, hash -> has(hash, after) ? 1 : 0) > 0);
  }

  private boolean has(long hash, long after) {
    for (long number = after; number < count; number++) {
      if (hashes[(int) (number % REMEMBERED)] == hash) {
        return true;
      }
    }
    return false;
  }
}
