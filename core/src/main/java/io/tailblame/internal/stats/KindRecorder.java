package io.tailblame.internal.stats;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the pages of one kind, and their lookups. Each kind has its own stripes, so a page costs
 * the same whatever its kind. Pages call it from any thread, and the rest is under the lock of its
 * {@link Recorder}.
 */
final class KindRecorder {
  private static final int STRIPES =
      Integer.highestOneBit(4 * Runtime.getRuntime().availableProcessors() - 1);

  final LongAdder thinPages = new LongAdder();
  volatile boolean isMain = true;
  volatile long goalNanos = Long.MAX_VALUE;

  private final Stripe[] stripes = new Stripe[STRIPES];
  private final long[] pages = new long[LatencyScale.BUCKETS];
  private final Map<String, Long> lookups = new HashMap<>();
  private final Map<String, Long> slowBy = new ConcurrentHashMap<>();
  private final Map<String, Long> failedBy = new ConcurrentHashMap<>();

  KindRecorder() {
    Arrays.setAll(stripes, i -> new Stripe());
  }

  Stripe stripe() {
    return stripes[Recorder.threadNumber() & (STRIPES - 1)];
  }

  void slowBy(BackendRecorder backend) {
    slowBy.merge(backend.name, 1L, Long::sum);
  }

  void failedBy(BackendRecorder backend) {
    failedBy.merge(backend.name, 1L, Long::sum);
  }

  /** Adds the pages that have ended since the last call to its own counts, and to these. */
  void movePagesTo(long[] totals) {
    long[] moved = new long[LatencyScale.BUCKETS];
    for (Stripe stripe : stripes) {
      stripe.movePagesTo(moved);
    }
    Arrays.setAll(pages, bucket -> pages[bucket] + moved[bucket]);
    Arrays.setAll(totals, bucket -> totals[bucket] + moved[bucket]);
  }

  /** Does the same for their lookups. */
  void moveLookupsTo(Collection<BackendRecorder> backends) {
    for (BackendRecorder backend : backends) {
      long moved = 0;
      for (Stripe stripe : stripes) {
        moved += stripe.moveLookupsTo(backend);
      }
      if (moved > 0) {
        lookups.merge(backend.name, moved, Long::sum);
      }
    }
  }

  void forget(BackendRecorder backend) {
    lookups.remove(backend.name);
    slowBy.remove(backend.name);
    failedBy.remove(backend.name);
  }

  KindMeasurements measure() {
    return new KindMeasurements(Counts.of(pages), thinPages.sum(), lookups, slowBy, failedBy);
  }
}
