package io.tailblame.internal.stats;

import java.util.Arrays;

/** Sampled hits that one group of threads has not yet had counted. Any thread may call it. */
final class PendingHits {
  private static final int MAX_HITS = 64;
  private static final long[] NONE = {};

  private final long[] hits = new long[MAX_HITS];
  private int count;

  /** Returns false if there is no room. */
  synchronized boolean offer(long hit) {
    if (count == MAX_HITS) {
      return false;
    }
    hits[count++] = hit;
    return true;
  }

  synchronized long[] takeAll() {
    long[] all = count == 0 ? NONE : Arrays.copyOf(hits, count);
    count = 0;
    return all;
  }
}
