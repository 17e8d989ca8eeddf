package io.tailblame.internal.stats;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A row of counts that any thread may add to. Threads write to copies of their own, made when first
 * needed, so that a miss does not have to fetch each count from the core that last changed it.
 */
final class StripedCounts {
  private static final int STRIPES = 16;

  /** Unused counts at each end, which keep other objects off the row's cache lines. */
  private static final int PADDING = 8;

  private final AtomicReferenceArray<AtomicLongArray> rows = new AtomicReferenceArray<>(STRIPES);
  private final int length;

  StripedCounts(int length) {
    this.length = length;
  }

  void add(int index, long amount) {
    int stripe = Recorder.threadNumber() & (STRIPES - 1);
    if (rows.get(stripe) == null) {
      rows.compareAndSet(stripe, null, new AtomicLongArray(length + 2 * PADDING));
    }
    rows.get(stripe).addAndGet(PADDING + index, amount);
  }

  long sum(int index) {
    long sum = 0;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      AtomicLongArray row = rows.get(stripe);
      sum += row == null ? 0 : row.get(PADDING + index);
    }
    return sum;
  }

  Counts sums() {
    long[] sums = new long[length];
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      AtomicLongArray row = rows.get(stripe);
      for (int index = 0; row != null && index < length; index++) {
        sums[index] += row.get(PADDING + index);
      }
    }
    return Counts.of(sums);
  }
}
