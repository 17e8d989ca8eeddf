package io.tailblame.internal.stats;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures a miss curve, for sizes above the present one as well as below, in a fixed space.
 *
 * <p>It follows every use of the keys whose salted hash falls under a threshold, whether or not the
 * store holds them. The threshold halves when the table fills. Each use is filed under the heat
 * that its key had just before, so the curve is a forecast that came true and not a fit in
 * hindsight. Each server has its own salt, so a fleet's samples add up to a larger one.
 *
 * <p>Any thread may call any method. A key that is not sampled costs a multiplication. Sampled hits
 * wait with their thread and are counted in a batch, which takes the lock once and overlaps their
 * waits for memory. Their order matters only beside a change of the key, so they catch up then.
 */
final class KeySample {
  private static final int SLOTS = 1 << 13;
  private static final int MAX_KEYS = SLOTS * 3 / 4;
  static final int MAX_SAVED_BYTES = 28 + 13 * MAX_KEYS;
  private static final int STRIPES = 16;
  private static final int MAX_SHIFT = 30;
  private static final float HOT_USES = 64;
  private static final float FORGOTTEN_USES = 0.1f;

  /** A tick is 2^28 ns, so 30 bits of them last nine years. */
  private static final int TICK_SHIFT = 28;

  /** Uses halve in four steps. */
  private static final float AGEING_STEP = 0.84f;

  /** What an entry is taken to cost beside its value: its key, header and index slot. */
  static final int OVERHEAD_BYTES = 48;

  // Every lookup reads the salt and the shift. The padding keeps them off the cache lines that a
  // sampled use writes: this object's lock before them, and its counts after.
  @SuppressWarnings("unused")
  private long before0, before1, before2, before3, before4, before5, before6;

  private long salt;

  /** One key in 2^shift is sampled. */
  private long shift;

  @SuppressWarnings("unused")
  private long after0, after1, after2, after3, after4, after5, after6;
  private final long[] usesByHeat = new long[HeatScale.CLASSES];
  private final long[] bytesByHeat = new long[HeatScale.CLASSES];
  private final AtomicReferenceArray<PendingHits> pending = new AtomicReferenceArray<>(STRIPES);
  private SampledKeys table = new SampledKeys(16);
  private int keys;

  /** Of all keys, since a sample that is too thin may have none of those that arrive. */
  private final LongAdder filledBytes = new LongAdder();

  private int tick;
  private long capacityMisses;

  /** Written only so that the loads which it sums are not dropped. */
  @SuppressWarnings("UnusedVariable")
  private int loadedTags;

  KeySample(long salt) {
    this.salt = salt;
  }

  /** Notes a lookup. The size is negative if the lookup missed. */
  void use(long keyHash, int sizeBytes) {
    long mixed = mix(keyHash);
    if (!isSampled(mixed)) {
      return;
    }
    if (sizeBytes < 0) {
      countMiss(tag(mixed));
    } else {
      addHit((long) sizeBytes << Integer.SIZE | Integer.toUnsignedLong(tag(mixed)));
    }
  }

  private void addHit(long hit) {
    int stripe = Recorder.threadNumber() & (STRIPES - 1);
    if (pending.get(stripe) == null) {
      pending.compareAndSet(stripe, null, new PendingHits());
    }
    PendingHits own = pending.get(stripe);
    while (!own.offer(hit)) {
      countHits(own);
    }
  }

  void filled(long keyHash, int sizeBytes) {
    filledBytes.add((long) sizeBytes + OVERHEAD_BYTES);
    long mixed = mix(keyHash);
    if (isSampled(mixed)) {
      fill(tag(mixed), sizeBytes);
    }
  }

  void resized(long keyHash, int sizeBytes) {
    long mixed = mix(keyHash);
    if (isSampled(mixed)) {
      resize(tag(mixed), sizeBytes);
    }
  }

  private synchronized void resize(int tag, int sizeBytes) {
    int slot = table.slot(tag);
    if (table.tag(slot) != 0 && table.bytes(slot) > 0) {
      set(slot, tag, table.uses(slot), sizeBytes, table.isChanged(slot));
    }
  }

