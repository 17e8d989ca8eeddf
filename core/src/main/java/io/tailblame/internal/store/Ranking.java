package io.tailblame.internal.store;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;

/**
 * Says what one partition's keys are worth: their expected rate of use, per byte. All that it needs
 * is in their slots, so it ranks eight keys for each cache line that it reads. The partition's lock
 * guards it.
 */
final class Ranking {
  private static final int SAMPLE_ENTRIES_EACH = 16;
  private static final int SAMPLE_BUCKETS_AN_ENTRY = 2;
  private static final int RARE_TIER_SAMPLE_ENTRIES = 8;
  private static final int MAX_OWED_ROUNDS = 4;
  private static final int SWEEP_RUN_BUCKETS = 64;
  private static final int MIN_LESSON_BUCKETS = 256;
  private static final int MAX_LESSON_BUCKETS = 2048;
  private static final long DICE_MULTIPLIER = 0xD1342543DE82EF95L;
  private static final int INFINITY_BITS = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
  private static final float REMEMBERED_ROUNDS = 4;
  private static final float MIN_REMEMBERED_BUCKETS = 16384;

  /**
   * By tier and slab: one over what an entry takes, with its part of the index. It is infinite for
   * ghosts and the other tier's entries, so that a search for victims needs no branch to skip them.
   */
  private static final float[][] PER_BYTE = new float[2][Slot.SLABS];

  /**
   * A saturated key's copy is ranked as if it were no larger than this. Its uses are undercounted,
   * and each would cost its home the time to send all its bytes.
   */
  private static final int HOT_COPY_BYTES = 4096;

  /** By tier and kind: the least that an entry is worth, however large. */
  private static final float[][] LEAST_WORTH = new float[2][History.KINDS];

  static {
    for (int kind = 0; kind < History.KINDS; kind++) {
      LEAST_WORTH[ArenaPartition.number(Tier.COPY)][kind] =
          History.isSaturated(kind) ? (float) History.MAX_RECENT_USES / HOT_COPY_BYTES : 0;
    }
    for (int tier = 0; tier < 2; tier++) {
      Arrays.fill(PER_BYTE[tier], Float.POSITIVE_INFINITY);
      for (int sizeClass = 1; sizeClass < SizeClass.COUNT; sizeClass++) {
        PER_BYTE[tier][Slot.slab(tier, sizeClass)] = perByte(sizeClass);
      }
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
    return Math.max(
        demands[tier].rate(history) * perByte(sizeClass), LEAST_WORTH[tier][History.kind(history)]);
  }

  static float perByte(int sizeClass) {
    return 1f / (SizeClass.bytes(sizeClass) + 2 * Long.BYTES);
  }

  float worth(long slot) {
    return worth(Slot.tier(slot), Slot.sizeClass(slot), Slot.history(slot));
  }

  /** Returns the rate of use of each kind of key, times a factor. */
  float[] ratesTimes(int tier, float factor) {
    float[] rates = new float[History.KINDS];
    for (int kind = 0; kind < rates.length; kind++) {
      rates[kind] = factor * demands[tier].rateOfKind(kind);
    }
    return rates;
  }

  /** Returns what it has learned. */
  ByteBuffer save() {
    ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + demands.length * Demand.SAVED_BYTES);
    FloatBuffer floats = out.putInt(sweepBucket).asFloatBuffer();
    Arrays.stream(demands).forEach(demand -> demand.save(floats));
    return out.clear();
  }

  /** Goes on from that, or from no bytes. */
  void load(ByteBuffer in) {
    if (in.hasRemaining()) {
      sweepBucket = in.getInt();
      FloatBuffer floats = in.asFloatBuffer();
      Arrays.stream(demands).forEach(demand -> demand.load(floats));
    }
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
    int buckets = index.buckets();
    // A large index is swept in runs, which the processor fetches ahead.
    if (owedBuckets < Math.min(SWEEP_RUN_BUCKETS, buckets / SWEEP_RUN_BUCKETS)) {
      return;
    }
    int lessonBuckets = Math.max(MIN_LESSON_BUCKETS, Math.min(MAX_LESSON_BUCKETS, buckets / 16));
    for (; owedBuckets >= 1 && buckets > 0; owedBuckets--) {
      sweepBucket = sweepBucket + 1 < buckets ? sweepBucket + 1 : 0;
      sweep(index.address(Index.start(sweepBucket)));
      if (++sweptSinceLesson >= lessonBuckets) {
        learn();
      }
    }
  }

  private void sweep(long bucket) {
    ByteBuffer chunk = index.memory.chunk(bucket);
    int start = index.memory.offset(bucket);
    long dice = random.nextLong() | 1;
    for (int offset = start; offset < start + Index.BUCKET_BYTES; offset += Long.BYTES) {
      long slot = chunk.getLong(offset);
      int history = Slot.history(slot);
      demands[Slot.tier(slot)].observe(history);
      dice *= DICE_MULTIPLIER;
      int occupied = -history >> 31;
      int swept = History.swept(history, (int) (dice >>> 32)) & occupied;
      // Only the history differs, so a reader is safe with any mixture of the old and new word.
      chunk.putLong(offset, Slot.withHistory(slot, swept));
    }
  }

  private void learn() {
    float remembered = Math.max(MIN_REMEMBERED_BUCKETS, REMEMBERED_ROUNDS * index.buckets());
    for (Demand demand : demands) {
      demand.learn(1 - sweptSinceLesson / remembered);
    }
    sweptSinceLesson = 0;
  }

  /**
   * Picks up to {@code wanted} victims from a sample of a tier's entries. The least n of 16(n + 1)
   * are on average as poor as the least one of 32.
   */
  void pickVictims(int tier, int wanted, Victims victims) {
    victims.restart(wanted);
    if (slabs.entries(tier) == 0) {
      return;
    }
    Demand demand = demands[tier];
    float[] perByte = PER_BYTE[tier];
    float[] leastWorth = LEAST_WORTH[tier];
    int entries = SAMPLE_ENTRIES_EACH * (wanted + 1);
    int seen = 0;
    int buckets = index.buckets();
    for (int n = Math.min(buckets, SAMPLE_BUCKETS_AN_ENTRY * entries);
        n > 0 && seen < entries;
        n--) {
      sampleBucket = sampleBucket + 1 < buckets ? sampleBucket + 1 : 0;
      long address = index.address(Index.start(sampleBucket));
      ByteBuffer chunk = index.memory.chunk(address);
      int offset = index.memory.offset(address);
      // Positive floats order as their bits do, and the lowest bits can say which slot it was.
      int best = INFINITY_BITS;
      for (int i = 0; i < Index.BUCKET_SLOTS; i++) {
        long slot = chunk.getLong(offset + i * Long.BYTES);
        int kind = History.kind(Slot.history(slot));
        int bits =
            Math.max(
                Float.floatToRawIntBits(demand.rateOfKind(kind) * perByte[Slot.slab(slot)]),
                Float.floatToRawIntBits(leastWorth[kind]));
        seen += (bits - INFINITY_BITS) >>> 31;
        best = Math.min(best, (bits & -Index.BUCKET_SLOTS) | i);
      }
      victims.offer(
          Index.start(sampleBucket) + (long) (best % Index.BUCKET_SLOTS) * Long.BYTES,
          Float.intBitsToFloat(best));
    }
    for (; seen < Math.min((long) RARE_TIER_SAMPLE_ENTRIES * wanted, slabs.entries(tier)); seen++) {
      long position = slabs.randomPosition(tier, random, index);
      victims.offer(position, worth(index.get(position)));
    }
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
      long slot = index.memory.peek(address + i);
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
