package io.tailblame.internal.pack;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;

/**
 * Tells from one backend's counters whether its values are wanted again. For one thread at a time.
 */
final class RecentFetches {
  /** What is kept of the counts at each tick: they fade in about four seconds. */
  private static final double KEPT = 1 - 1 / 16.0;

  /** A counter's recent rise. */
  private final class Fading {
    private final Counter counter;
    private long total;
    private double recent;

    Fading(Counter counter) {
      this.counter = counter;
    }

    /** Returns the rise since the last tick. */
    long tick() {
      long rise = recorder.total(counter) - total;
      total += rise;
      recent = recent * KEPT + (double) rise;
      return rise;
    }
  }

  private final BackendRecorder recorder;
  private final Fading fetches = new Fading(Counter.FETCHES);
  private final Fading micros = new Fading(Counter.FETCH_MICROS);
  private final Fading evicted = new Fading(Counter.EVICTION_FETCHES);
  private final Fading peerHits = new Fading(Counter.HOME_HITS);

  RecentFetches(BackendRecorder recorder) {
    this.recorder = recorder;
  }

  /** Returns the fetches since the last tick. */
  Shortage.Fetches tick() {
    long all = fetches.tick();
    long ofEvictedKeys = evicted.tick();
    micros.tick();
    peerHits.tick();
    return new Shortage.Fetches(all, ofEvictedKeys, all == 0 ? 0 : micros.recent / fetches.recent);
  }

  /** Returns whether peers have been sent at least one stored value for each fetched one. */
  boolean areSentAgain() {
    return peerHits.recent >= Integer.getInteger("pack.resent", 1) * fetches.recent;
  }
}
