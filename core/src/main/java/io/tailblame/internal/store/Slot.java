package io.tailblame.internal.store;

/**
 * The 64 bits that the index keeps for a key. From the top:
 *
 * <pre>
 * tag 14 | tier 1 | size class 8 | ordinal 29 | history 12
 * </pre>
 *
 * <p>Tier and size class name a slab, and the ordinal an entry in it. A <em>ghost</em> remembers
 * the history of a key that has no entry: its size class is 0, and it has the low bits of the key's
 * hash in place of an ordinal. An empty slot is all zeros, which no history is.
 */
final class Slot {
  static final long EMPTY = 0;
  static final int MAX_ORDINAL = (1 << 29) - 1;
  static final int SLABS = 2 * SizeClass.COUNT;

  private static final int ORDINAL_SHIFT = 12;
  private static final int SLAB_SHIFT = 41;
  private static final int TAG_SHIFT = 50;
  private static final long HISTORY_MASK = (1 << ORDINAL_SHIFT) - 1;

  private Slot() {}

  static long of(long hash, int slab, int ordinal, int history) {
    return (long) tag(hash) << TAG_SHIFT
        | (long) slab << SLAB_SHIFT
        | (long) ordinal << ORDINAL_SHIFT
        | history;
  }

  static long ghost(long hash, int tier, int history) {
    return of(hash, slab(tier, 0), (int) hash & MAX_ORDINAL, history);
  }

  /** Returns the tag of a slot, or of a key's hash. */
  static int tag(long slotOrHash) {
    return (int) (slotOrHash >>> TAG_SHIFT);
  }

  static int slab(int tier, int sizeClass) {
    return tier * SizeClass.COUNT + sizeClass;
  }

  static int slab(long slot) {
    return (int) (slot >>> SLAB_SHIFT) & (SLABS - 1);
  }

  static int tier(long slot) {
    return slab(slot) / SizeClass.COUNT;
  }

  static int sizeClass(long slot) {
    return slab(slot) & (SizeClass.COUNT - 1);
  }

  static boolean isLive(long slot) {
    return sizeClass(slot) != 0;
  }

  static boolean isGhostOf(long slot, long hash) {
    return (slot & ~HISTORY_MASK) == ghost(hash, tier(slot), 0) && slot != EMPTY;
  }

  /** Returns as much of its key's hash as a ghost knows, which is all that the index uses. */
  static long ghostHash(long ghost) {
    return (long) tag(ghost) << TAG_SHIFT | ordinal(ghost);
  }

  static int ordinal(long slot) {
    return (int) (slot >>> ORDINAL_SHIFT) & MAX_ORDINAL;
  }

  static long withOrdinal(long slot, int ordinal) {
    return of(slot, slab(slot), ordinal, history(slot));
  }

  static int history(long slot) {
    return (int) (slot & HISTORY_MASK);
  }

  static long withHistory(long slot, int history) {
    return (slot & ~HISTORY_MASK) | history;
  }
}