  /** Learns of a key from its uses at another server. It counts no use. */
  void inherited(long keyHash, int sizeBytes, int uses) {
    long mixed = mix(keyHash);
    if (isSampled(mixed)) {
      inherit(tag(mixed), sizeBytes, uses);
    }
  }

  private synchronized void inherit(int tag, int sizeBytes, int uses) {
    int slot = table.slot(tag);
    if (tag >>> 27 > shift && table.tag(slot) == 0) {
      set(slot, tag, Math.min(HOT_USES, uses), sizeBytes, false);
      table.setFilledTick(slot, tick);
      keys++;
      makeRoom();
    }
  }

  /** Takes many keys at once, so that a storm of writes seldom takes the lock. */
  synchronized void changed(long... keyHashes) {
    catchUp();
    int tags = 0;
    for (long keyHash : keyHashes) {
      long mixed = mix(keyHash);
      tags += isSampled(mixed) ? table.tag(tag(mixed) & (table.slots() - 1)) : 0;
    }
    loadedTags = tags;
    for (long keyHash : keyHashes) {
      long mixed = mix(keyHash);
      if (isSampled(mixed)) {
        update(tag(mixed), -1, true);
      }
    }
  }

  /** Sets the time that values are taken to arrive at, until the next call. */
  synchronized void advanceTo(long nowNanos) {
    tick = (int) (nowNanos >> TICK_SHIFT);
  }

  /** Notes that no value which came before this may be served again, so none is worth its space. */
  synchronized void expireBefore(long nanos) {
    catchUp();
    for (int slot = 0; slot < table.slots(); slot++) {
      if (table.bytes(slot) > 0 && table.filledTick(slot) < nanos >> TICK_SHIFT) {
        tally(slot, -1);
        table.set(slot, table.tag(slot), table.uses(slot), 0, true);
      }
    }
  }

  /**
   * Ages the keys if this many bytes have missed since it last did, and forgets those that fade
   * away. Going by its own misses and not by the clock, it remembers about as long as a cache of
   * that size would, which for small values is very long.
   */
  synchronized void ageEvery(long spanBytes) {
    if (filledBytes.sum() < spanBytes) {
      return;
    }
    filledBytes.reset();
    catchUp();
    rebuild(table.slots(), AGEING_STEP);
    if (shift > 0 && keys < MAX_KEYS / 8) {
      shift--;
      rebuild(SLOTS, 1);
    }
  }

  /** Writes the keys that it follows, in at most {@link #MAX_SAVED_BYTES}. */
  synchronized void save(ByteBuffer out) {
    catchUp();
    out.putLong(salt).putLong(shift).putLong(filledBytes.sum()).putInt(keys);
    for (int slot = 0; slot < table.slots(); slot++) {
      if (table.tag(slot) != 0) {
        out.putInt(table.tag(slot)).putFloat(table.uses(slot)).putInt(table.bytes(slot));
        out.put((byte) (table.isChanged(slot) ? 1 : 0));
      }
    }
  }

  /** Goes on from a saved sample. It must not have been used yet. */
  synchronized void load(ByteBuffer in) {
    salt = in.getLong();
    shift = in.getLong();
    filledBytes.add(in.getLong());
    for (int left = in.getInt(); left > 0; left--) {
      int tag = in.getInt();
      table.set(table.slot(tag), tag, in.getFloat(), in.getInt(), in.get() != 0);
      keys++;
      makeRoom();
    }
    rebuild(table.slots(), 1);
  }

  synchronized long capacityMisses() {
    return capacityMisses;
  }

  synchronized Counts usesByHeat() {
    catchUp();
    return Counts.of(usesByHeat);
  }

  synchronized Counts bytesByHeat() {
    catchUp();
    return Counts.of(bytesByHeat);
  }

  private long mix(long keyHash) {
    return (keyHash ^ salt) * 0x9E3779B97F4A7C15L;
  }

  private boolean isSampled(long mixed) {
    return Long.numberOfLeadingZeros(mixed) >= shift;
  }

  /** The top five bits keep the leading zeros, which a rebuild needs to thin the sample. */
  private static int tag(long mixed) {
    int zeros = Math.min(MAX_SHIFT, Long.numberOfLeadingZeros(mixed));
    return (zeros + 1) << 27 | ((int) (mixed >>> 8) & ((1 << 27) - 1));
  }

