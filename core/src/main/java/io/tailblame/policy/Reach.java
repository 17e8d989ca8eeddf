package io.tailblame.policy;

import io.tailblame.data.Key;

/**
 * How far one backend's misses travel before they are fetched. Each key has a fixed place from 0 to
 * 1, which is the same on every server:
 *
 * <pre>
 * 0                 onServer                  inCell                     1
 * |--- fetched at once ---|--- asked of the cell ---|--- asked of the fleet ---|
 * </pre>
 *
 * @param onServer the part of the keys whose misses ask no peer
 * @param inCell the part whose misses ask no other cell, which includes those
 */
public record Reach(float onServer, float inCell) {
  /** Every miss goes as far as its fleet home. */
  public static final Reach FLEET = new Reach(0, 0);

  /** The keys from this place on make every hop, to show what each is worth. */
  public static final float MOST_SKIPPED = 15 / 16f;

  private static final int PLACES = 1 << 16;

  public Reach {
    if (!(onServer >= 0 && onServer <= inCell && inCell <= 1)) {
      throw new IllegalArgumentException(
          "a reach's parts must rise from 0 to 1, not be " + onServer + " and " + inCell);
    }
  }

  public boolean leavesServer(Key key) {
    return placeOf(key) >= onServer;
  }

  public boolean leavesCell(Key key) {
    return placeOf(key) >= inCell;
  }

  /** Returns whether a key is one of those that make every hop. */
  public static boolean isSample(Key key) {
    return placeOf(key) >= MOST_SKIPPED;
  }

  private static float placeOf(Key key) {
    return (key.hash() & (PLACES - 1)) / (float) PLACES;
  }
}
