package io.tailblame.internal.fetch;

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
 * <p>Both are measured in bursts, as the {@link Baseline} is.
 */
final class QueueSigns {
  // A step of a climb raises the longest wait by at least STEP, and by less than a LEAP.
  private static final double STEP = 1.15;
  private static final double LEAP = 4;
  private static final double LEAST_OF_CALM = 1.5;
  private static final int STEPS_OF_A_CLIMB = 3;

  /** A climb is over after this many values with no step, if they took two round trips. */
  private static final int VALUES_OF_A_PLATEAU = 32;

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

  private final Baseline baseline;
  private long values;
  private double topNanos;
  private long valuesAtTop;
  private long toppedNanos;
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

  QueueSigns(Baseline baseline) {
    this.baseline = baseline;
  }

  /** Returns whether it has seen too little calm to know what is usual. */
  private boolean isNew() {
    return observedNanos < NEW_NANOS;
  }

  /** A server that starts while others report a queue has timed only that queue. */
  void capCalmIfNew(double nanos) {
    if (isNew() && !hasTriedInVain) {
      baseline.setCalm(Math.min(baseline.calmNanos(), nanos));
    }
  }

  double usualPerSecond() {
    return isNew() ? 0 : usualPerSecond;
  }

  /** Forgets the signs so far. If acting on them was in vain, the present wait is the calm one. */
  void startAfresh(boolean wasVain) {
    steps = 0;
    extra = 0;
    hasTriedInVain |= wasVain;
    if (wasVain) {
      baseline.setCalm(baseline.meanNanos());
    }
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
    // A usual rate that rests on few bursts may be too low by chance.
    double bursts = Math.max(1, usualPerSecond * observedNanos / 1e9 / burst);
    double allowance = Math.max(ALLOWANCE, 1 + 3 / Math.sqrt(bursts));
    return Math.max(0, extra - allowance * usualPerSecond() * (nowNanos - countedNanos) / 1e9);
  }

  /** Takes a burst's time. */
  void answered(long tookNanos, long nowNanos) {
    double calmNanos = baseline.calmNanos();
    topNanos = values++ == 0 ? (double) tookNanos : topNanos;
    if (tookNanos > STEP * topNanos) {
      steps = tookNanos > LEAST_OF_CALM * calmNanos && tookNanos < LEAP * topNanos ? steps + 1 : 0;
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
  }

  /** Returns whether the wait has made at least the start of a climb. */
  boolean isClimbing() {
    return steps >= STEPS_OF_A_CLIMB - 1;
  }

  /** Returns whether both signs show. Lost entries stand for extra fetches that are to come. */
  boolean showQueue(boolean entriesWereLost, long nowNanos) {
    double needed = CHANCE * burst + usualPerSecond() * (topNanos - baseline.calmNanos()) / 1e9;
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
