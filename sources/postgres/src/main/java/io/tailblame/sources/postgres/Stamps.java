package io.tailblame.sources.postgres;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells a change table's positions from those of a history that was undone. Any thread may call it.
 *
 * <p>A machine that goes back to a snapshot with its memory uses its transactions' ids again. So
 * readers put a new random stamp in the head row each second, and an offset's low bits are the
 * stamp that its round saw.
 */
final class Stamps {
  static final int BITS = 16;

  /** The head row keeps this many, which reach back further than its changes do. */
  static final int KEPT = 100;

  /** An offset holds this many bits of the count of transactions. The epoch holds the rest. */
  static final int ENDED_BITS = 40;

  private static final int MOST_REMEMBERED = 8192;

  /**
   * The stamps that were in force up to each round that saw a new one, from the last such round.
   */
  private final NavigableMap<Long, List<Integer>> earlier = new TreeMap<>();

  private int latest = -1;

  static long offset(Snapshot snapshot, int stamp) {
    return lowBits(snapshot.ended(), ENDED_BITS) << BITS | stamp;
  }

  /** Returns whether the round that had this offset saw all that a snapshot did. */
  static boolean hasReached(long offset, Snapshot snapshot) {
    return lowBits(offset >> BITS, ENDED_BITS) >= lowBits(snapshot.ended(), ENDED_BITS);
  }

  /** Returns whether the head row, newest first, goes on from the one that was last noted. */
  synchronized boolean leadTo(List<Integer> stamps) {
    return latest < 0 || stamps.contains(latest);
  }

  synchronized void note(Snapshot round, List<Integer> stamps) {
    int known = stamps.indexOf(latest);
    if (known != 0) {
      List<Integer> since = known < 0 ? stamps : stamps.subList(0, known + 1);
      earlier.put(lowBits(round.ended(), ENDED_BITS), List.copyOf(since));
      latest = stamps.get(0);
    }
    if (earlier.size() > MOST_REMEMBERED) {
      earlier.pollFirstEntry();
    }
  }

  /** Returns whether some reader's round in this history could have had that offset. */
  synchronized boolean admit(long offset) {
    int stamp = (int) lowBits(offset, BITS);
    Map.Entry<Long, List<Integer>> span = earlier.ceilingEntry(lowBits(offset >> BITS, ENDED_BITS));
    return span == null ? stamp == latest : span.getValue().contains(stamp);
  }

  synchronized void clear() {
    earlier.clear();
    latest = -1;
  }

  private static long lowBits(long number, int bits) {
    return number & ((1L << bits) - 1);
  }
}
