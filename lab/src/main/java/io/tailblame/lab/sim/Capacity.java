package io.tailblame.lab.sim;

/**
 * What each simulated server's link and event loop can do.
 *
 * @param linkBytesASecond what it can send to its peers, and what it can receive from them
 * @param frameNanos how long its loop takes to send a frame to a peer, or to receive one
 * @param lookupNanos how long its loop takes over a lookup
 */
public record Capacity(long linkBytesASecond, long frameNanos, long lookupNanos) {
  /** A link of 1 GB a second, and code that takes no time. */
  public static final Capacity USUAL = new Capacity(1 << 30, 0, 0);

  /** Fetched values share a narrow link, or the backends would be a free way round it. */
  boolean linkCarriesFetches() {
    return linkBytesASecond < USUAL.linkBytesASecond;
  }

  boolean codeTakesTime() {
    return frameNanos > 0 || lookupNanos > 0;
  }
}
