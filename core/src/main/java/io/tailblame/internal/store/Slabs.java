package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All the slabs of one partition, and what they are charged. The partition's lock guards it, but
 * for {@link #find}.
 */
final class Slabs {
  private static final int ENTRIES_A_RUN = 1 << 14;

  private final @Nullable Slab[] slabs = new Slab[Slot.SLABS];
  private final byte[] keyScratch = new byte[Key.MAX_BYTES];
  private final long[] entriesByTier = new long[2];
  private final Memory memory;
  private final Ledger ledger;
  private final Account[] accounts;
  private final boolean standIns;
  private long liveBytes;

  Slabs(Memory memory, Ledger ledger, Account[] accounts, boolean standIns) {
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
      slab = new Slab(memory, sizeClass, standIns);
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
    truncate(slab, Slot.tier(slot), last);
  }

  /** Replaces the stamp of every entry. Several threads share the work. */
  void restampAll(LongUnaryOperator change) {
    forEachRun(
        (slab, from, to) -> {
          for (int ordinal = from; ordinal < to; ordinal++) {
            slab.setStamp(ordinal, change.applyAsLong(slab.stamp(ordinal)));
          }
        });
  }

  /** Does the same for the entries whose stamps are accepted, and gives their keys. */
  void restampAll(LongPredicate stamps, Partition.Restamper restamper) {
    forEachRun(
        (slab, from, to) -> {
          byte[] scratch = new byte[Key.MAX_BYTES];
          for (int ordinal = from; ordinal < to; ordinal++) {
            long stamp = slab.stamp(ordinal);
            long next =
                stamps.test(stamp) ? restamper.next(slab.key(ordinal, scratch), stamp) : stamp;
            if (next != stamp) {
              slab.setStamp(ordinal, next);
            }
          }
        });
  }

  private interface RunAction {
    void accept(Slab slab, int fromOrdinal, int toOrdinal);
  }

  /** Shares the entries among threads in runs, since one slab may hold nearly all of them. */
  private void forEachRun(RunAction action) {
    List<Runnable> runs = new ArrayList<>();
    for (Slab slab : slabs) {
      for (int next = 0; slab != null && next < slab.count(); next += ENTRIES_A_RUN) {
        int from = next;
        int to = Math.min(slab.count(), from + ENTRIES_A_RUN);
        runs.add(() -> action.accept(slab, from, to));
      }
    }
    runs.parallelStream().forEach(Runnable::run);
  }

  void save(Layout out) {
    out.putLong(liveBytes);
    for (int id = 0; id < slabs.length; id++) {
      Slab slab = slabs[id];
      if (slab != null) {
        out.putInt(id);
        slab.save(out);
      }
    }
    out.putInt(slabs.length);
  }

  void load(Layout in, BitSet unclaimed) {
    liveBytes = in.getLong();
    for (int id = in.getCount(slabs.length); id < slabs.length; id = in.getCount(slabs.length)) {
      int tier = id / SizeClass.COUNT;
      Layout.require(slabs[id] == null && id % SizeClass.COUNT != 0);
      Slab slab = new Slab(memory, id % SizeClass.COUNT, standIns);
      slab.load(in, unclaimed);
      Layout.require(ledger.tryGrow(accounts[tier], 0, (long) slab.count() * slab.entryBytes));
      slabs[id] = slab;
      entriesByTier[tier] += slab.count();
    }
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
