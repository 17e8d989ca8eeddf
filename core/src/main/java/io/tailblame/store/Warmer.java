package io.tailblame.store;

import io.tailblame.data.Key;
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

  /** Past this, the processor sees that a copy is sequential and fetches ahead by itself. */
  private static final int MAX_ENTRY_BYTES = 512;

  private static final int LENGTH_SHIFT = 48;
  private static final long ADDRESS_MASK = (1L << LENGTH_SHIFT) - 1;

  /** Written about once in 2^64 calls, which is enough to keep the loads from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private static volatile long loaded;

  private Warmer() {}

  static void warm(Memory memory, Partition[] partitions, Key[] keys, int count) {
    long[] places = new long[count];
    @Nullable Slab[] slabs = new Slab[count];
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Index index = ((ArenaPartition) partitions[i]).index;
      places[i] = index.address(index.firstBucket(keys[i].hash()));
      sum += index.version(keys[i].hash());
    }
    sum += load(memory, places);

    // A key that is not in its first bucket will need its second.
    for (int i = 0; i < count; i++) {
      long hash = keys[i].hash();
      if (withTag(memory, places[i], hash) == 0) {
        Index index = ((ArenaPartition) partitions[i]).index;
        places[i] = index.address(index.secondBucket(hash));
      }
    }
    sum += load(memory, places);

    for (int i = 0; i < count; i++) {
      int hits = withTag(memory, places[i], keys[i].hash());
      places[i] = hits == 0 ? Slot.EMPTY : memory.word(Index.lowest(places[i], hits));
    }
    for (int i = 0; i < count; i++) {
      slabs[i] = ((ArenaPartition) partitions[i]).slabs.find(places[i]);
    }
    sum += loadEntries(memory, slabs, places, MAX_ENTRY_BYTES);
    keep(sum);
  }

  private static int withTag(Memory memory, long bucket, long hash) {
    return Index.withTag(memory.chunk(bucket), memory.offset(bucket), hash);
  }

  /** Loads the keys of the entries that these slots name. It overwrites the array. */
  static void warmKeys(Memory memory, Slabs partition, long[] slots) {
    @Nullable Slab[] slabs = new Slab[slots.length];
    for (int i = 0; i < slots.length; i++) {
      slabs[i] = partition.find(slots[i]);
    }
    keep(loadEntries(memory, slabs, slots, LINE_BYTES / 2));
  }

  /** Turns each slot into the address of its entry, below a length, and loads that much. */
  private static long loadEntries(
      Memory memory, @Nullable Slab[] slabs, long[] slots, int maxBytes) {
    long sum = 0;
    for (Slab slab : slabs) {
      sum += slab == null ? 0 : slab.tableLength();
    }
    int longest = 0;
    for (int i = 0; i < slabs.length; i++) {
      Slab slab = slabs[i];
      if (slab == null) {
        slots[i] = 0;
      } else {
        long start = slab.start(Slot.ordinal(slots[i]));
        int lastWord = slab.run(start, Math.min(slab.strideBytes, maxBytes)) - Long.BYTES;
        longest = Math.max(longest, lastWord);
        slots[i] = (long) lastWord << LENGTH_SHIFT | slab.address(start);
      }
    }
    for (int offset = 0; offset < longest + LINE_BYTES; offset += LINE_BYTES) {
      for (long entry : slots) {
        sum +=
            memory.peek((entry & ADDRESS_MASK) + Math.min(offset, (int) (entry >>> LENGTH_SHIFT)));
      }
    }
    return sum;
  }

  private static long load(Memory memory, long[] addresses) {
    long sum = 0;
    for (long address : addresses) {
      sum += memory.peek(address);
    }
    return sum;
  }

  private static void keep(long sum) {
    if (sum == Long.MIN_VALUE) {
      loaded = sum;
    }
  }
}
