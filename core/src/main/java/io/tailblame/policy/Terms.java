package io.tailblame.policy;

/**
 * How one backend competes for space under {@link Allocation.Mode#LENDING}. Between the two bounds,
 * a store keeps the entries that save the most cost for each byte. Only the ratios of costs matter.
 *
 * @param leastMillionths the space that no other backend may take from it, copies included
 * @param mostMillionths beyond this it gets only space that no other backend wants
 * @param missCost the harm of one more fetch from the backend
 * @param hopCost the harm of one more request to a key's home
 */
public record Terms(int leastMillionths, int mostMillionths, float missCost, float hopCost) {
  /** The lowest cost. */
  public static final float LEAST_COST = 1e-9f;

  /** The highest cost. */
  public static final float MOST_COST = 1;

  public Terms {
    if (leastMillionths < 0 || leastMillionths > mostMillionths || mostMillionths > Share.WHOLE) {
      throw new IllegalArgumentException(
          "a share cannot lie between " + leastMillionths + " and " + mostMillionths);
    }
    if (!(Math.min(missCost, hopCost) >= LEAST_COST && Math.max(missCost, hopCost) <= MOST_COST)) {
      throw new IllegalArgumentException(
          "costs must be from 1e-9 to 1, not " + missCost + " and " + hopCost);
    }
  }

  /** Returns terms that guarantee a share, and count every miss alike beyond it. */
  public static Terms guaranteeing(int leastMillionths, int mostMillionths) {
    return new Terms(leastMillionths, mostMillionths, MOST_COST, MOST_COST);
  }
}
