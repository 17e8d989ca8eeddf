package io.tailblame.internal.store;

/**
 * The sizes that entries are rounded up to: steps of 8 bytes up to 256, and then 16 steps to each
 * doubling, which wastes about 2% on average. Class 0 has no size.
 */
final class SizeClass {
  static final int COUNT = 256;

  private SizeClass() {}

  /** Returns the smallest class that holds {@code bytes}. */
  static int of(int bytes) {
    int units = (bytes + 7) >>> 3;
    if (units <= 32) {
      return units;
    }
    int shift = 27 - Integer.numberOfLeadingZeros(units - 1);
    return 16 * shift + ((units - 1) >>> shift) + 1;
  }

  static int bytes(int sizeClass) {
    return sizeClass <= 32 ? sizeClass << 3 : (16 + (sizeClass & 15)) << ((sizeClass >>> 4) + 2);
  }
}
