package io.tailblame.internal.store;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.store.Note.Topic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.DoubleSupplier;

/**
 * The writer's side of one partition: it keeps index and slabs in step as entries come and go, and
 * keeps the index at the right size. The partition's lock guards it.
 */
final class Table {
  /** A dictionary, with the tables that zstd makes of it. Most of that is left unused. */
  static final int DICTIONARY_CHARGE_BYTES = 128 << 10;

  private static final double MAX_LOAD = 0.86;

  /** The index is halved when it needs less than this much of its size. */
  private static final double SHRINK_BELOW = 0.47;

  private static final int SMALLEST_INDEX_PARTS = 4096;
  private static final int MAX_SMALLEST_INDEX_BYTES = 2 << 10;
  private static final int RESIZE_STEPS = 8;

  /** The longest chain of slots that are moved to make room in a bucket. */
  private static final int MAX_MOVES = 2;

  private static final int ENTRIES_A_VICTIM = 256;
  private static final int SAMPLES_FOR_AN_UNUSED_VICTIM = 8;

  /** Allows for the rounding of a victim's worth. */
  private static final float SAME_WORTH = 1.001f;

  final Slabs slabs;
  final Index index;
  final Ranking ranking;

  private final Head head;
  private final Ledger ledger;
  private final Account[] accounts;
  private final Victims[] victims = {new Victims(), new Victims()};
  private byte[] dictionary = {};
  private int reviews;
  private int targetBuckets;
  private long evictions;
  private int writes;

  Table(
      Memory memory,
      Head head,
      Ledger ledger,
      Account[] accounts,
      boolean standIns,
      DoubleSupplier rounds) {
    this.head = head;
    this.ledger = ledger;
    this.accounts = accounts;
    this.slabs = new Slabs(memory, head, ledger, accounts, standIns);
    this.index = new Index(memory, head, slabs);
    this.ranking = new Ranking(index, slabs, rounds);
  }

  /** What became of an offer. */
  enum Outcome {
    STORED,
    DECLINED,
    NO_SPACE
  }

  /** Stores an entry if its key has one already, or if it is worth more than {@code price}. */
  Outcome offer(Key key, Value value, long stamp, int tier, int sizeClass, float price) {
    if (index.buckets() == 0) {
      return Outcome.NO_SPACE;
    }
    long hash = key.hash();
    long live = index.find(key);
    long known = live != Index.NONE ? live : index.findGhost(hash);
    int history = known == Index.NONE ? History.FIRST_USE : Slot.history(index.get(known));
    if (live == Index.NONE && ranking.worth(tier, sizeClass, history) < price) {
      if (known == Index.NONE) {
        overwrite(ranking.vacancy(index.firstBucket(hash)), Slot.ghost(hash, tier, history));
      }
      return Outcome.DECLINED;
    }
    long position = known != Index.NONE ? known : makeVacancy(hash);
    long slot = slabs.append(key, value, stamp, tier, sizeClass, history);
    if (slot == Slot.EMPTY) {
      return Outcome.NO_SPACE;
    }
    if (live != Index.NONE) {
      long old = index.get(live);
      index.replace(live, slot);
      slabs.free(old, index);
    } else if (known != Index.NONE) {
      index.set(known, slot);
    } else {
      overwrite(position, slot);
    }
    if (victims[tier].count() == 0) {
      pickVictims(tier);
    }
    return Outcome.STORED;
  }

  /** See {@link Partition#recast}. */
  Outcome recast(
      long position, Key key, Value from, Value to, int sizeClass, Partition.Restamper restamper) {
    long slot = index.get(position);
    HeapSink sink = new HeapSink();
    long stamp = slabs.of(slot).read(Slot.ordinal(slot), key.length(), sink);
    Value held = sink.value();
    boolean unchanged =
        held.encoding() == from.encoding()
            && held.version() == from.version()
            && Arrays.equals(held.bytes(), from.bytes());
    return unchanged
        ? offer(key, to, restamper.next(stamp, () -> key), Slot.tier(slot), sizeClass, 0)
        : Outcome.DECLINED;
  }

