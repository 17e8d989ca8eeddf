package io.tailblame.internal.store;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the processor's cache what a page's reads will need. Any thread may call it.
 *
 * <p>A hit is a chain of loads, each of which may wait on memory. Java cannot ask for a prefetch,
 * and a processor overlaps only loads that are a few hundred instructions apart at most. So each
 * link of the chain gets a short loop of its own over all the keys. It may follow a stale slot,
 * which only wastes a load.
 */
final class Warmer {
  private static final int LINE_BYTES = 64;

  /** Of a longer entry only the start is loaded, since its copy will fetch ahead by itself. */
  private static final int SHORT_ENTRY_BYTES = 384;

  /** The header and a typical key. */
  private static final int START_BYTES = 32;

  private static final int LENGTH_SHIFT = 48;
  private static final long ADDRESS_MASK = (1L << LENGTH_SHIFT) - 1;

  /** Written about once in 2^64 calls, which is enough to keep the loads from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private static volatile long loaded;

  private Warmer() {}

  static void warm(Memory memory, Partition[] partitions, Key[] keys, int count) {
    long[] buckets = new long[count];
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Index index = ((ArenaPartition) partitions[i]).index;
      buckets[i] = index.address(index.firstBucket(keys[i].hash()));
      sum += index.version(keys[i].hash());
    }
    for (long bucket : buckets) {
      sum += memory.peek(bucket);
    }
    long[] slots = new long[count];
    for (int i = 0; i < count; i++) {
      slots[i] = slotWithTag(memory, buckets[i], keys[i].hash());
    }
    // A key that is not in its first bucket will need its second.
    for (int i = 0; i < count; i++) {
      if (slots[i] == Slot.EMPTY) {
        Index index = ((ArenaPartition) partitions[i]).index;
        buckets[i] = index.address(index.secondBucket(keys[i].hash()));
        sum += memory.peek(buckets[i]);
      }
    }
    @Nullable Slab[] slabs = new Slab[count];
    for (int i = 0; i < count; i++) {
      if (slots[i] == Slot.EMPTY) {
        slots[i] = slotWithTag(memory, buckets[i], keys[i].hash());
      }
      slabs[i] = ((ArenaPartition) partitions[i]).slabs.find(slots[i]);
    }
    keep(sum + loadEntries(memory, slabs, slots, SHORT_ENTRY_BYTES));
  }

  /** Loads the first bucket of each hash. */
  static void warmBuckets(Index index, long[] hashes) {
    long[] buckets = new long[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      buckets[i] = index.address(index.firstBucket(hashes[i]));
    }
    long sum = 0;
    for (long bucket : buckets) {
      sum += index.memory.peek(bucket);
    }
    keep(sum);
  }

  private static long slotWithTag(Memory memory, long bucket, long hash) {
    int hits = Index.withTag(memory.chunk(bucket), memory.offset(bucket), hash);
    return hits == 0 ? Slot.EMPTY : memory.peek(Index.lowest(bucket, hits));
  }

  /** Loads the keys of the entries that these slots name. It overwrites the array. */
  static void warmKeys(Memory memory, Slabs partition, long[] slots) {
    @Nullable Slab[] slabs = new Slab[slots.length];
    for (int i = 0; i < slots.length; i++) {
      slabs[i] = partition.find(slots[i]);
    }
    keep(loadEntries(memory, slabs, slots, 0));
  }

  /**
   * Loads entries of up to {@code wholeBytes}, and the start of others. It overwrites the slots.
   */
  private static long loadEntries(
      Memory memory, @Nullable Slab[] slabs, long[] slots, int wholeBytes) {
    long sum = 0;
    for (Slab slab : slabs) {
      sum += slab == null ? 0 : slab.tableLength();
    }
    for (int i = 0; i < slabs.length; i++) {
      Slab slab = slabs[i];
      if (slab == null) {
        slots[i] = 0;
      } else {
        long start = slab.start(Slot.ordinal(slots[i]));
        int bytes = slab.strideBytes <= wholeBytes ? slab.strideBytes : START_BYTES;
        slots[i] = (slab.run(start, bytes) - 1L) << LENGTH_SHIFT | slab.address(start);
      }
    }
    for (long entry : slots) {
      ByteBuffer chunk = memory.chunk(entry & ADDRESS_MASK);
      int first = memory.offset(entry);
      int length = (int) (entry >>> LENGTH_SHIFT);
      // A loop that stopped at the entry's end would be mispredicted, which ends the overlap.
      for (int offset = 0; offset <= SHORT_ENTRY_BYTES; offset += LINE_BYTES) {
        sum += chunk.get(first + Math.min(offset, length));
      }
    }
    return sum;
  }

  private static void keep(long sum) {
    if (sum == Long.MIN_VALUE) {
      loaded = sum;
    }
  }
}
