package io.tailblame.internal.fetch;

/**
 * The prices that say more than an amount. Each is above 0, since that means no price, and far too
 * small for any page to notice.
 */
public final class Quote {
  /** The fetch is under way, or so many pages want it that it is worth making for any of them. */
  public static final double SHARED = 0x1p-100;

  /** This server has no price for the backend, though another server may. */
  public static final double UNPRICED = 0x1p-90;

  private Quote() {}

  /** Returns whether a price is a real one. */
  public static boolean charges(double price) {
    return price > UNPRICED;
  }
}
