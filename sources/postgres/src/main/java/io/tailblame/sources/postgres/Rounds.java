package io.tailblame.sources.postgres;

import java.util.Arrays;

/**
 * Where and when this relay's latest rounds ended. Any thread may call it.
 *
 * <p>A database whose machine goes back to a snapshot with its memory keeps its epoch, and uses its
 * offsets again, but passes them at other times. A {@link Marker}'s offset shows its time, so
 * another relay's round must fit between two of these.
 */
final class Rounds {
  /** Half of this is kept at least, which is nearly two hours. */
  private static final int MOST = 1 << 17;

  /** A marker's time is read just after it is written, so two can be out of order. */
  private static final int SLACK_TICKS = 1;

  private long[] offsets = new long[16];
  private long[] ticks = new long[16];
  private int count;
  private boolean hasForgotten;

  /** Takes a round that ended after all the others. */
  synchronized void add(long offset, long tick) {
    if (count == MOST) {
      count /= 2;
      System.arraycopy(offsets, count, offsets, 0, count);
      System.arraycopy(ticks, count, ticks, 0, count);
      hasForgotten = true;
    } else if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
      ticks = Arrays.copyOf(ticks, 2 * count);
    }
    offsets[count] = offset;
    ticks[count++] = tick;
  }

  /**
   * Returns whether some relay's round in this history could have had that offset. Nothing is known
   * of the times before the first round, as when a slot is taken over, or during the current one.
   */
  synchronized boolean admit(long offset) {
    int found = Arrays.binarySearch(offsets, 0, count, offset);
    int next = -found - 1;
    if (found >= 0 || next == count) {
      return true;
    }
    return next == 0
        ? !hasForgotten
        : Marker.mayBeBetween(offset, ticks[next - 1] - SLACK_TICKS, ticks[next] + SLACK_TICKS);
  }

  synchronized void clear() {
    count = 0;
    hasForgotten = false;
  }
}
