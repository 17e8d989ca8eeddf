package io.tailblame.disk;

import static io.tailblame.disk.Geometry.UNIT;

/**
 * What the {@link Index} knows of a value, in one word.
 *
 * <pre>position in units 35 | size in units 17 | shelf's number 10 | reads 2</pre>
 *
 * A value that is still queued has no size, and a ticket in the place of its position. Shelves are
 * numbered from 1, so no slot is {@link #NONE}.
 */
final class Slot {
  static final long NONE = 0;
  static final int MAX_SHELF = (1 << 10) - 1;

  private static final int MAX_READS = 3;
  private static final int SHELF_SHIFT = 2;
  private static final int SIZE_SHIFT = 12;
  private static final int POSITION_SHIFT = 29;

  private Slot() {}

  static long placed(int shelf, long position, int recordBytes) {
    return queued(shelf, position / UNIT) | (long) (recordBytes / UNIT) << SIZE_SHIFT;
  }

  static long queued(int shelf, long ticket) {
    return ticket << POSITION_SHIFT | (long) shelf << SHELF_SHIFT;
  }

  static long position(long slot) {
    return (slot >>> POSITION_SHIFT) * UNIT;
  }

  static int recordBytes(long slot) {
    return (int) ((slot & ((1 << POSITION_SHIFT) - 1)) >>> SIZE_SHIFT) * UNIT;
  }

  static boolean isPlaced(long slot) {
    return recordBytes(slot) > 0;
  }

  static int shelf(long slot) {
    return (int) (slot >>> SHELF_SHIFT) & MAX_SHELF;
  }

  static int reads(long slot) {
    return (int) slot & MAX_READS;
  }

  static long readOnceMore(long slot) {
    return reads(slot) == MAX_READS ? slot : slot + 1;
  }

  /** Returns the slot without its reads, which names one write of one value. */
  static long identity(long slot) {
    return slot & ~MAX_READS;
  }
}
