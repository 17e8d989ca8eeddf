package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How long a fetch that this server sent now would wait. Guarded by its {@link Fetcher}.
 *
 * <p>A value tells of the queue as it was when its fetch left, so a price that followed values
 * alone would swing. Two things are newer: the age of the oldest fetch that no later one has
 * overtaken, and how many fetches are out.
 */
final class FetchWaits {
  private static final double RECENT_VALUES = 5;
  private static final double RECENT_NANOS = (double) MILLISECONDS.toNanos(60);
  private static final double RATE_OVER_NANOS = (double) SECONDS.toNanos(2);

  private static final double KEPT_IN_DOUBT = 0.8;

  /** The most that the count of fetches in flight may weigh. It is new, but noisy. */
  private static final double COUNT_WEIGHT = 0.75;

  /** When the bursts left that nothing has overtaken, oldest first. A full ring takes no more. */
  private final long[] sentNanos = new long[32];

  private int head;
  private int unanswered;

  private double meanNanos;
  private long lastValueNanos;
  private double recentValues;
  private double recentNanos;

  void sent(long nowNanos) {
    if (unanswered < sentNanos.length) {
      sentNanos[(head + unanswered++) % sentNanos.length] = nowNanos;
    }
  }

  /** Notes that a fetch which left at this instant has ended, in any way. */
  void ended(long leftNanos) {
    while (unanswered > 0 && sentNanos[head] <= leftNanos) {
      head = (head + 1) % sentNanos.length;
      unanswered--;
    }
  }

  void answered(long tookNanos, long nowNanos) {
    boolean first = recentValues == 0;
    double gapNanos = first ? 0 : (double) (nowNanos - lastValueNanos);
    double news = first ? 1 : gapNanos / Math.max(RECENT_NANOS, meanNanos / 2);
    meanNanos += Math.max(1 / RECENT_VALUES, Math.min(1, news)) * (tookNanos - meanNanos);
    double kept = 1 / (1 + gapNanos / RATE_OVER_NANOS);
    recentValues = kept * recentValues + 1;
    recentNanos = kept * (recentNanos + (first ? tookNanos : gapNanos));
    lastValueNanos = nowNanos;
  }

  long lastValueNanos() {
    return lastValueNanos;
  }

  /** Returns the usual time between two values. */
  double gapNanos() {
    return recentValues == 0 ? RATE_OVER_NANOS : recentNanos / recentValues;
  }

  /** Returns the wait that has been seen. */
  double seenNanos(long nowNanos) {
    return unanswered == 0 ? meanNanos : Math.max(meanNanos, (double) (nowNanos - sentNanos[head]));
  }

  /**
   * Lowers a wait that is old news, or a price that refused every fetch would never learn better.
   * With nothing in flight, even a long wait is soon old news: that queue has drained.
   */
  void doubt(double aimNanos, long nowNanos) {
    if (unanswered == 0 && nowNanos - lastValueNanos > Math.min(meanNanos, aimNanos / 4)) {
      meanNanos *= KEPT_IN_DOUBT;
    }
  }

  /**
   * Mixes in what Little's law makes of the fetches in flight. That counts for less on a server
   * that usually has none out during a wait of this scale, and is capped, since some may be hung.
   */
  double expectedNanos(int inFlight, double scaleNanos, long nowNanos) {
    double seenNanos = seenNanos(nowNanos);
    double weight = COUNT_WEIGHT / (1 + gapNanos() / (2 * scaleNanos));
    double countedNanos = Math.min(inFlight * gapNanos(), 4 * Math.max(seenNanos, scaleNanos / 2));
    return seenNanos + weight * (countedNanos - seenNanos);
  }
}
