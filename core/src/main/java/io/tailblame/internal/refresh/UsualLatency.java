package io.tailblame.internal.refresh;

import io.tailblame.internal.stats.Support;

/**
 * A backend's mean latency when well, as one server sees it. Its {@link Refetcher} guards all but
 * {@link #micros}.
 */
final class UsualLatency {
  /** A mean latency this many times the usual one is slow. */
  private static final double SLOW = 2;

  /** A mean latency under this many times the usual one is a small change, and not a spell. */
  private static final double SMALL_CHANGE = 1.25;

  // The weight of a new mean in the usual latency.
  private static final double NEWS_OF_SMALL_CHANGE = 0.02;
  private static final double NEWS_OF_SPELL = 0.00002;

  private final Support support = new Support();
  private volatile double micros = Double.MAX_VALUE;
  private double lastMeanMicros;

  double micros() {
    return micros;
  }

  boolean isSlow(double meanMicros) {
    return meanMicros > SLOW * micros;
  }

  /** It takes two quick means in a row to lower it at once, since one may be luck. */
  void learn(double meanMicros, long fetches, double seconds) {
    double twiceMicros = Math.max(meanMicros, lastMeanMicros);
    lastMeanMicros = meanMicros;
    if (twiceMicros * SLOW < micros) {
      restart(twiceMicros, fetches);
      return;
    }
    if (!isSlow(meanMicros)) {
      support.agree((double) fetches, seconds);
    } else if (support.isOutvotedBy((double) fetches)) {
      restart(meanMicros, fetches);
      return;
    }
    double news = meanMicros < SMALL_CHANGE * micros ? NEWS_OF_SMALL_CHANGE : NEWS_OF_SPELL;
    micros = (1 - news) * micros + news * meanMicros;
  }

  private void restart(double meanMicros, long fetches) {
    micros = meanMicros;
    support.reset((double) fetches);
  }
}
