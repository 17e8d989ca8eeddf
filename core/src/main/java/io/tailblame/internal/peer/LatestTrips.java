package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/** The last few trips to this cell's servers, and to the others. Guarded by the pool's lock. */
final class LatestTrips {
  private static final long RECENT_NANOS = MILLISECONDS.toNanos(500);
  private static final long NONE = Long.MAX_VALUE;

  private final AtOneDistance withinCell = new AtOneDistance();
  private final AtOneDistance betweenCells = new AtOneDistance();

  void add(Peer peer, long tripNanos, long nowNanos) {
    (peer.inCell ? withinCell : betweenCells).add(tripNanos, nowNanos);
  }

  /**
   * Returns the smaller of the two medians, or 0 if no trip is recent. This server's own link
   * delays every answer, while one between zones leaves the cell's prompt.
   */
  long medianNanos(long nowNanos) {
    long nanos = Math.min(withinCell.medianNanos(nowNanos), betweenCells.medianNanos(nowNanos));
    return nanos == NONE ? 0 : nanos;
  }

  private static final class AtOneDistance {
    private final long[] nanos = new long[15];
    private int next;
    private long addedNanos = Long.MIN_VALUE;

    void add(long tripNanos, long nowNanos) {
      nanos[next] = tripNanos;
      next = (next + 1) % nanos.length;
      addedNanos = nowNanos;
    }

    long medianNanos(long nowNanos) {
      if (addedNanos < nowNanos - RECENT_NANOS) {
        return NONE;
      }
      long[] sorted = nanos.clone();
      Arrays.sort(sorted);
      return sorted[sorted.length / 2];
    }
  }
}
