package io.tailblame.lab.check;

import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * One backend's acknowledged writes, recorded in any order. Any thread may call it.
 *
 * <p>A write matters only if no higher version was acknowledged as early. Those that matter rise in
 * both version and time, so a read is judged by a binary search, even when a storm has left its key
 * thousands of versions behind. A read of the current version takes no lock.
 */
final class WriteHistory {
  record Write(long version, long acknowledgedNanos) {}

  private static final int LOW_KEYS = 1 << 16;

  /** Most reads are of low keys. Their highest versions lie side by side, to spare cache misses. */
  private final AtomicLongArray highestOfLow = new AtomicLongArray(LOW_KEYS);

  private final ConcurrentHashMap<Long, Steps> byKey = new ConcurrentHashMap<>();

  void add(long key, long version, long acknowledgedNanos) {
    byKey.computeIfAbsent(key, unused -> new Steps()).add(version, acknowledgedNanos);
    if (isLow(key)) {
      highestOfLow.accumulateAndGet((int) key, version, Math::max);
    }
  }

  /** Returns the first write to be acknowledged that is newer than {@code version}, if any. */
  @Nullable Write replacing(long key, long version) {
    if (isLow(key) && highestOfLow.get((int) key) <= version) {
      return null;
    }
    Steps steps = byKey.get(key);
    return steps == null || steps.highest <= version ? null : steps.firstAbove(version);
  }

  private static boolean isLow(long key) {
    return key >= 0 && key < LOW_KEYS;
  }

  /** The writes of one key that matter, as pairs of version and time. */
  private static final class Steps {
    volatile long highest = Long.MIN_VALUE;
    private long[] pairs = new long[2];
    private int end;

    synchronized void add(long version, long nanos) {
      int above = version > highest ? end : placeAbove(version);
      if (above < end && pairs[above + 1] <= nanos) {
        return;
      }
      int at = above;
      while (at > 0 && pairs[at - 1] >= nanos) {
        at -= 2;
      }
      if (end == pairs.length && at == above) {
        pairs = Arrays.copyOf(pairs, 2 * end);
      }
      System.arraycopy(pairs, above, pairs, at + 2, end - above);
      end += at + 2 - above;
      pairs[at] = version;
      pairs[at + 1] = nanos;
      highest = pairs[end - 2];
    }

    synchronized Write firstAbove(long version) {
      int at = placeAbove(version);
      return new Write(pairs[at], pairs[at + 1]);
    }

    private int placeAbove(long version) {
      int low = 0;
      int high = end / 2;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (pairs[2 * middle] <= version) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return 2 * low;
    }
  }
}