  /** Gives a key at least the count of this history, and returns the history that it then has. */
  int remember(Key key, int history) {
    long hash = key.hash();
    long live = index.find(key);
    long known = live != Index.NONE ? live : index.findGhost(hash);
    if (known == Index.NONE) {
      overwrite(ranking.vacancy(index.firstBucket(hash)), Slot.ghost(hash, 0, history));
      return history;
    }
    long slot = index.get(known);
    int own = Slot.history(slot);
    // A saturated key's count is too low, and a peer's count says less than its saturation does.
    if (History.isSaturated(History.kind(own)) || History.uses(own) >= History.uses(history)) {
      return own;
    }
    index.set(known, Slot.withHistory(slot, history));
    return history;
  }

  private void overwrite(long vacancy, long slot) {
    if (vacancy != Index.NONE) {
      ranking.forget(index.get(vacancy));
      index.set(vacancy, slot);
    }
  }

  /** Returns a position for a new key that holds no live slot, evicting if it has to. */
  private long makeVacancy(long hash) {
    long first = index.firstBucket(hash);
    long second = index.secondBucket(hash);
    long position = ranking.vacancy(first);
    if (position == Index.NONE) {
      position = ranking.vacancy(second);
    }
    return position != Index.NONE ? position : vacate(first, second);
  }

  /** Moves or evicts a live slot out of two buckets, and returns its position. */
  private long vacate(long one, long other) {
    for (int moves = 1; moves <= MAX_MOVES; moves++) {
      for (long bucket : new long[] {one, other}) {
        long position = displace(bucket, moves, one, other);
        if (position != Index.NONE) {
          return position;
        }
      }
    }
    long position = ranking.leastLive(one);
    evictions++;
    remove(position);
    return position;
  }

  /** Empties a live slot by a chain of moves to keys' other buckets that avoids two of them. */
  private long displace(long bucket, int moves, long avoid, long alsoAvoid) {
    for (long position = bucket; position < bucket + Index.BUCKET_BYTES; position += Long.BYTES) {
      long slot = index.get(position);
      if (Slot.isLive(slot)) {
        long hash = slabs.keyHash(slot);
        long first = index.firstBucket(hash);
        long elsewhere = first == bucket ? index.secondBucket(hash) : first;
        if (elsewhere != bucket && elsewhere != avoid && elsewhere != alsoAvoid) {
          long vacancy =
              moves == 1
                  ? ranking.vacancy(elsewhere)
                  : displace(elsewhere, moves - 1, avoid, alsoAvoid);
          if (vacancy != Index.NONE) {
            ranking.forget(index.get(vacancy));
            index.move(position, vacancy);
            return position;
          }
        }
      }
    }
    return Index.NONE;
  }

  /** Frees a live slot's entry, and leaves a ghost if there is a place for one. */
  void remove(long position) {
    long slot = index.get(position);
    long hash = slabs.keyHash(slot);
    long ghost = Slot.ghost(hash, Slot.tier(slot), Slot.history(slot));
    index.replace(position, ghost);
    long first = index.firstBucket(hash);
    if ((position & -Index.BUCKET_BYTES) != first) {
      index.set(position, Slot.EMPTY);
      overwrite(ranking.vacancy(first), ghost);
    }
    slabs.free(slot, index);
  }

  /**
   * Evicts a few entries of little worth and returns their size, or 0 if it finds none.
   *
   * @param onlyUnused whether to spare those that have been used in this round
   */
  int evict(int tier, boolean onlyUnused) {
    int bytes = 0;
    for (int left = onlyUnused ? SAMPLES_FOR_AN_UNUSED_VICTIM : 2; bytes == 0 && left > 0; left--) {
      bytes = evictVictims(tier, onlyUnused);
      pickVictims(tier);
    }
    return bytes;
  }

