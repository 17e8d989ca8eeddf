package io.tailblame.internal.store;

/**
 * The least worthy few of a sample of one tier's entries, which are evicted together. A server's
 * processor cache is cold when it evicts, so most of the cost of one victim is shared by the rest.
 * The partition's lock guards it.
 */
final class Victims {
  static final int MOST = 8;

  /** In order of worth, the least first. */
  private final float[] worths = new float[MOST];

  private final long[] positions = new long[MOST];
  private int wanted = 1;
  private int count;

  /** Starts a new sample, of which so many are to be kept. */
  void restart(int newWanted) {
    wanted = newWanted;
    count = 0;
  }

  /** Returns the worth that an entry must be under to become one. */
  float bar() {
    return count < wanted ? Float.POSITIVE_INFINITY : worths[count - 1];
  }

  void offer(long position, float worth) {
    if (worth < bar()) {
      int place = Math.min(count, wanted - 1);
      count = place + 1;
      for (; place > 0 && worths[place - 1] > worth; place--) {
        worths[place] = worths[place - 1];
        positions[place] = positions[place - 1];
      }
      worths[place] = worth;
      positions[place] = position;
    }
  }

  int count() {
    return count;
  }

  long position(int victim) {
    return positions[victim];
  }

  /** Returns the worth of the best of them. There must be one. */
  float mostWorth() {
    return worths[count - 1];
  }

  /** Returns the worth of the middle one, or infinity if there is none. */
  float typicalWorth() {
    return count == 0 ? Float.POSITIVE_INFINITY : worths[count / 2];
  }
}
