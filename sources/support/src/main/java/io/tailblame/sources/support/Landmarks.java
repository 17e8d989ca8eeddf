package io.tailblame.sources.support;

import java.util.Arrays;

/**
 * The latest offsets at which any relay's round has ended. Any thread may call it.
 *
 * <p>A database whose machine goes back to a snapshot with its memory keeps its epoch, and uses its
 * offsets again. If each round's offset is partly random, a position from the history that was
 * undone is none of these.
 */
public final class Landmarks {
  /** Half of this is kept at least, which is nearly two hours of two relays' rounds. */
  private static final int MOST = 1 << 18;

  private long[] offsets = new long[16];
  private int count;

  /** Adds one, unless it is not after the last. */
  public synchronized void add(long offset) {
    if (count > 0 && offset <= offsets[count - 1]) {
      return;
    }
    if (count == MOST) {
      count /= 2;
      System.arraycopy(offsets, count, offsets, 0, count);
    } else if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    offsets[count++] = offset;
  }

  public synchronized boolean contains(long offset) {
    return Arrays.binarySearch(offsets, 0, count, offset) >= 0;
  }

  public synchronized void clear() {
    count = 0;
  }
}