  /** Spares a victim that has been used since it was picked, or whose place a better one has. */
  private int evictVictims(int tier, boolean onlyUnused) {
    Victims picked = victims[tier];
    long end = Index.start(index.buckets());
    long[] slots = new long[picked.count()];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = picked.position(i) < end ? index.get(picked.position(i)) : Slot.EMPTY;
    }
    slabs.warmToFree(slots);
    int bytes = 0;
    for (int i = 0; i < slots.length && bytes <= ledger.batchBytes(); i++) {
      long slot = picked.position(i) < end ? index.get(picked.position(i)) : Slot.EMPTY;
      if (Slot.isLive(slot)
          && Slot.tier(slot) == tier
          && !(onlyUnused && History.recentUses(Slot.history(slot)) > 0)
          && ranking.worth(slot) <= picked.mostWorth() * SAME_WORTH) {
        bytes += SizeClass.bytes(Slot.sizeClass(slot));
        evictions++;
        remove(picked.position(i));
      }
    }
    return bytes;
  }

  /** Chooses the tier's next victims, and makes their worth known. */
  private void pickVictims(int tier) {
    Victims picked = victims[tier];
    ranking.pickVictims(tier, batchSize(tier), picked);
    accounts[tier].victimWorth = picked.typicalWorth();
    accounts[tier].victimInUse =
        picked.count() > 0 && History.isInUse(Slot.history(index.get(picked.position(0))));
  }

  /** A batch is a small part of the tier's entries, and of the space that is kept free. */
  private int batchSize(int tier) {
    long entries = slabs.entries(tier);
    long fitting = ledger.batchBytes() * entries / Math.max(1, accounts[tier].heldBytes);
    return (int) Math.max(1, Math.min(Victims.MOST, Math.min(fitting, entries / ENTRIES_A_VICTIM)));
  }

  /** Looks again at what would be evicted next. A larger sample is drawn less often. */
  void reviewVictims() {
    reviews++;
    for (int tier = 0; tier < victims.length; tier++) {
      if (reviews % Math.max(1, victims[tier].count()) == 0) {
        pickVictims(tier);
      }
    }
  }

  /** Takes a few steps toward the right size of index, and returns whether it took any. */
  boolean resize() {
    double needed = Math.min(neededBytes() / Index.BUCKET_BYTES, Index.MAX_BUCKETS);
    if (needed > targetBuckets) {
      targetBuckets = Math.max(1, 2 * targetBuckets);
    } else if (needed < SHRINK_BELOW * targetBuckets && halvingWouldLast(needed)) {
      targetBuckets /= 2;
    }
    int before = index.buckets();
    if (before < targetBuckets) {
      index.warmToSplit(RESIZE_STEPS);
    }
    for (int step = 0; step < RESIZE_STEPS && index.buckets() != targetBuckets; step++) {
      long bytes = Index.start(index.buckets());
      if (index.buckets() > targetBuckets) {
        merge();
        ledger.shrink(accounts[0], bytes, bytes - Index.BUCKET_BYTES);
      } else if (ledger.tryGrow(accounts[0], bytes, bytes + Index.BUCKET_BYTES)) {
        index.split();
      }
    }
    return index.buckets() != before;
  }

  /** Tiny entries could fill the space that halving frees, and make the index double again. */
  private boolean halvingWouldLast(double neededBuckets) {
    double heldBytes = (double) accounts[0].heldBytes + accounts[1].heldBytes;
    double freedBytes = Index.start(Math.min(targetBuckets, index.buckets())) / 2.0;
    return neededBuckets * heldBytes <= SHRINK_BELOW * targetBuckets * (heldBytes - freedBytes);
  }

  double spareSlotsAnEntry() {
    double slots = (double) index.buckets() * Index.BUCKET_SLOTS;
    return Math.max(1 / MAX_LOAD, slots / Math.max(1, slabs.entries())) - 1;
  }

  private double neededBytes() {
    long entries = slabs.entries();
    // Even with no entries it needs ghosts, or no key could prove its worth.
    long limitBytes = ledger.limitBytes(accounts[0]);
    double smallest =
        limitBytes < 1L << index.memory.segmentShift
            ? 0
            : Math.min(MAX_SMALLEST_INDEX_BYTES, (double) limitBytes / SMALLEST_INDEX_PARTS);
    double least = Math.max(entries * Long.BYTES / MAX_LOAD, smallest);
    return least == 0 ? 0 : Math.max(least, Index.BUCKET_BYTES);
  }

  /** Folds the last bucket into the one that it was split from. */
  private void merge() {
    int buckets = index.buckets() - 1;
    long last = Index.start(buckets);
    if (buckets > 0) {
      long parent = index.lastBucketsParent();
      while (liveSlots(parent) + liveSlots(last) > Index.BUCKET_SLOTS) {
        vacate(parent, last);
      }
      for (long position = last; position < last + Index.BUCKET_BYTES; position += Long.BYTES) {
        long slot = index.get(position);
        long vacancy = ranking.vacancy(parent);
        if (Slot.isLive(slot) || (vacancy != Index.NONE && index.get(vacancy) == Slot.EMPTY)) {
          overwrite(vacancy, slot);
        }
      }
    }
    index.truncate(buckets);
  }

  private int liveSlots(long bucket) {
    int count = 0;
    for (int i = 0; i < Index.BUCKET_BYTES; i += Long.BYTES) {
      count += Slot.isLive(index.get(bucket + i)) ? 1 : 0;
    }
    return count;
  }

  byte[] dictionary() {
    return dictionary.clone();
  }

  /** Charges for a dictionary and takes it, unless there is no free space. */
  boolean holdDictionary(byte[] bytes) {
    if (!ledger.tryGrow(accounts[0], 0, DICTIONARY_CHARGE_BYTES)) {
      return false;
    }
    if (!head.get(Topic.DICTIONARY).replace(ByteBuffer.wrap(bytes))) {
      ledger.shrink(accounts[0], DICTIONARY_CHARGE_BYTES, 0);
      return false;
    }
    dictionary = bytes.clone();
    return true;
  }

  /** The index goes first, so that a kill leaves no entry without its dictionary. */
  void clear() {
    long indexBytes = Index.start(index.buckets());
    index.clear();
    targetBuckets = 0;
    ledger.shrink(accounts[0], indexBytes, 0);
    slabs.clear();
    head.get(Topic.DICTIONARY).clear();
    ledger.shrink(accounts[0], dictionary.length == 0 ? 0 : DICTIONARY_CHARGE_BYTES, 0);
    dictionary = new byte[0];
  }

  /**
   * Takes up what the last process left, and returns false if it must be cleared.
   *
   * @param mostUnsound see {@link TableRepair#run}
   */
  boolean recover(Claims claims, int mostUnsound) {
    index.recover(claims);
    if (!ledger.tryGrow(accounts[0], 0, Index.start(index.buckets()))) {
      index.clear();
      return false;
    }
    targetBuckets = index.buckets() == 0 ? 0 : Integer.highestOneBit(2 * index.buckets() - 1);
    ranking.load(head.get(Topic.DEMAND).read());
    byte[] inherited = head.get(Topic.DICTIONARY).read().array();
    if (inherited.length > 0 && !ledger.tryGrow(accounts[0], 0, DICTIONARY_CHARGE_BYTES)) {
      return false;
    }
    dictionary = inherited;
    return new TableRepair(index, slabs).run(claims, mostUnsound);
  }

  /** Returns the writes so far. The count is here to be off the cache lines that readers need. */
  int countWrite() {
    return ++writes;
  }

  long evictions() {
    return evictions;
  }
}
