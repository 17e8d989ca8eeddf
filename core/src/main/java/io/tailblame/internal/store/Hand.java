package io.tailblame.internal.store;

import io.tailblame.data.Key;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Goes round one partition's index, finding the home entries that are plain. All partitions' hands
 * keep to the {@linkplain Upkeep#laps same pace}. The partition's lock guards it.
 */
final class Hand {
  /** Bounds how long a search holds the lock. */
  private static final int MAX_STEPS = 1 << 14;

  private final Index index;
  private final Slabs slabs;
  private long position;
  private double lapsSeen;
  private double owedSteps;

  Hand(Index index, Slabs slabs) {
    this.index = index;
    this.slabs = slabs;
  }

  /** See {@link Partition#nextPlain}. */
  @Nullable Key nextPlain(double laps, IntPredicate sizes) {
    long end = Index.start(index.buckets());
    double slots = (double) end / Long.BYTES;
    owedSteps = Math.min(slots, owedSteps + (laps - lapsSeen) * slots);
    lapsSeen = laps;
    for (int step = 0; step < MAX_STEPS && owedSteps >= 1; step++) {
      owedSteps--;
      position = position + Long.BYTES < end ? position + Long.BYTES : 0;
      long slot = index.get(position);
      if (Slot.isLive(slot)
          && Slot.tier(slot) == ArenaPartition.number(Tier.HOME)
          && sizes.test(SizeClass.bytes(Slot.sizeClass(slot)))) {
        Slab slab = slabs.of(slot);
        int ordinal = Slot.ordinal(slot);
        if (slab.isPlain(ordinal) && sizes.test(slab.valueBytes(ordinal))) {
          return slab.key(ordinal);
        }
      }
    }
    return null;
  }
}
