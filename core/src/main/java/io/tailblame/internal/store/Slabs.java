package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * All the slabs of one partition, and what they are charged. The partition's lock guards it, but
 * for {@link #find}.
 */
final class Slabs {
  private static final int ENTRIES_A_RUN = 1 << 14;
  private static final int BYTES_A_RUN = 16 << 20;

  private final @Nullable Slab[] slabs = new Slab[Slot.SLABS];
  private final byte[] keyScratch = new byte[Key.MAX_BYTES];
  private final long[] entriesByTier = new long[2];
  private final Memory memory;
  private final Head head;
  private final Ledger ledger;
  private final Account[] accounts;
  private final boolean standIns;
  private long liveBytes;

  // The pass of restampNext has done the slabs before this one, and this one from this ordinal on.
  private int passSlab;
  private int passOrdinal = Integer.MAX_VALUE;

  Slabs(Memory memory, Head head, Ledger ledger, Account[] accounts, boolean standIns) {
    this.head = head;
    this.memory = memory;
    this.ledger = ledger;
    this.accounts = accounts;
    this.standIns = standIns;
  }

  /** Returns the slab that {@code slot} names. A ghost has none, and nor may a stale slot. */
  @Nullable Slab find(long slot) {
    return slabs[Slot.slab(slot)];
  }

  @SuppressWarnings("NullAway") // Under the lock, a live slot's slab exists.
  Slab of(long liveSlot) {
    return find(liveSlot);
  }

  boolean hasKey(long slot, Key key) {
    Slab slab = find(slot);
    return slab != null && slab.hasKey(Slot.ordinal(slot), key);
  }

  /** Returns the hash of the key of a live slot, or what the index needs of a ghost's. */
  long keyHash(long slot) {
    return Slot.isLive(slot)
        ? of(slot).keyHash(Slot.ordinal(slot), keyScratch)
        : Slot.ghostHash(slot);
  }

  /** Adds an entry and returns its slot, or returns an empty one if there is no space. */
  long append(Key key, Value value, long stamp, int tier, int sizeClass, int history) {
    int id = Slot.slab(tier, sizeClass);
    Slab slab = slabs[id];
    if (slab == null) {
      slab = new Slab(memory, head.ownerOfSlab(id), sizeClass, standIns);
      slabs[id] = slab;
    }
    long bytes = (long) slab.count() * slab.entryBytes;
    if (slab.count() == Slot.MAX_ORDINAL
        || !ledger.tryGrow(accounts[tier], bytes, bytes + slab.entryBytes)) {
      return Slot.EMPTY;
    }
    int ordinal = slab.append(key, value, stamp);
    entriesByTier[tier]++;
    liveBytes += key.length() + Slab.sizeBytes(value, standIns);
    return Slot.of(key.hash(), id, ordinal, history);
  }

  /** Loads what {@link #free} will need of entries, and of those that will take their places. */
  void warmToFree(long[] slots) {
    long[] both = Arrays.copyOf(slots, 2 * slots.length);
    for (int i = 0; i < slots.length; i++) {
      Slab slab = find(slots[i]);
      if (slab != null) {
        both[slots.length + i] = Slot.withOrdinal(slots[i], slab.count() - 1);
      }
    }
    Warmer.warmKeys(memory, this, both);
  }

  /** Frees the entry of a slot that {@code index} no longer holds. */
  void free(long slot, Index index) {
    Slab slab = of(slot);
    int ordinal = Slot.ordinal(slot);
    int last = slab.count() - 1;
    liveBytes -= slab.liveBytes(ordinal);
    if (ordinal != last) {
      long position = index.locate(slab.keyHash(last, keyScratch), Slot.slab(slot), last);
      slab.copyLastTo(ordinal);
      index.replace(position, Slot.withOrdinal(index.get(position), ordinal));
    }
    slab.spoilLast();
    truncate(slab, Slot.tier(slot), last);
  }

  /** Gives every entry its next stamp. Several threads share the work. */
  void restampAll(Partition.Restamper restamper) {
    forEachRun(
        (id, slab, from, to) -> {
          byte[] scratch = new byte[Key.MAX_BYTES];
          for (int ordinal = from; ordinal < to; ordinal++) {
            restamp(slab, ordinal, restamper, scratch);
          }
        });
  }

  /**
   * Goes on with a pass over every entry, and returns whether it has ended. It goes down each slab,
   * since entries only ever move down.
   */
  boolean restampNext(int entries, Partition.Restamper restamper) {
    for (int left = entries; passSlab < slabs.length; passSlab++) {
      Slab slab = slabs[passSlab];
      passOrdinal = slab == null ? 0 : Math.min(passOrdinal, slab.count());
      while (slab != null && passOrdinal > 0) {
        if (left-- == 0) {
          return false;
        }
        restamp(slab, --passOrdinal, restamper, keyScratch);
      }
      passOrdinal = Integer.MAX_VALUE;
    }
    passSlab = 0;
    return true;
  }

  private static void restamp(
      Slab slab, int ordinal, Partition.Restamper restamper, byte[] scratch) {
    long stamp = slab.stamp(ordinal);
    long next = restamper.next(stamp, () -> slab.key(ordinal, scratch));
    if (next != stamp) {
      slab.setStamp(ordinal, next);
    }
  }

  interface RunAction {
    void accept(int id, Slab slab, int fromOrdinal, int toOrdinal);
  }

  /** Shares the entries among threads in runs, since one slab may hold nearly all of them. */
  void forEachRun(RunAction action) {
    List<Runnable> runs = new ArrayList<>();
    for (int each = 0; each < slabs.length; each++) {
      int id = each;
      Slab slab = slabs[id];
      int step = slab == null ? 0 : Math.min(ENTRIES_A_RUN, BYTES_A_RUN / slab.strideBytes);
      for (int next = 0; slab != null && next < slab.count(); next += step) {
        int from = next;
        int to = Math.min(slab.count(), from + step);
        runs.add(() -> action.accept(id, slab, from, to));
      }
    }
    runs.parallelStream().forEach(Runnable::run);
  }

  /** Takes up so many entries of each slab, and returns false if they cannot be charged for. */
  boolean adopt(Claims claims, AtomicIntegerArray counts) {
    for (int id = 0; id < slabs.length; id++) {
      if (counts.get(id) > 0) {
        int tier = id / SizeClass.COUNT;
        Slab slab = new Slab(memory, head.ownerOfSlab(id), id % SizeClass.COUNT, standIns);
        slab.recover(claims, counts.get(id));
        if (!ledger.tryGrow(accounts[tier], 0, (long) slab.count() * slab.entryBytes)) {
          slab.truncate(0);
          return false;
        }
        slabs[id] = slab;
        entriesByTier[tier] += slab.count();
      }
    }
    return true;
  }

  void setLiveBytes(long bytes) {
    liveBytes = bytes;
  }

  void clear() {
    for (int id = 0; id < slabs.length; id++) {
      Slab slab = slabs[id];
      if (slab != null) {
        truncate(slab, id / SizeClass.COUNT, 0);
      }
    }
    liveBytes = 0;
  }

  private void truncate(Slab slab, int tier, int count) {
    long before = slab.count();
    slab.truncate(count);
    ledger.shrink(accounts[tier], before * slab.entryBytes, (long) count * slab.entryBytes);
    entriesByTier[tier] -= before - count;
  }

  /** Returns the position in {@code index} of a random entry of a tier that has some. */
  long randomPosition(int tier, SplittableRandom random, Index index) {
    long skip = random.nextLong(entriesByTier[tier]);
    for (int id = Slot.slab(tier, 0); ; id++) {
      Slab slab = slabs[id];
      if (slab != null) {
        if (skip < slab.count()) {
          return index.locate(slab.keyHash((int) skip, keyScratch), id, (int) skip);
        }
        skip -= slab.count();
      }
    }
  }

  long entries(int tier) {
    return entriesByTier[tier];
  }

  long entries() {
    return entriesByTier[0] + entriesByTier[1];
  }

  long liveBytes() {
    return liveBytes;
  }
}
