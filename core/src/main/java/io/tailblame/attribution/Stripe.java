package io.tailblame.attribution;

import java.util.Arrays;

/**
 * The counts that every page adds to, kept apart for each of a few groups of threads so that pages
 * that only hit share no cache line. A page takes this lock once, as it ends.
 */
final class Stripe {
  /** A page packs three counts for each backend into one long, in fields of this many bits. */
  static final int FIELD_BITS = 21;

  private static final long FIELD_MASK = (1L << FIELD_BITS) - 1;
  private static final Counter[] FIELDS = {Counter.LOOKUPS, Counter.HITS, Counter.COPY_LOOKUPS};

  private final long[] pages = new long[LatencyScale.BUCKETS];
  private long[] lookups = new long[0];

  synchronized void addPage(long[] packed, int latencyBucket) {
    pages[latencyBucket]++;
    addLookups(packed);
  }

  synchronized void addLookups(long[] packed) {
    if (lookups.length < 3 * packed.length) {
      lookups = Arrays.copyOf(lookups, 3 * packed.length);
    }
    long[] sums = lookups;
    for (int slot = 0; slot < packed.length; slot++) {
      long fields = packed[slot];
      sums[3 * slot] += fields & FIELD_MASK;
      sums[3 * slot + 1] += (fields >>> FIELD_BITS) & FIELD_MASK;
      sums[3 * slot + 2] += fields >>> (2 * FIELD_BITS);
    }
  }

  synchronized void movePagesTo(long[] totals) {
    Arrays.setAll(totals, bucket -> totals[bucket] + pages[bucket]);
    Arrays.fill(pages, 0);
  }

  synchronized void moveLookupsTo(BackendRecorder backend) {
    int first = 3 * backend.slot;
    for (int field = 0; field < 3 && first < lookups.length; field++) {
      backend.add(FIELDS[field], lookups[first + field]);
      lookups[first + field] = 0;
    }
  }
}
