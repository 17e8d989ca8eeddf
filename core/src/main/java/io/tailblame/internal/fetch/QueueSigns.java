package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether this server has reason to think that it has made a queue at a backend. Guarded by its
 * {@link Fetcher}.
 *
 * <p>Refusing pages shortens a queue, and does nothing for a backend that is only slow. Latency
 * cannot tell the two apart, so this needs two signs together:
 *
 * <ul>
 *   <li>The wait has <b>climbed</b>, value by value. A delay comes in one step.
 *   <li>The server has sent enough <b>extra</b> fetches, above its usual rate, to explain the wait.
 * </ul>
 *
 * <p>Fetches that leave together, as a page's do, are one <b>burst</b>. Their values come back in
 * order of latency, queue or no queue. So each step of a climb needs a later burst than the last,
 * and extra fetches are measured in bursts.
 *
 * <p>It also keeps the <b>calm</b> latency, which it stops raising once the wait has begun to
 * climb.
 */
final class QueueSigns {
  // A step of a climb raises the longest wait by at least STEP, and by less than a LEAP.
  private static final double STEP = 1.15;
  private static final double LEAP = 4;
  private static final double LEAST_OF_CALM = 1.5;
  private static final int STEPS_OF_A_CLIMB = 3;

  /** Fetches that leave within this time of each other are of one burst. */
  private static final long TOGETHER_NANOS = MILLISECONDS.toNanos(1);

  /** A climb is over after this many values with no step, if they took two round trips. */
  private static final int VALUES_OF_A_PLATEAU = 32;

  // The calm latency is a mean of this many values, or over this long if that is more.
  private static final double CALM_VALUES = 16;
  private static final double CALM_NANOS = (double) MILLISECONDS.toNanos(400);

  /** Only fetches above this many times the usual rate are extra. */
  private static final double ALLOWANCE = 1.25;

  /** So many extra bursts can be chance. */
  private static final double CHANCE = 10;

  private static final double USUAL_OVER_NANOS = (double) SECONDS.toNanos(30);

  private static final double NEW_NANOS = (double) SECONDS.toNanos(3);

  /** The mean burst is that of about this many keys. */
  private static final double BURST_OVER_KEYS = 64;

  /** Extra fetches are counted up to this much of the usual work. */
  private static final double MOST_EXTRA_SECONDS = 2;

  private long values;
  private long answeredNanos;
  private double meanNanos;
  private double calmNanos;
  private double topNanos;
  private long valuesAtTop;
  private long toppedNanos;

  /** When the fetch left that made the last step. */
  private long stepSentNanos;

  private int steps;
  private boolean hasTriedInVain;

  private double usualPerSecond;
  private double observedNanos;
  private int sentSinceTick;
  private long tickedNanos;
  private double extra;

  /** The size of the burst that the mean key goes in. */
  private double burst = 1;

  private long countedNanos;

  /** Returns what a value takes with no queue, as far as this server knows, or 0 before any. */
  double calmNanos() {
    return calmNanos;
  }

  /** Returns whether it has seen too little calm to know what is usual. */
  private boolean isNew() {
    return observedNanos < NEW_NANOS;
  }

  /** A server that starts while others report a queue has timed only that queue. */
  void capCalmIfNew(double nanos) {
    calmNanos = isNew() && !hasTriedInVain ? Math.min(calmNanos, nanos) : calmNanos;
  }

  /** Returns the mean time of the last few values. */
  double meanNanos() {
    return meanNanos;
  }

  double usualPerSecond() {
    return isNew() ? 0 : usualPerSecond;
  }

  /** Forgets the signs so far. If acting on them was in vain, the present wait is the calm one. */
  void startAfresh(boolean wasVain) {
    steps = 0;
    extra = 0;
    hasTriedInVain |= wasVain;
    calmNanos = wasVain ? meanNanos : calmNanos;
  }

  void sent(int keys, long nowNanos) {
    if (observedNanos == 0 && sentSinceTick == 0) {
      tickedNanos = nowNanos;
    }
    sentSinceTick += keys;
    burst += (keys - burst) * Math.min(1, keys / BURST_OVER_KEYS);
    extra =
        Math.min(
            extraAt(nowNanos) + keys, 2 * CHANCE * burst + MOST_EXTRA_SECONDS * usualPerSecond);
    countedNanos = nowNanos;
  }

  double extraAt(long nowNanos) {
    return Math.max(0, extra - ALLOWANCE * usualPerSecond() * (nowNanos - countedNanos) / 1e9);
  }

  /** Takes a value's time. While a queue is {@code suspected}, the calm latency can only fall. */
  void answered(long tookNanos, boolean suspected, long nowNanos) {
    if (values++ == 0) {
      calmNanos = (double) tookNanos;
      topNanos = calmNanos;
    }
    meanNanos += (tookNanos - meanNanos) / Math.min((double) values, CALM_VALUES);
    if (tookNanos > STEP * topNanos) {
      boolean climbs = tookNanos > LEAST_OF_CALM * calmNanos && tookNanos < LEAP * topNanos;
      long sentNanos = nowNanos - tookNanos;
      if (!climbs) {
        steps = 0;
      } else if (steps == 0 || sentNanos - stepSentNanos > TOGETHER_NANOS) {
        steps++;
        stepSentNanos = sentNanos;
      }
      topNanos = (double) tookNanos;
      valuesAtTop = values;
      toppedNanos = nowNanos;
    } else if (tookNanos < topNanos / 2 && tookNanos > calmNanos / 4) {
      // A far quicker value than usual may have skipped the queue.
      topNanos = (double) tookNanos;
      steps = 0;
    } else if (values - valuesAtTop > VALUES_OF_A_PLATEAU
        && nowNanos - toppedNanos > 2 * topNanos) {
      steps = 0;
    }
    if (!suspected && !isClimbing()) {
      calmNanos +=
          (tookNanos - calmNanos)
              * Math.min(1 / CALM_VALUES, (nowNanos - answeredNanos) / CALM_NANOS);
    }
    calmNanos = Math.min(calmNanos, meanNanos);
    answeredNanos = nowNanos;
  }

  /** Returns whether the wait has made at least the start of a climb. */
  boolean isClimbing() {
    return steps >= STEPS_OF_A_CLIMB - 1;
  }

  /** Returns whether both signs show. Lost entries stand for extra fetches that are to come. */
  boolean showQueue(boolean entriesWereLost, long nowNanos) {
    double needed = CHANCE * burst + usualPerSecond() * (topNanos - calmNanos) / 1e9;
    return steps >= STEPS_OF_A_CLIMB && (entriesWereLost || extraAt(nowNanos) > needed);
  }

  /** Returns whether it has enough extra fetches to take a peer's word for the rest. */
  boolean showExtraFetches(long nowNanos) {
    return extraAt(nowNanos) > CHANCE * burst / 3;
  }

  /** Learns the usual rate, unless some trouble is holding it down. */
  void tick(boolean troubled, long nowNanos) {
    double nanos = (double) (nowNanos - tickedNanos);
    if (!troubled && nanos > 0 && (observedNanos > 0 || sentSinceTick > 0)) {
      extra = isNew() ? 0 : extra; // With no usual rate, every fetch has counted.
      observedNanos = Math.min(USUAL_OVER_NANOS, observedNanos + nanos);
      double weight = Math.min(1, nanos / observedNanos);
      usualPerSecond += weight * (1e9 * sentSinceTick / nanos - usualPerSecond);
    }
    sentSinceTick = 0;
    tickedNanos = nowNanos;
  }
}