  private void catchUp() {
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      PendingHits hits = pending.get(stripe);
      if (hits != null) {
        countHits(hits);
      }
    }
  }

  private synchronized void countHits(PendingHits from) {
    long[] hits = from.takeAll();
    int tags = 0;
    for (long hit : hits) {
      tags += table.tag((int) hit & (table.slots() - 1));
    }
    loadedTags = tags;
    for (long hit : hits) {
      count((int) hit, (int) (hit >>> Integer.SIZE));
    }
  }

  private synchronized void countMiss(int tag) {
    count(tag, -1);
  }

  private void count(int tag, int sizeBytes) {
    int slot = table.slot(tag);
    // A changed value is still served for a moment, and may be refreshed before anyone misses it.
    boolean servedOld = table.isChanged(slot) && sizeBytes >= 0 && table.bytes(slot) > 0;
    boolean lost = table.isChanged(slot) && !servedOld;
    // The sample may have been thinned since the key was let in.
    if (tag >>> 27 <= shift || (table.uses(slot) >= HOT_USES && !lost)) {
      return;
    }
    int heat = lost ? HeatScale.CHANGED : heat(slot);
    usesByHeat[heat] += 1L << shift;
    if (sizeBytes < 0 && heat != HeatScale.UNSEEN && heat != HeatScale.CHANGED) {
      capacityMisses += 1L << shift;
    }
    boolean isNew = table.tag(slot) == 0;
    set(slot, tag, Math.min(HOT_USES, table.uses(slot) + 1), sizeBytes, servedOld);
    if (isNew) {
      table.setFilledTick(slot, tick);
      keys++;
      makeRoom();
    }
  }

  private synchronized void fill(int tag, int sizeBytes) {
    if (table.isChanged(table.slot(tag))) {
      catchUp();
    }
    update(tag, sizeBytes, false);
    table.setFilledTick(table.slot(tag), tick);
  }

  private void update(int tag, int sizeBytes, boolean changed) {
    int slot = table.slot(tag);
    if (table.tag(slot) != 0) {
      set(slot, tag, table.uses(slot), sizeBytes, changed);
    }
  }

  private void set(int slot, int tag, float uses, int sizeBytes, boolean changed) {
    tally(slot, -1);
    int bytes = sizeBytes < 0 ? table.bytes(slot) : sizeBytes + OVERHEAD_BYTES;
    table.set(slot, tag, uses, bytes, changed);
    tally(slot, 1);
  }

  private void tally(int slot, long sign) {
    bytesByHeat[heat(slot)] += sign * ((long) table.bytes(slot) << shift);
  }

  /** A key stays hottest through an ageing, so that the class does not empty and fill again. */
  private int heat(int slot) {
    if (table.bytes(slot) == 0) {
      return HeatScale.UNSEEN;
    }
    float uses = table.uses(slot);
    return uses >= HOT_USES / 2 ? HeatScale.HOTTEST : HeatScale.of(uses, table.bytes(slot));
  }

  private void makeRoom() {
    while (keys > table.slots() * 3 / 4) {
      if (table.slots() < SLOTS) {
        rebuild(2 * table.slots(), 1);
      } else if (shift < MAX_SHIFT) {
        shift++;
        rebuild(SLOTS, 1);
      } else {
        rebuild(SLOTS, 0.5f);
      }
    }
  }

  private void rebuild(int slots, float factor) {
    var next = new SampledKeys(slots);
    keys = 0;
    for (int slot = 0; slot < table.slots(); slot++) {
      int tag = table.tag(slot);
      float uses = table.uses(slot) * factor;
      if (tag >>> 27 > shift && uses >= FORGOTTEN_USES) {
        int place = next.slot(tag);
        next.set(place, tag, uses, table.bytes(slot), table.isChanged(slot));
        next.setFilledTick(place, table.filledTick(slot));
        keys++;
      }
    }
    table = next;
    Arrays.fill(bytesByHeat, 0);
    for (int slot = 0; slot < slots; slot++) {
      tally(slot, 1);
    }
  }
}
