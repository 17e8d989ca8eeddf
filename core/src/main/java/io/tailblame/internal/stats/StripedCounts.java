package io.tailblame.internal.stats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A row of counts that any thread may add to. Threads write to copies of their own, made when first
 * needed, so that a miss does not have to fetch each count from the core that last changed it.
 *
 * <p>The copies are plain arrays. At a few hundred pages a second the processor's caches are cold,
 * and each object on the way to a count is one more wait for memory.
 */
final class StripedCounts {
  private static final int STRIPES = 16;

  /** Unused counts at each end, which keep other objects off the row's cache lines. */
  private static final int PADDING = 8;

  private static final VarHandle ROW = MethodHandles.arrayElementVarHandle(long[][].class);
  private static final VarHandle COUNT = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[][] rows = new long[STRIPES][];
  private final int length;

  StripedCounts(int length) {
    this.length = length;
  }

  void add(int index, long amount) {
    int stripe = Recorder.threadNumber() & (STRIPES - 1);
    if (row(stripe) == null) {
      ROW.compareAndSet(rows, stripe, null, new long[length + 2 * PADDING]);
    }
    COUNT.getAndAdd(row(stripe), PADDING + index, amount);
  }

  long sum(int index) {
    long sum = 0;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      long[] row = row(stripe);
      sum += row == null ? 0 : (long) COUNT.getAcquire(row, PADDING + index);
    }
    return sum;
  }

  /** Returns {@code count} counts, starting at an index. */
  Counts sums(int first, int count) {
    long[] sums = new long[count];
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      long[] row = row(stripe);
      for (int i = 0; row != null && i < count; i++) {
        sums[i] += (long) COUNT.getAcquire(row, PADDING + first + i);
      }
    }
    return Counts.of(sums);
  }

  private long @Nullable [] row(int stripe) {
    return (long[]) ROW.getAcquire(rows, stripe);
  }
}
