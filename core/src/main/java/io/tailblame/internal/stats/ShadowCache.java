package io.tailblame.internal.stats;

import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;

/**
 * A scale model of this server's cache with no allocator: one store that all backends share. It
 * tells what each backend would miss there, whatever policy the real store runs.
 *
 * <p>It is the real store's code with 1/2<sup>n</sup> of the capacity, and sees every use of
 * 1/2<sup>n</sup> of the keys, so it misses as often as a full-sized store would. It keeps only the
 * sizes of values. Each server samples different keys, so a fleet's errors cancel.
 */
final class ShadowCache {
  /** A smaller model holds too few entries to behave as the real store does. */
  private static final long LEAST_CAPACITY_BYTES = 4 << 20;

  private static final int MAX_SHIFT = 8;

  private final Store store;

  /** One key in 2^shift is sampled. */
  private final int shift;

  ShadowCache(long realCapacityBytes) {
    long scale = Math.max(1, realCapacityBytes / LEAST_CAPACITY_BYTES);
    shift = Math.min(MAX_SHIFT, Long.numberOfTrailingZeros(Long.highestOneBit(scale)));
    store =
        ArenaStore.sizesOnly(Math.max(ArenaStore.MIN_CAPACITY_BYTES, realCapacityBytes >> shift));
  }

  ShadowPartition open(BackendRecorder backend, long salt) {
    return new ShadowPartition(store.open(backend.name), backend, salt, shift);
  }
}
