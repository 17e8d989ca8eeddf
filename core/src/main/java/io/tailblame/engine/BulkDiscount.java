package io.tailblame.engine;

/**
 * What a page saves on many fetches from one backend. Where pages have dozens of misses, no price
 * that is worth naming would fit them. But a page saves only as much as the usual page, so a large
 * page among small ones pays in full, and is refused first.
 *
 * <p>Thread-safe. A race only loses a sample.
 */
final class BulkDiscount {
  // Past so many fetches, their cost grows only by this power of their number.
  private static final double FULL_PRICE_KEYS = 5;
  private static final double POWER_BEYOND = 0.1;

  /** The usual page is the geometric mean of about so many. */
  private static final int PAGES = 32;

  private volatile double logOfUsualMisses = Double.POSITIVE_INFINITY;

  /** Notes a round that has so many misses, with some at this backend. */
  void sawRound(int misses) {
    double log = Math.log(misses);
    double usual = logOfUsualMisses;
    logOfUsualMisses = Double.isInfinite(usual) ? log : usual + (log - usual) / PAGES;
  }

  /** Returns the part of their prices that a page pays for so many fetches. */
  double partPaid(long fetches) {
    double keys = Math.min((double) fetches, Math.exp(logOfUsualMisses));
    return Math.min(1, Math.pow(FULL_PRICE_KEYS / keys, 1 - POWER_BEYOND));
  }
}
