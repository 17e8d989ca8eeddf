package io.tailblame.internal.pack;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;

/**
 * Tells whether a backend is missing for want of space. A full store does not show that, since it
 * may be full of values that nobody will read again. For one thread at a time.
 */
final class Shortage {
  private static final int FETCHES_A_VERDICT = 128;
  private static final int FETCHES_AN_EVICTED_KEY = 8;

  private final BackendRecorder recorder;
  private long judgedFetches;
  private long judgedEvicted;

  Shortage(BackendRecorder recorder) {
    this.recorder = recorder;
  }

  /**
   * Returns true if there have been enough new fetches to judge, and an eighth were of evicted
   * keys.
   */
  boolean hasShownAgain() {
    long fetches = recorder.total(Counter.FETCHES) - judgedFetches;
    if (fetches < FETCHES_A_VERDICT) {
      return false;
    }
    long evicted = recorder.total(Counter.EVICTION_FETCHES) - judgedEvicted;
    judgedFetches += fetches;
    judgedEvicted += evicted;
    return evicted * FETCHES_AN_EVICTED_KEY >= fetches;
  }
}
