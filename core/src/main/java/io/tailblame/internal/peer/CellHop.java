package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.policy.Reach;

/**
 * Decides whether one backend's misses stop at their cell's home on the way to another cell.
 * Guarded by the pool's lock.
 *
 * <p>That stop saves bytes between zones if the cell has a copy, and otherwise adds a round trip. A
 * page's slowest lookup is usually one that is fetched, so the trip costs most where fetches are
 * many. So a backend's misses go straight to the fleet home if many of them end in a fetch, or if
 * the cell seldom has their keys. That costs the backend nothing.
 *
 * <p>A {@linkplain Reach#isSample sample} of the keys always stops. A server judges by the asks for
 * those, so skipping the rest cannot make the stop look worse. See
 * journal/straight-to-the-fleet-home.md.
 */
final class CellHop {
  private static final int SMOOTHING = 128;

  /** The stop is skipped if it serves less than this part of its asks. */
  private static final double POOR = 0.3;

  /** So it is if more than this part of the misses are fetched. */
  private static final double OFTEN_FETCHED = 0.33;

  /** It is made again once it is this many times better than both. */
  private static final double HYSTERESIS = 1.3;

  private double served = 1;
  private double fetched;
  private boolean skipped;

  /** Notes an ask of this server as the key's home in its cell. */
  void asked(Key key, boolean fleetHomeIsElsewhere, boolean held) {
    if (!Reach.isSample(key)) {
      return;
    }
    if (fleetHomeIsElsewhere) {
      served += ((held ? 1 : 0) - served) / SMOOTHING;
    } else {
      fetched += ((held ? 0 : 1) - fetched) / SMOOTHING;
    }
    double margin = skipped ? HYSTERESIS : 1;
    skipped = served < POOR * margin || fetched * margin > OFTEN_FETCHED;
  }

  boolean isSkippedBy(Key key) {
    return skipped && !Reach.isSample(key);
  }
}
