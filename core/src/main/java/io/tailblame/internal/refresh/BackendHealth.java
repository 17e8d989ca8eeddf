package io.tailblame.internal.refresh;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Whether a backend has lately been failing or slow, as one server sees it. Thread-safe. */
final class BackendHealth {
  /** A backend is slow while most of its answers take this many times its usual latency. */
  private static final double SLOW = 2;

  /** With no more answers to judge by, it is tried again after this long. */
  private static final long SLOW_FOR_NANOS = SECONDS.toNanos(10);

  // The usual latency is a mean over this long, in which no answer counts for over 3 times it.
  private static final double USUAL_OVER_NANOS = (double) MINUTES.toNanos(10);
  private static final double MOST_COUNTED = 3;

  private static final double RECENT_ANSWERS = 8;

  /** A few keys that always fail are no outage. */
  private static final double FAILING_SHARE = 0.01;

  private static final double RECENT_TICKS = 20;

  private long answers;
  private long answeredNanos;
  private double usualNanos;
  private double slowShare;
  private volatile double recentNanos;
  private volatile long slowUntilNanos = Long.MIN_VALUE;

  private long endedBefore;
  private long failedBefore;
  private double recentlyEnded;
  private double recentlyFailed;
  private volatile boolean failing;

  synchronized void answered(long tookNanos, long nowNanos) {
    answers++;
    double news = 1 / Math.min((double) answers, RECENT_ANSWERS);
    recentNanos = (1 - news) * recentNanos + news * tookNanos;
    usualNanos = usualNanos == 0 ? (double) tookNanos : usualNanos;
    slowShare = (1 - news) * slowShare + (tookNanos > SLOW * usualNanos ? news : 0);
    slowUntilNanos = slowShare > 0.5 ? nowNanos + SLOW_FOR_NANOS : Long.MIN_VALUE;
    double weight = Math.max(1.0 / answers, (nowNanos - answeredNanos) / USUAL_OVER_NANOS);
    double countedNanos = Math.min((double) tookNanos, MOST_COUNTED * usualNanos);
    usualNanos += Math.min(1, weight) * (countedNanos - usualNanos);
    answeredNanos = nowNanos;
  }

  /** Takes the counts of fetches that have ended, and of those that failed. */
  synchronized void tick(long ended, long failed) {
    recentlyEnded += ended - endedBefore - recentlyEnded / RECENT_TICKS;
    recentlyFailed += failed - failedBefore - recentlyFailed / RECENT_TICKS;
    endedBefore = ended;
    failedBefore = failed;
    // With no fetches the share would never fall, so one failure also has to fade.
    failing = recentlyFailed > Math.max(0.5, FAILING_SHARE * recentlyEnded);
  }

  double recentNanos() {
    return recentNanos;
  }

  boolean isFailing() {
    return failing;
  }

  boolean isSlow(long nowNanos) {
    return nowNanos < slowUntilNanos;
  }
}
