package io.tailblame.internal.fetch;

import java.util.List;

/**
 * How much a page's misses matter, as a number that fits in two bytes. A higher one goes first.
 *
 * <pre>
 * rank 8 bits, signed | lot 6 bits | terms 2 bits
 * </pre>
 *
 * <p>The <em>rank</em> is that of the page's kind, and is 0 for the main kind. A page of a lower
 * rank is <em>minor</em>, and one of a higher rank is <em>major</em>. The <em>lot</em> is drawn
 * once for each page. All of a page's misses carry it, so the servers that must hold misses back
 * hold back the same pages' misses, and need not agree on that first.
 */
public final class Standing {
  /** What a server that would have to fetch does about its price, if the miss asks for that. */
  public enum Terms {
    /** The page knows of no price. A price is named if there is one. */
    UNAWARE,
    /** The page decides once it has all its prices, so one is named even if the fetch is free. */
    TOGETHER,
    /** It is the page's only miss, so the server decides for the page, with no round trip. */
    ALONE
  }

  private static final List<Terms> TERMS = List.of(Terms.values());
  private static final int TERMS_BITS = 2;
  private static final int TERMS_MASK = (1 << TERMS_BITS) - 1;
  static final int LOTS = 256;

  /** That of a miss which is no page's, or whose server does not say. */
  public static final int USUAL = LOTS / 2;

  /** The store is told of the uses of one minor page in this many. */
  private static final int MINOR_DISCOUNT = 16;

  private static final double PURSE_A_RANK = 64;

  /** Lower ranks have this rank's purse, which still pays for any number of {@link Quote}s. */
  private static final int POOREST_RANK = -8;

  /** Pages that cost the same do not all turn too dear at one price. */
  private static final double PURSE_SPREAD = 0.1;

  private Standing() {}

  /** Takes a number that differs from page to page, from which the lot is drawn. */
  public static int of(int rank, long pagesOwn) {
    int lot = (int) ((pagesOwn * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - Byte.SIZE));
    return rank * LOTS + (lot & ~TERMS_MASK);
  }

  /** Returns the standing of a page's miss that has these terms. */
  public static int on(Terms terms, int standing) {
    return standing | TERMS.indexOf(terms);
  }

  static Terms termsOf(int standing) {
    return TERMS.get((standing & TERMS_MASK) % TERMS.size());
  }

  /**
   * Returns how much a page may spend on its fetches at {@linkplain Overload overloaded} backends.
   */
  public static double purse(int standing) {
    double lot = (double) Math.floorMod(standing & ~TERMS_MASK, LOTS) / LOTS;
    return Math.pow(PURSE_A_RANK, Math.max(POOREST_RANK, rankOf(standing)))
        * (1 + PURSE_SPREAD * (lot - 0.5));
  }

  public static int rankOf(int standing) {
    return Math.floorDiv(standing, LOTS);
  }

  /** Returns whether its page waits for a price, or for word that there is none, from each miss. */
  public static boolean gathersPrices(int standing) {
    return termsOf(standing) == Terms.TOGETHER;
  }

  public static boolean isMinor(int standing) {
    return standing < 0;
  }

  static boolean isMajor(int standing) {
    return standing >= LOTS;
  }

  /** Returns whether a lookup is hidden from the store, so that a crawler's keys earn no space. */
  public static boolean isOverlooked(int standing) {
    return isMinor(standing) && !isOneIn(MINOR_DISCOUNT, standing);
  }

  /** Returns true, by its lot, for one page in so many. That must be a power of two, up to 64. */
  public static boolean isOneIn(int pages, int standing) {
    return (standing >> TERMS_BITS) % pages == 0;
  }
}
