package io.tailblame.store;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;

/**
 * Says what one partition's keys are worth: their expected rate of use, per byte. All that it needs
 * is in their slots, so it ranks eight keys for each cache line that it reads. The partition's lock
 * guards it.
 */
final class Ranking {
  private static final int SAMPLE_ENTRIES = 32;
  private static final int MAX_SAMPLE_BUCKETS = 64;
  private static final int RARE_TIER_SAMPLE_ENTRIES = 8;
  private static final int MAX_OWED_ROUNDS = 4;
  private static final int BUCKETS_BETWEEN_LESSONS = 256;
  private static final float REMEMBERED_ROUNDS = 4;
  private static final float MIN_REMEMBERED_BUCKETS = 16384;

  /** By size class: one over what an entry takes, with its part of the index. */
  private static final float[] PER_BYTE = new float[SizeClass.COUNT];

  static {
    for (int sizeClass = 0; sizeClass < SizeClass.COUNT; sizeClass++) {
      PER_BYTE[sizeClass] = 1f / (SizeClass.bytes(sizeClass) + 2 * Long.BYTES);
    }
  }

  private final Demand[] demands = {new Demand(), new Demand()};
  private final SplittableRandom random = new SplittableRandom(0);
  private final Index index;
  private final Slabs slabs;
  private final DoubleSupplier rounds;

  private int sweepBucket;
  private int sampleBucket;
  private int sweptSinceLesson;
  private double sweptUntilRound;
  private double owedBuckets;

  Ranking(Index index, Slabs slabs, DoubleSupplier rounds) {
    this.index = index;
    this.slabs = slabs;
    this.rounds = rounds;
    this.sweptUntilRound = rounds.getAsDouble();
  }

  float worth(int tier, int sizeClass, int history) {
    return demands[tier].rate(history) * PER_BYTE[sizeClass];
  }

  float worth(long slot) {
    return worth(Slot.tier(slot), Slot.sizeClass(slot), Slot.history(slot));
  }

  /** Takes note that a slot which is not live is about to be overwritten. */
  void forget(long slot) {
    if (slot != Slot.EMPTY) {
      demands[Slot.tier(slot)].observeLast(Slot.history(slot));
    }
  }

  /** Ages the keys of the buckets that are due, and learns from what became of them. */
  void sweep() {
    double round = rounds.getAsDouble();
    owedBuckets += Math.min(round - sweptUntilRound, MAX_OWED_ROUNDS) * index.buckets();
    sweptUntilRound = round;
    for (; owedBuckets >= 1 && index.buckets() > 0; owedBuckets--) {
      sweepBucket = sweepBucket + 1 < index.buckets() ? sweepBucket + 1 : 0;
      long address = index.address(Index.start(sweepBucket));
      for (long end = address + Index.BUCKET_BYTES; address < end; address += Long.BYTES) {
        long slot = index.memory.word(address);
        if (slot != Slot.EMPTY) {
          int history = Slot.history(slot);
          demands[Slot.tier(slot)].observe(history);
          int swept = History.swept(history, random.nextInt());
          index.memory.setWord(address, Slot.withHistory(slot, swept));
        }
      }
      if (++sweptSinceLesson == BUCKETS_BETWEEN_LESSONS) {
        learn();
      }
    }
  }

  private void learn() {
    float remembered = Math.max(MIN_REMEMBERED_BUCKETS, REMEMBERED_ROUNDS * index.buckets());
    for (Demand demand : demands) {
      demand.learn(1 - sweptSinceLesson / remembered);
    }
    sweptSinceLesson = 0;
  }

  /** Returns the position of the least worthy of a sample of a tier's entries, if it has any. */
  long pickVictim(int tier) {
    if (slabs.entries(tier) == 0) {
      return Index.NONE;
    }
    Demand demand = demands[tier];
    long victim = Index.NONE;
    float least = Float.POSITIVE_INFINITY;
    int seen = 0;
    int buckets = index.buckets();
    for (int n = Math.min(buckets, MAX_SAMPLE_BUCKETS); n > 0 && seen < SAMPLE_ENTRIES; n--) {
      sampleBucket = sampleBucket + 1 < buckets ? sampleBucket + 1 : 0;
      long address = index.address(Index.start(sampleBucket));
      ByteBuffer chunk = index.memory.chunk(address);
      int offset = index.memory.offset(address);
      for (int i = 0; i < Index.BUCKET_BYTES; i += Long.BYTES) {
        long slot = chunk.getLong(offset + i);
        if (Slot.isLive(slot) && Slot.tier(slot) == tier) {
          seen++;
          float worth = demand.rate(Slot.history(slot)) * PER_BYTE[Slot.sizeClass(slot)];
          if (worth < least) {
            least = worth;
            victim = Index.start(sampleBucket) + i;
          }
        }
      }
    }
    for (; seen < Math.min(RARE_TIER_SAMPLE_ENTRIES, slabs.entries(tier)); seen++) {
      long position = slabs.randomPosition(tier, random, index);
      float worth = worth(index.get(position));
      if (worth < least) {
        least = worth;
        victim = position;
      }
    }
    return victim;
  }

  /** Returns the position of the bucket's least worthy live slot, or {@link Index#NONE}. */
  long leastLive(long bucket) {
    return least(bucket, true);
  }

  /** Returns the position of an empty slot or else of the least worthy ghost, if there is one. */
  long vacancy(long bucket) {
    return least(bucket, false);
  }

  private long least(long bucket, boolean live) {
    long address = index.address(bucket);
    long found = Index.NONE;
    float least = Float.POSITIVE_INFINITY;
    for (int i = 0; i < Index.BUCKET_BYTES; i += Long.BYTES) {
      long slot = index.memory.word(address + i);
      if (Slot.isLive(slot) == live) {
        if (slot == Slot.EMPTY) {
          return bucket + i;
        }
        float worth = worth(slot);
        if (worth < least) {
          least = worth;
          found = bucket + i;
        }
      }
    }
    return found;
  }
}
