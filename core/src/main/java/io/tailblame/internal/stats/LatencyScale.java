package io.tailblame.internal.stats;

/** The latency buckets of every report: four to each doubling, from 66 µs to 15 s. */
public final class LatencyScale {
  private static final int FIRST_BIT = 16;
  private static final int DOUBLINGS = 18;

  /** The first bucket starts at zero, and the one before {@link #FAILED} has no upper limit. */
  public static final int BUCKETS = 4 * DOUBLINGS + 1;

  /** The last bucket holds failed pages, which so rank above every page that was served. */
  public static final int FAILED = BUCKETS - 1;

  private LatencyScale() {}

  public static int bucket(long nanos) {
    if (nanos < 1L << FIRST_BIT) {
      return 0;
    }
    int bit = 63 - Long.numberOfLeadingZeros(nanos);
    int quarter = (int) (nanos >>> (bit - 2)) & 3;
    return Math.min(FAILED - 1, 1 + 4 * (bit - FIRST_BIT) + quarter);
  }

  /** Returns where a bucket starts. That of {@link #BUCKETS} is where the scale ends. */
  public static long startNanos(int bucket) {
    return bucket == 0 ? 0 : (4L + (bucket - 1) % 4) << (FIRST_BIT - 2 + (bucket - 1) / 4);
  }
}
