package io.tailblame.internal.refresh;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.data.Key;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers some of the keys whose last fetch took far longer than their backend's others, since a
 * costly query is likely to be costly again. A newer key may take an older one's place. Lock-free.
 */
final class SlowKeys {
  private static final int SLOTS = 1024;
  private static final long TAG = -1L << Integer.SIZE;

  /** Each holds the top half of a key's hash, and then its microseconds. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOTS);

  void remember(Key key, long tookNanos) {
    slots.set(slot(key), (key.hash() & TAG) | Math.min(~TAG, NANOSECONDS.toMicros(tookNanos)));
  }

  /** Returns how long the key's last fetch took, or 0 if it is not remembered. */
  long tookNanos(Key key) {
    long held = slots.get(slot(key));
    return ((held ^ key.hash()) & TAG) == 0 ? MICROSECONDS.toNanos(held & ~TAG) : 0;
  }

  private static int slot(Key key) {
    return (int) key.hash() & (SLOTS - 1);
  }
}
