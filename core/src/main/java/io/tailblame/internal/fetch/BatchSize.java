package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Learns how many keys of a minor page may leave in one batch. Guarded by its {@link Fetcher}.
 *
 * <p>If a batch's values come one by one, so do the fetches. A batch that is answered whole may be
 * one piece of work, which splitting would only multiply. Or the backend may work on each key, and
 * keep later requests waiting meanwhile. So a size is cut only once a slow batch is seen to have
 * held up a later fetch. See journal/bugs/minor-batches-slow-other-pages.md.
 */
final class BatchSize {
  // A batch was answered whole if so many values came within this part of its time.
  private static final int KEYS_OF_A_WHOLE = 4;
  private static final double SPREAD_OF_A_WHOLE = 1 / 32.0;

  /** Reading one large answer can take this long. */
  private static final long READING_NANOS = MILLISECONDS.toNanos(5);

  private static final double GROWTH = 1.25;

  private final Baseline baseline;
  private boolean isAnsweredWhole = true;
  private double mostKeys = Integer.MAX_VALUE;

  // When the last slow batch of a minor page was out, and how many of its keys would be prompt.
  private long slowSentNanos = Long.MAX_VALUE;
  private long slowEndedNanos;
  private double promptKeys;

  BatchSize(Baseline baseline) {
    this.baseline = baseline;
  }

  int keys() {
    return isAnsweredWhole ? (int) mostKeys : 1;
  }

  /**
   * Takes how long the first and the last value of any page's batch took. Returns whether batches
   * have just turned out to be answered whole.
   */
  boolean answered(int keys, long firstNanos, long lastNanos) {
    boolean wasWhole = isAnsweredWhole;
    long spreadNanos = lastNanos - firstNanos;
    if (spreadNanos > firstNanos / 2 + READING_NANOS) {
      isAnsweredWhole = false;
    } else if (keys >= KEYS_OF_A_WHOLE && spreadNanos < SPREAD_OF_A_WHOLE * lastNanos) {
      isAnsweredWhole = true;
    }
    return isAnsweredWhole && !wasWhole;
  }

  /**
   * Takes a minor batch's time. A queue that all fetches share is in the mean, and cuts nothing.
   */
  void minorAnswered(int keys, long tookNanos, double allowedNanos, long nowNanos) {
    if (!isAnsweredWhole) {
      return;
    }
    if (tookNanos > baseline.meanNanos() + allowedNanos) {
      slowSentNanos = nowNanos - tookNanos;
      slowEndedNanos = nowNanos;
      promptKeys = Math.max(1, keys * (baseline.meanNanos() + allowedNanos / 2) / tookNanos);
    } else if (tookNanos < baseline.calmNanos() + allowedNanos / 2) {
      mostKeys = Math.max(mostKeys, GROWTH * keys + 1);
    }
  }

  /** Takes when a late fetch left, and when the last prompt one did. */
  void wasLate(long sentNanos, long promptSentNanos) {
    if (promptSentNanos < slowSentNanos
        && slowSentNanos < sentNanos
        && sentNanos < slowEndedNanos) {
      mostKeys = Math.min(mostKeys, promptKeys);
    }
  }
}
