package io.tailblame.internal.stats;

/**
 * Classes of keys by recent uses per byte, each twice as hot as the one before. A store that keeps
 * the hottest keys fills its space from the last class down, so uses and bytes by class make a miss
 * curve.
 */
public final class HeatScale {
  /** Uses of a key never seen before, or long forgotten. No space would have made them hits. */
  public static final int UNSEEN = 0;

  /** Uses of a key that changed or expired since its last use. Space does not help here either. */
  public static final int CHANGED = 1;

  /** The first class that space can cure. */
  public static final int COLDEST = 2;

  /** Keys so hot that their uses go uncounted: they are whatever the other classes leave over. */
  public static final int HOTTEST = 27;

  public static final int CLASSES = HOTTEST + 1;

  /** The base-2 logarithm of the uses per byte of {@link #COLDEST}. */
  private static final int COLDEST_EXPONENT = -24;

  private HeatScale() {}

  static int of(float uses, int bytes) {
    int heat = COLDEST + Math.getExponent(uses / bytes) - COLDEST_EXPONENT;
    return Math.max(COLDEST, Math.min(HOTTEST - 1, heat));
  }
}
