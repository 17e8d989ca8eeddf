package io.tailblame.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LoopLagTest {
  private static final long MILLI = 1_000_000;

  private final Queue<Runnable> timers = new ArrayDeque<>();
  private long nanos;
  private final LoopLag lag = new LoopLag(() -> nanos, timers::add);

  private long lostMillis() {
    return lag.lostNanos(nanos) / MILLI;
  }

  /** Reads a page, and runs its timer this late. */
  private void turn(long lateMillis) {
    lostMillis();
    nanos += LoopLag.PROBE_NANOS + lateMillis * MILLI;
    timers.remove().run();
  }

  @Test
  void aLoopThatKeepsUpLosesNothingAndAnIdleOneHasNoTimer() {
    turn(0);
    turn(0);
    assertThat(timers).isEmpty();
    assertThat(lostMillis()).isZero();
  }

  @Test
  void aPauseCostsLittleMoreThanItselfAndOnlyBriefly() {
    lostMillis();
    nanos += LoopLag.PROBE_NANOS + 200 * MILLI;
    assertThat(lostMillis()).isEqualTo(350);
    timers.remove().run();
    assertThat(lostMillis()).isEqualTo(150);
    turn(0);
    assertThat(lostMillis()).isZero();
  }

  @Test
  void overloadCostsThreeTurnsAndIsSoonForgotten() {
    turn(100);
    turn(100);
    assertThat(lostMillis()).isEqualTo(300);
    for (int i = 0; i < 300; i++) {
      turn(0);
    }
    assertThat(lostMillis()).isZero();
  }

  @Test
  void twoPausesFarApartAreNotOverload() {
    turn(300);
    nanos += 5000 * MILLI;
    turn(300);
    turn(0);
    assertThat(lostMillis()).isZero();
  }
}
