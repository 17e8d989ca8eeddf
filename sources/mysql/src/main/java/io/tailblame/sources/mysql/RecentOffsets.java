package io.tailblame.sources.mysql;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.time.Clock;
import java.util.Arrays;

/**
 * The latest of a rising series of offsets. Any thread may call it.
 *
 * <p>It keeps at least the last 32,768. It also keeps the last two minutes', up to half a million.
 */
final class RecentOffsets {
  private static final int FEWEST = 1 << 15;
  private static final int MOST = 1 << 19;
  private static final long KEPT_NANOS = MINUTES.toNanos(2);

  private long[] older = {};
  private long[] newer = new long[16];
  private int count;
  private long turnedNanos = Clock.SYSTEM.nanos();

  /** Ignores an offset that is not the highest yet. */
  synchronized void add(long offset) {
    if (count > 0 && offset <= newer[count - 1]) {
      return;
    }
    if (count == newer.length) {
      makeRoom();
    }
    newer[count++] = offset;
  }

  private void makeRoom() {
    long nowNanos = Clock.SYSTEM.nanos();
    if (count == MOST || (count >= FEWEST && nowNanos - turnedNanos > KEPT_NANOS)) {
      older = newer;
      newer = new long[FEWEST];
      count = 0;
      turnedNanos = nowNanos;
    } else {
      newer = Arrays.copyOf(newer, 2 * count);
    }
  }

  synchronized boolean contains(long offset) {
    return Arrays.binarySearch(newer, 0, count, offset) >= 0
        || Arrays.binarySearch(older, offset) >= 0;
  }

  synchronized void forgetAfter(long offset) {
    count = countUpTo(offset, newer, count);
    older = Arrays.copyOf(older, countUpTo(offset, older, older.length));
  }

  private static int countUpTo(long offset, long[] sorted, int length) {
    int found = Arrays.binarySearch(sorted, 0, length, offset);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
