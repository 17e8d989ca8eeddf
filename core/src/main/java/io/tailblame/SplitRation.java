package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;

/**
 * Limits how often a loader's failed call is made again in halves. Calls that succeed pay for the
 * halving, so a loader that fails for every key gets no flood. Thread-safe.
 */
final class SplitRation {
  private static final double MOST = 64;
  private static final double FOR_A_WHOLE = 0.05;

  /** Time pays too, or calls that all hold a bad key could never be split again. */
  private static final double FOR_A_SECOND = 2;

  private double left = MOST;
  private long creditedNanos = Clock.SYSTEM.nanos();

  /** Returns whether a call may be split. */
  synchronized boolean take() {
    long nowNanos = Clock.SYSTEM.nanos();
    credit(FOR_A_SECOND * (nowNanos - creditedNanos) / SECONDS.toNanos(1));
    creditedNanos = nowNanos;
    if (left < 1) {
      return false;
    }
    left--;
    return true;
  }

  /** A good half gives its split back, so the search for one bad key is free, and no other is. */
  synchronized void noteSuccess(boolean ofHalf) {
    credit(ofHalf ? 1 : FOR_A_WHOLE);
  }

  private void credit(double splits) {
    left = Math.min(MOST, left + splits);
  }
}
