package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * The read path of one partition. Any thread may call it, and it takes no lock: it copies, checks
 * with the {@link Index} that nothing moved meanwhile, and otherwise tries again.
 *
 * <p>Each slot is loaded once, and everything is decided from that one word. A second look at its
 * position could find a key with another tag, whose changes the version being watched would miss.
 */
final class Reader {
  private static final long MOVED = -2;

  private final Index index;
  private final Slabs slabs;
  private final Memory memory;

  Reader(Index index, Slabs slabs) {
    this.index = index;
    this.slabs = slabs;
    this.memory = index.memory;
  }

  long read(Key key, ValueSink sink, boolean isUse) {
    long hash = key.hash();
    while (true) {
      int version = index.version(hash);
      long stamp = tryRead(key, sink, isUse);
      VarHandle.acquireFence();
      if (stamp != MOVED && index.version(hash) == version) {
        return stamp;
      }
    }
  }

  private long tryRead(Key key, ValueSink sink, boolean isUse) {
    long hash = key.hash();
    long layout = index.layout();
    if (index.buckets() == 0) {
      return Partition.ABSENT;
    }
    for (int choice = 0; choice < 2; choice++) {
      long bucket = index.address(choice == 0 ? index.firstBucket(hash) : index.secondBucket(hash));
      ByteBuffer chunk = memory.chunk(bucket);
      for (int hits = Index.withTag(chunk, memory.offset(bucket), hash);
          hits != 0;
          hits &= hits - 1) {
        long address = Index.lowest(bucket, hits);
        long slot = memory.word(address);
        if (index.layout() != layout || Slot.tag(slot) != Slot.tag(hash)) {
          return MOVED;
        }
        Slab slab = slabs.find(slot);
        if (slab != null && slab.hasKey(Slot.ordinal(slot), key)) {
          long stamp = slab.read(Slot.ordinal(slot), key.length(), sink);
          if (isUse) {
            countUse(layout, address, slot);
          }
          return stamp;
        }
        if (isUse && Slot.isGhostOf(slot, hash)) {
          // Two keys can look alike as ghosts, so this one may yet be live in a later slot.
          countUse(layout, address, slot);
        }
      }
    }
    VarHandle.acquireFence();
    return index.layout() == layout ? Partition.ABSENT : MOVED;
  }

  /** A race loses the use, which does no harm. */
  private void countUse(long layout, long address, long slot) {
    int history = Slot.history(slot);
    if (History.canCountUse(history)) {
      index.tryReplace(layout, address, slot, Slot.withHistory(slot, History.used(history)));
    }
  }
}
