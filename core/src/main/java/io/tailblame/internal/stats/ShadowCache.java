package io.tailblame.internal.stats;

import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Usage;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A scale model of this server's cache with no allocator: one store that all backends share. It
 * tells what each backend would miss there, whatever policy the real store runs.
 *
 * <p>It is the real store's code with 1/2<sup>n</sup> of the capacity, and sees every use of
 * 1/2<sup>n</sup> of the keys, so it misses as often as a full-sized store would. It keeps only the
 * sizes of values. Each server samples different keys, so a fleet's errors cancel.
 *
 * <p>Its error depends on how many entries it holds, so <i>n</i> follows from the number of entries
 * that the real store has room for.
 */
final class ShadowCache {
  /** A model with fewer entries does not behave as the real store does. */
  private static final int LEAST_ENTRIES = 4096;

  /** A smaller model could not hold the largest value. */
  private static final long LEAST_CAPACITY_BYTES = 4 << 20;

  /** A thinner sample would see too few of a quiet backend's misses. */
  private static final int MAX_SHIFT = 8;

  private final Store store;

  /** One key in 2^shift is sampled. */
  private final int shift;

  private ShadowCache(long realCapacityBytes, int shift) {
    this.shift = shift;
    store =
        ArenaStore.sizesOnly(Math.max(ArenaStore.MIN_CAPACITY_BYTES, realCapacityBytes >> shift));
  }

  /**
   * Returns a model of a store with this usage. That is the current model unless its scale is four
   * times too large or small, since a new model starts empty.
   */
  static ShadowCache suiting(
      long realCapacityBytes, Collection<Usage> usage, @Nullable ShadowCache current) {
    long entries = usage.stream().mapToLong(Usage::entries).sum();
    long liveBytes = usage.stream().mapToLong(Usage::liveBytes).sum();
    long meanEntryBytes = KeySample.OVERHEAD_BYTES + liveBytes / Math.max(1, entries);
    long leastBytes = Math.max(LEAST_CAPACITY_BYTES, LEAST_ENTRIES * meanEntryBytes);
    long scale = Math.max(1, realCapacityBytes / leastBytes);
    int shift = Math.min(MAX_SHIFT, Long.numberOfTrailingZeros(Long.highestOneBit(scale)));
    return current != null && Math.abs(shift - current.shift) < 2
        ? current
        : new ShadowCache(realCapacityBytes, shift);
  }

  ShadowPartition open(BackendRecorder backend, long salt) {
    return new ShadowPartition(store.open(backend.name), backend, salt, shift);
  }
}
