package io.tailblame.internal.peer;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;

/**
 * Limits what one backend pays for homes that are {@linkplain Intake late}. Guarded by the pool's
 * lock.
 *
 * <p>A stand-in that lacks a key can wait for the late home, or fetch at once. That fetch is wasted
 * if the home has the key. So it is charged the chance of that, and the charges may add a fifth to
 * the fetches that this server has lately had to make. A backend that is seldom fetched thus gets
 * next to none, and one whose keys are mostly new never waits for a late home. See
 * journal/bugs/stand-ins-flooded-a-backend.md.
 */
final class StandInBudget {
  private static final double BEARABLE_EXTRA_FETCHES = 0.2;

  /** What is kept of the allowance at each tick: it fades in about a second. */
  private static final double KEPT = 0.75;

  private static final int FETCHES_A_SAMPLE = 8;
  private static final int SMOOTHING = 8;

  private final BackendRecorder recorder;

  /** How often late homes have had the key. */
  private double held = 1;

  private double allowance;
  private double wastedSinceTick;
  private long countedFetches;
  private int unsampled;

  StandInBudget(BackendRecorder recorder) {
    this.recorder = recorder;
  }

  /** Returns whether a key may be fetched without waiting for its home, and charges it if so. */
  boolean take() {
    if (allowance < held) {
      return false;
    }
    allowance -= held;
    wastedSinceTick += held;
    return true;
  }

  /** Returns whether the home should be asked beside this fetch, to show whether it is wasted. */
  boolean wantsSample() {
    unsampled = (unsampled + 1) % FETCHES_A_SAMPLE;
    return unsampled == 0;
  }

  void heard(boolean homeHadKey) {
    held += ((homeHadKey ? 1 : 0) - held) / SMOOTHING;
  }

  void tick() {
    long fetches = recorder.total(Counter.FETCHES);
    double needed = Math.max(0, (double) (fetches - countedFetches) - wastedSinceTick);
    allowance = allowance * KEPT + needed * BEARABLE_EXTRA_FETCHES;
    countedFetches = fetches;
    wastedSinceTick = 0;
  }
}
