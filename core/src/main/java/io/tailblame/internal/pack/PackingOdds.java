package io.tailblame.internal.pack;

/**
 * Says whether one backend's values of about some size are worth trying to pack. After n failures
 * in a row it passes over 2<sup>n - 4</sup> values, and at most 256. It is only a hint, so races on
 * it are harmless.
 */
final class PackingOdds {
  /** A shorter value saves little beside what its key and headers take. */
  static final int MIN_BYTES = 128;

  private static final int FORGIVEN_FAILURES = 4;
  private static final int MOST_FAILURES = FORGIVEN_FAILURES + 8;

  // By the size's highest bit.
  private final int[] failures = new int[Integer.SIZE];
  private final int[] toPassOver = new int[Integer.SIZE];

  boolean worthTrying(int sizeBytes) {
    if (sizeBytes < MIN_BYTES) {
      return false;
    }
    int band = Integer.numberOfLeadingZeros(sizeBytes);
    if (toPassOver[band] <= 0) {
      return true;
    }
    toPassOver[band]--;
    return false;
  }

  void tried(int sizeBytes, boolean packed) {
    int band = Integer.numberOfLeadingZeros(sizeBytes | 1);
    int inARow = packed ? 0 : Math.min(MOST_FAILURES, failures[band] + 1);
    failures[band] = inARow;
    toPassOver[band] = (1 << inARow) >> FORGIVEN_FAILURES;
  }

  /** Returns whether such values have packed lately. It passes over none. */
  boolean areGood(int sizeBytes) {
    return sizeBytes >= MIN_BYTES
        && failures[Integer.numberOfLeadingZeros(sizeBytes)] < FORGIVEN_FAILURES;
  }
}
