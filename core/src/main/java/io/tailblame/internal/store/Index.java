package io.tailblame.internal.store;

import io.tailblame.data.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * One partition's hash table of {@link Slot}s, in the arena. A bucket is a cache line of eight. A
 * live slot lies in its key's first bucket or, if that is full, its second; ghosts fill what is
 * left of first buckets. The table grows and shrinks a bucket at a time, by linear hashing. A
 * <em>position</em> is a slot's offset in bytes.
 *
 * <p>Only the holder of the partition's lock may change it, and readers never wait for it. A writer
 * prepares an entry or slot in its new place, publishes it, advances the {@link #version} of its
 * tag, and only then reuses the old place. A reader that finds the version unchanged after copying
 * has therefore read bytes that stood still. {@link #layout} does the same for whole buckets.
 */
final class Index extends Region {
  static final int BUCKET_SLOTS = 8;
  static final int BUCKET_BYTES = BUCKET_SLOTS * Long.BYTES;
  static final int MAX_BUCKETS = Slot.MAX_ORDINAL + 1;
  static final long NONE = -1;

  private static final VarHandle VERSION = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int VERSIONS = 256;

  private static final int STRIPES = 16;
  private static final int INTS_A_CACHE_LINE = 16;

  /** How many readers are inside {@link #tryReplace}, in stripes by thread. */
  private final AtomicIntegerArray replacing = new AtomicIntegerArray(STRIPES * INTS_A_CACHE_LINE);

  private final int[] versions = new int[VERSIONS];
  private final Head head;
  private final Slabs slabs;

  /** The number of resizing steps so far, above the number of buckets. */
  private volatile long layout;

  Index(Memory memory, Head head, Slabs slabs) {
    super(memory, head.ownerOfIndex());
    this.head = head;
    this.slabs = slabs;
  }

  long layout() {
    return layout;
  }

  int buckets() {
    return (int) layout;
  }

  int version(long hash) {
    return (int) VERSION.getAcquire(versions, Slot.tag(hash) & (VERSIONS - 1));
  }

  static long start(int bucket) {
    return (long) bucket * BUCKET_BYTES;
  }

  long firstBucket(long hash) {
    return bucket((int) hash);
  }

  long secondBucket(long hash) {
    return bucket(secondHash(hash));
  }

  /** It differs in the low bits only, so that both buckets tend to share a page of memory. */
  private static int secondHash(long hash) {
    return (int) hash ^ ((Slot.tag(hash) >>> 6) | 1);
  }

  private long bucket(int hash) {
    int buckets = buckets();
    int mask = -1 >>> Integer.numberOfLeadingZeros(buckets);
    return start((hash & mask) < buckets ? hash & mask : hash & (mask >>> 1));
  }

  long get(long position) {
    return memory.word(address(position));
  }

  /** Returns the position of the key's live slot, or {@link #NONE}. There must be a bucket. */
  long find(Key key) {
    long position = findIn(firstBucket(key.hash()), key);
    return position != NONE ? position : findIn(secondBucket(key.hash()), key);
  }

  private long findIn(long bucket, Key key) {
    for (int hits = withTag(bucket, key.hash()); hits != 0; hits &= hits - 1) {
      long position = lowest(bucket, hits);
      if (slabs.hasKey(get(position), key)) {
        return position;
      }
    }
    return NONE;
  }

  /** Returns copies of the live keys with this hash. There must be a bucket. */
  List<Key> keysWithHash(long hash) {
    List<Key> keys = new ArrayList<>();
    for (long bucket : new long[] {firstBucket(hash), secondBucket(hash)}) {
      for (int hits = withTag(bucket, hash); hits != 0; hits &= hits - 1) {
        long slot = get(lowest(bucket, hits));
        if (Slot.isLive(slot) && slabs.keyHash(slot) == hash) {
          keys.add(slabs.of(slot).key(Slot.ordinal(slot)));
        }
      }
    }
    return keys;
  }

  /** Returns the position of the key's ghost, or {@link #NONE}. */
  long findGhost(long hash) {
    long bucket = firstBucket(hash);
    for (int hits = withTag(bucket, hash); hits != 0; hits &= hits - 1) {
      if (Slot.isGhostOf(get(lowest(bucket, hits)), hash)) {
        return lowest(bucket, hits);
      }
    }
    return NONE;
  }

  /** Returns the position of the slot for an entry that exists. */
  long locate(long hash, int slab, int ordinal) {
    long position = locateIn(firstBucket(hash), hash, slab, ordinal);
    return position != NONE ? position : locateIn(secondBucket(hash), hash, slab, ordinal);
  }

  private long locateIn(long bucket, long hash, int slab, int ordinal) {
    for (int hits = withTag(bucket, hash); hits != 0; hits &= hits - 1) {
      long slot = get(lowest(bucket, hits));
      if (Slot.slab(slot) == slab && Slot.ordinal(slot) == ordinal) {
        return lowest(bucket, hits);
      }
    }
    return NONE;
  }

  private int withTag(long bucket, long hash) {
    long address = address(bucket);
    return withTag(memory.chunk(address), memory.offset(address), hash);
  }

  /**
   * Returns a bit for each slot of a bucket with the hash's tag. It has no branch to mispredict.
   */
  static int withTag(ByteBuffer chunk, int offset, long hash) {
    int hits = 0;
    for (int i = 0; i < BUCKET_SLOTS; i++) {
      hits |= (Slot.tag(chunk.getLong(offset + i * Long.BYTES) ^ hash) - 1) >>> 31 << i;
    }
    return hits;
  }

  /** Returns where the first slot that {@code hits} marks lies, in a bucket at this place. */
  static long lowest(long bucket, int hits) {
    return bucket + (long) Integer.numberOfTrailingZeros(hits) * Long.BYTES;
  }

  /** Overwrites a slot that no reader can be relying on, or changes only its history. */
  void set(long position, long slot) {
    memory.setWord(address(position), slot);
  }

  /** Overwrites a live slot with one for the same key. Its old entry may then be reused. */
  void replace(long position, long slot) {
    set(position, slot);
    advanceVersion(Slot.tag(slot) & (VERSIONS - 1));
  }

  /**
   * Lets a reader change a slot's history, unless the slot or the layout has changed since it
   * looked. Its address may by then be among value bytes, which could happen to match the slot.
   */
  void tryReplace(long seenLayout, long address, long expected, long slot) {
    int stripe = (int) (Thread.currentThread().getId() % STRIPES) * INTS_A_CACHE_LINE;
    replacing.incrementAndGet(stripe);
    try {
      if (layout == seenLayout) {
        memory.tryReplaceWord(address, expected, slot);
      }
    } finally {
      replacing.decrementAndGet(stripe);
    }
  }

  /** Waits for the readers that may have missed the latest change of layout. */
  @SuppressWarnings("ThreadPriorityCheck") // The reader may be waiting for this core.
  private void awaitReplacements() {
    for (int stripe = 0; stripe < replacing.length(); stripe += INTS_A_CACHE_LINE) {
      while (replacing.get(stripe) != 0) {
        Thread.yield();
      }
    }
  }

  /** Moves a live slot to a position that holds no live one. */
  void move(long from, long to) {
    replace(to, get(from));
    set(from, Slot.EMPTY);
  }

  private void advanceVersion(int stripe) {
    VERSION.setRelease(versions, stripe, versions[stripe] + 1);
    VarHandle.storeStoreFence();
  }

  /** Returns the bucket that the last one was split from. */
  long lastBucketsParent() {
    int last = buckets() - 1;
    return start(last - Integer.highestOneBit(last));
  }

  /** Loads the keys that the next few calls of {@link #split} will hash. */
  void warmToSplit(int splits) {
    long[] slots = new long[splits * BUCKET_SLOTS];
    long parent = start(buckets() - Integer.highestOneBit(buckets()));
    for (int i = 0; i < slots.length; i++) {
      slots[i] = get(parent + (long) i * Long.BYTES);
    }
    Warmer.warmKeys(memory, slabs, slots);
  }

  /** Adds a bucket, and moves to it the slots of its parent that now belong there. */
  void split() {
    int added = buckets();
    int bit = Integer.highestOneBit(added);
    long parent = start(added - bit);
    setLength(start(added + 1));
    int moved = 0;
    for (int i = 0; i < BUCKET_SLOTS; i++) {
      long slot = added == 0 ? Slot.EMPTY : get(parent + (long) i * Long.BYTES);
      if (slot != Slot.EMPTY) {
        long hash = slabs.keyHash(slot);
        int placedBy = firstBucket(hash) == parent ? (int) hash : secondHash(hash);
        moved |= (placedBy & bit) == 0 ? 0 : 1 << i;
      }
      set(start(added) + (long) i * Long.BYTES, (moved >>> i) == 0 ? Slot.EMPTY : slot);
    }
    head.setBuckets(added + 1);
    setBuckets(added + 1);
    for (; moved != 0; moved &= moved - 1) {
      set(lowest(parent, moved), Slot.EMPTY);
    }
  }

  /** Drops the buckets from {@code buckets} on, whose live slots must have been copied or freed. */
  void truncate(int buckets) {
    head.setBuckets(buckets);
    setBuckets(buckets);
    awaitReplacements();
    setLength(start(buckets));
  }

  /** Drops every bucket. All entries may then be reused. */
  void clear() {
    truncate(0);
    hide();
  }

  /** Makes every read find nothing from now on, and leaves the arena as it is. */
  void hide() {
    setBuckets(0);
    for (int stripe = 0; stripe < VERSIONS; stripe++) {
      advanceVersion(stripe);
    }
  }

  /** Takes up the buckets that the last process left. */
  void recover(Claims claims) {
    long heldBuckets = Math.min(MAX_BUCKETS, adopt(claims) / BUCKET_BYTES);
    truncate((int) Math.max(0, Math.min(head.buckets(), heldBuckets)));
  }

  private void setBuckets(int buckets) {
    layout = ((layout >>> 32) + 1) << 32 | buckets;
  }
}
