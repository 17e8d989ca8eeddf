package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LullTest {
  private long wallNanos;
  private long processorNanos;
  private final Lull lull = new Lull(() -> wallNanos, () -> processorNanos);

  @Test
  void aLoopThatHasItsProcessorNeverWaitsHoweverBusy() {
    for (int i = 0; i < 1000; i++) {
      assertThat(turn(0, 5, 0)).isZero();
    }
  }

  @Test
  void timeAsleepBetweenTurnsIsNotLost() {
    for (int i = 0; i < 1000; i++) {
      assertThat(turn(50, 1, 0)).isZero();
    }
  }

  @Test
  void aShortCollectionNowAndThenIsNoShortage() {
    for (int i = 0; i < 1000; i++) {
      assertThat(turn(1, 1, i % 200 == 0 ? 10 : 0)).isZero();
    }
  }

  @Test
  void theLullGrowsWithTheTimeLostUpToItsLimit() {
    assertThat(turns(100, 15, 3)).isBetween(Lull.LONGEST_NANOS / 4, Lull.LONGEST_NANOS * 3 / 4);
    assertThat(turns(100, 1, 9)).isEqualTo(Lull.LONGEST_NANOS);
  }

  @Test
  void evenALongPauseIsForgottenInHalfASecond() {
    assertThat(turn(0, 1, 60_000)).isEqualTo(Lull.LONGEST_NANOS);
    assertThat(turns(500, 1, 0)).isZero();
  }

  @Test
  void aTurnThatHeardNothingToGatherHasNoLull() {
    assertThat(turns(100, 1, 9)).isPositive();
    assertThat(lull.endTurn()).isZero();
  }

  private long turns(int count, long workedMillis, long lostMillis) {
    for (int i = 1; i < count; i++) {
      turn(0, workedMillis, lostMillis);
    }
    return turn(0, workedMillis, lostMillis);
  }

  private long turn(long sleptMillis, long workedMillis, long lostMillis) {
    wallNanos += MILLISECONDS.toNanos(sleptMillis);
    lull.heard();
    wallNanos += MILLISECONDS.toNanos(workedMillis + lostMillis);
    processorNanos += MILLISECONDS.toNanos(workedMillis);
    lull.heard();
    return lull.endTurn();
  }
}
