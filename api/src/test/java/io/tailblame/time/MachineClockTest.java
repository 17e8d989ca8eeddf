package io.tailblame.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineClockTest {
  private static final long MS = 1_000_000;

  private long monotonicNanos = -77 * MS;
  private long wallMillis = 1_800_000_000_000L;

  /** How long the reading thread is held up after each look at the monotonic clock. */
  private long heldUpMillis;

  private final MachineClock clock = new MachineClock(this::readMonotonic, () -> wallMillis);

  @Test
  void aSuspendIsNoticedAtOnceAndItsTimeIsRemembered() {
    pass(10);
    wallMillis += 3000;
    assertThat(clock.wokeNanos()).isEqualTo(10 * MS);

    pass(5000);
    assertThat(clock.wokeNanos()).isEqualTo(10 * MS);
  }

  @Test
  void aSuspendThatFollowsAStepBackIsNoticed() {
    wallMillis -= 3_600_000;
    pass(300);
    assertThat(clock.wokeNanos()).isEqualTo(Long.MIN_VALUE);

    wallMillis += 3000;
    assertThat(clock.wokeNanos()).isEqualTo(300 * MS);
  }

  @Test
  void suspendsAddUpOnlyWhileTheyComeCloseTogether() {
    assertThat(sleptAfterAJumpOf(400)).isBetween(400 * MS, 500 * MS);
    pass(1000);
    assertThat(sleptAfterAJumpOf(300)).isBetween(700 * MS, 900 * MS);
    pass(11_000);
    assertThat(sleptAfterAJumpOf(100)).isBetween(100 * MS, 200 * MS);
  }

  private long sleptAfterAJumpOf(long millis) {
    wallMillis += millis;
    assertThat(clock.wokeNanos()).isEqualTo(clock.nanos());
    return clock.sleptNanos();
  }

  @Test
  void driftAndPausesAreNoSuspend() {
    for (int step = 0; step < 1000; step++) {
      pass(250);
      wallMillis++;
      heldUpMillis = step % 7 == 0 ? 5000 : 0;
      assertThat(clock.wokeNanos()).isEqualTo(Long.MIN_VALUE);
    }
  }

  private long readMonotonic() {
    long read = monotonicNanos;
    pass(heldUpMillis);
    return read;
  }

  private void pass(long millis) {
    monotonicNanos += millis * MS;
    wallMillis += millis;
  }
}
