package io.tailblame.policy;

/**
 * How one backend competes for space under {@link Allocation.Mode#LENDING}. Between the two bounds,
 * a store keeps the entries that save the most cost for each byte. Only the ratios of costs matter.
 * Its copies have their part of the share, and beyond that only space that nobody wants.
 *
 * @param leastMillionths the space that no other backend may take from it, copies included
 * @param mostMillionths beyond this it gets only space that no other backend wants
 * @param missCost the harm of one more fetch from the backend
 */
public record Terms(int leastMillionths, int mostMillionths, float missCost) {
  /** The lowest cost. */
  public static final float LEAST_COST = 1e-9f;

  /** The highest cost. */
  public static final float MOST_COST = 1;

  public Terms {
    if (leastMillionths < 0 || leastMillionths > mostMillionths || mostMillionths > Share.WHOLE) {
      throw new IllegalArgumentException(
          "a share cannot lie between " + leastMillionths + " and " + mostMillionths);
    }
    if (!(missCost >= LEAST_COST && missCost <= MOST_COST)) {
      throw new IllegalArgumentException("a cost must be from 1e-9 to 1, not " + missCost);
    }
  }

  /** Returns terms that guarantee a share, and count every miss alike beyond it. */
  public static Terms guaranteeing(int leastMillionths, int mostMillionths) {
    return new Terms(leastMillionths, mostMillionths, MOST_COST);
  }
}
