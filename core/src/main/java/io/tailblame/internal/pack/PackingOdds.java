package io.tailblame.internal.pack;

/**
 * Says whether one backend's values of about some size are worth trying to pack. After n failures
 * in a row it passes over 2<sup>n - 4</sup> values, and at most 256. It is only a hint, so races on
 * it are harmless.
 */
final class PackingOdds {
  /** A shorter value has too few repeats within itself. */
  static final int MIN_BYTES = 256;

  private static final int FORGIVEN_FAILURES = 4;
  private static final int MOST_FAILURES = FORGIVEN_FAILURES + 8;
  private static final int AVERAGED_VALUES = 16;

  // By the size's highest bit.
  private final int[] failures = new int[Integer.SIZE];
  private final int[] toPassOver = new int[Integer.SIZE];
  private final float[] packedPart = new float[Integer.SIZE];

  boolean worthTrying(int sizeBytes) {
    if (sizeBytes < MIN_BYTES) {
      return false;
    }
    int band = bandOf(sizeBytes);
    if (toPassOver[band] <= 0) {
      return true;
    }
    toPassOver[band]--;
    return false;
  }

  /** Returns about what a value of this size would pack to, or 0 if none has been packed. */
  int expectedBytes(int sizeBytes) {
    return (int) (sizeBytes * packedPart[bandOf(sizeBytes)]);
  }

  void packed(int sizeBytes, int packedBytes) {
    int band = bandOf(sizeBytes);
    failures[band] = 0;
    packedPart[band] += ((float) packedBytes / sizeBytes - packedPart[band]) / AVERAGED_VALUES;
  }

  void failed(int sizeBytes) {
    int band = bandOf(sizeBytes);
    int inARow = Math.min(MOST_FAILURES, failures[band] + 1);
    failures[band] = inARow;
    toPassOver[band] = (1 << inARow) >> FORGIVEN_FAILURES;
  }

  /** Returns whether such values have packed lately. It passes over none. */
  boolean areGood(int sizeBytes) {
    return sizeBytes >= MIN_BYTES && failures[bandOf(sizeBytes)] < FORGIVEN_FAILURES;
  }

  private static int bandOf(int sizeBytes) {
    return Integer.numberOfLeadingZeros(sizeBytes | 1);
  }
}
