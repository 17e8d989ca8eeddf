package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, in fixed space, the latest mark put on each key. Keys share slots, so an answer may be
 * later than the truth but is never earlier. Not thread-safe.
 */
final class RecentKeys {
  private static final int SLOTS = 4096;

  private long @Nullable [] marks;

  void mark(Key key, long mark) {
    if (marks == null) {
      marks = new long[SLOTS];
      Arrays.fill(marks, Long.MIN_VALUE);
    }
    marks[slot(key)] = mark;
  }

  /** Returns {@link Long#MIN_VALUE} for a key that was never marked. */
  long latest(Key key) {
    return marks == null ? Long.MIN_VALUE : marks[slot(key)];
  }

  void clear() {
    marks = null;
  }

  private static int slot(Key key) {
    return (int) key.hash() & (SLOTS - 1);
  }
}
