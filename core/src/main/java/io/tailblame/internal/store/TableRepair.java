package io.tailblame.internal.store;

import io.tailblame.data.Key;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Brings the index and slabs that a killed process left back into step. An entry is <em>sound</em>
 * if it matches its checksum and the index names it. Every other entry goes, and so does every slot
 * that is not the one by which a sound entry is found.
 *
 * <p>It only makes changes that a running table makes, so it may be killed too. All cores share the
 * work, and the caller holds the partition's lock.
 */
final class TableRepair {
  private static final int BUCKETS_A_RUN = 1 << 14;

  /** So many entries are looked for at a time, so that their waits for memory overlap. */
  private static final int ENTRIES_A_STEP = 64;

  private final Index index;
  private final Slabs slabs;

  /** As slots with no tag or history. */
  private final Set<Long> unsound = ConcurrentHashMap.newKeySet();

  private final LongAdder liveSlots = new LongAdder();

  TableRepair(Index index, Slabs slabs) {
    this.index = index;
    this.slabs = slabs;
  }

  /** Returns false, with the repair undone, if more entries than this are unsound. */
  boolean run(Claims claims, int mostUnsound) {
    if (!slabs.adopt(claims, countEntries())) {
      return false;
    }
    long soundBytes = findUnsound(mostUnsound);
    if (unsound.size() > mostUnsound) {
      return false;
    }
    if (liveSlots.sum() != slabs.entries() - unsound.size()) {
      clearStraySlots();
    }
    // From the last, so that only a sound entry ever moves into a gap.
    unsound.stream().sorted(Comparator.reverseOrder()).forEach(slot -> slabs.free(slot, index));
    slabs.setLiveBytes(soundBytes);
    return true;
  }

  /** Returns how far the index reaches into each slab. */
  private AtomicIntegerArray countEntries() {
    AtomicIntegerArray counts = new AtomicIntegerArray(Slot.SLABS);
    runs()
        .forEach(
            run -> {
              int[] found = new int[Slot.SLABS];
              liveSlots.add(
                  forEachLivePosition(
                      run,
                      position -> {
                        long slot = index.get(position);
                        int slab = Slot.slab(slot);
                        found[slab] = Math.max(found[slab], Slot.ordinal(slot) + 1);
                      }));
              for (int slab = 0; slab < found.length; slab++) {
                counts.accumulateAndGet(slab, found[slab], Math::max);
              }
            });
    return counts;
  }

  /** Returns the size of the sound entries' keys and values. It gives up past so many others. */
  private long findUnsound(int most) {
    LongAdder soundBytes = new LongAdder();
    slabs.forEachRun(
        (id, slab, from, to) -> {
          Slab.Checker checker = slab.new Checker();
          for (int first = from; first < to && unsound.size() <= most; first += ENTRIES_A_STEP) {
            soundBytes.add(check(id, slab, checker, first, Math.min(ENTRIES_A_STEP, to - first)));
          }
        });
    return soundBytes.sum();
  }

  private long check(int id, Slab slab, Slab.Checker checker, int first, int count) {
    long[] hashes = new long[count];
    boolean[] whole = new boolean[count];
    for (int i = 0; i < count; i++) {
      whole[i] = checker.isWhole(first + i);
      hashes[i] = whole[i] ? checker.keyHash() : 0;
    }
    Warmer.warmBuckets(index, hashes);
    long soundBytes = 0;
    for (int i = 0; i < count; i++) {
      if (whole[i] && index.locate(hashes[i], id, first + i) != Index.NONE) {
        soundBytes += slab.liveBytes(first + i);
      } else {
        unsound.add(Slot.of(0, id, first + i, 0));
      }
    }
    return soundBytes;
  }

  /** A slot that was on its way to another bucket is in both. */
  private void clearStraySlots() {
    runs()
        .forEach(
            run -> {
              byte[] scratch = new byte[Key.MAX_BYTES];
              forEachLivePosition(
                  run,
                  position -> {
                    if (!findsSoundEntry(position, scratch)) {
                      index.set(position, Slot.EMPTY);
                    }
                  });
            });
  }

  private boolean findsSoundEntry(long position, byte[] scratch) {
    long slot = index.get(position);
    int id = Slot.slab(slot);
    int ordinal = Slot.ordinal(slot);
    Slab slab = slabs.find(slot);
    return slab != null
        && ordinal < slab.count()
        && !unsound.contains(Slot.of(0, id, ordinal, 0))
        && index.locate(slab.keyHash(ordinal, scratch), id, ordinal) == position;
  }

  private IntStream runs() {
    return IntStream.range(0, (index.buckets() + BUCKETS_A_RUN - 1) / BUCKETS_A_RUN).parallel();
  }

  /** Returns how many there were. */
  private int forEachLivePosition(int run, LongConsumer action) {
    long end = Index.start(Math.min(index.buckets(), (run + 1) * BUCKETS_A_RUN));
    int live = 0;
    for (long position = Index.start(run * BUCKETS_A_RUN); position < end; position += Long.BYTES) {
      if (Slot.isLive(index.get(position))) {
        action.accept(position);
        live++;
      }
    }
    return live;
  }
}
