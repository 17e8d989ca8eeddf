package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.policy.Reach;

/**
 * Decides whether one backend's misses stop at their cell's home on the way to another cell.
 * Guarded by the pool's lock.
 *
 * <p>That stop saves bytes between zones only if the cell has a copy. Where it seldom has, as for
 * keys that few pages share, the stop just adds two hops to the page's slowest lookup. Such misses
 * go straight to the fleet home, which costs the backend nothing.
 *
 * <p>A {@linkplain Reach#isSample sample} of the keys always stops. A server judges by those that
 * stop at it, so skipping the rest cannot make the stop look worse. See
 * journal/straight-to-the-fleet-home.md.
 */
final class CellHop {
  private static final int SMOOTHING = 128;

  /** The stop is skipped if it serves less than this part of its asks. */
  private static final double POOR = 0.3;

  /** It is made again once it is this many times better than that. */
  private static final double HYSTERESIS = 1.3;

  private double served = 1;
  private boolean skipped;

  /** Notes a stop at this server, for a key whose fleet home is in another cell. */
  void stoppedHere(Key key, boolean hit) {
    if (Reach.isSample(key)) {
      served += ((hit ? 1 : 0) - served) / SMOOTHING;
      skipped = served < POOR * (skipped ? HYSTERESIS : 1);
    }
  }

  boolean isSkippedBy(Key key) {
    return skipped && !Reach.isSample(key);
  }
}
