package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.ControllerSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fetch budgets on real engines: a queue gets one, and no other fault is made worse by one. */
class OverloadOrFaultTest {
  /** About this many of the fleet's 300 lookups a second miss. */
  private static final double MISSES_PER_SECOND = 215;

  private static final ControllerSettings SETTINGS =
      new ControllerSettings(
          Allocators.TAIL_BLAME,
          AllocatorSettings.of(MILLISECONDS.toNanos(150))
              .withRule("a", BackendRule.FREE.withDeadlineNanos(MILLISECONDS.toNanos(500))),
          false);

  private final VirtualFleet fleet = new VirtualFleet("a");
  private final VirtualFleet.Origin backend = fleet.backend("a");

  @BeforeEach
  void missMostLookups() {
    backend.keys = Integer.MAX_VALUE;
    backend.millis = 10;
    fleet.configure(SETTINGS);
  }

  /** Lets time pass, and returns about what part of the misses failed. */
  private double failedOver(int seconds) {
    long before = fleet.failedLookups;
    fleet.run(seconds);
    return (fleet.failedLookups - before) / MISSES_PER_SECOND / seconds;
  }

  private void aimAt(int goalMillis, int deadlineMillis) {
    BackendRule rule = BackendRule.FREE.withDeadlineNanos(MILLISECONDS.toNanos(deadlineMillis));
    AllocatorSettings settings = AllocatorSettings.of(MILLISECONDS.toNanos(goalMillis));
    fleet.configure(new ControllerSettings(SETTINGS.policy(), settings.withRule("a", rule), false));
    fleet.setDeadline("a", deadlineMillis);
  }

  private double excess() {
    return 1 - backend.workers * 1000 / (backend.millis * MISSES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {44, 55, 100})
  void aQueueSoonFailsOnlyItsExcess(int millis) {
    backend.workers = 8;
    fleet.run(20);
    backend.millis = millis;
    fleet.run(8);

    assertThat(failedOver(10)).isCloseTo(excess(), within(0.08));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.3})
  void aQueueThatSomeKeysSkipFailsOnlyItsExcess(double quickPart) {
    backend.workers = 8;
    backend.quickPart = quickPart;
    fleet.run(20);
    backend.millis = 80;
    fleet.run(10);

    // Quick keys wait for the budget too, so each kind loses the same part.
    double excess = 1 - (1 - excess()) / (1 - quickPart);
    assertThat(failedOver(10)).isCloseTo(excess, within(0.08));
  }

  @Test
  void aQueueWhoseDeadlineIsTenTimesTheGoalFailsOnlyItsExcess() {
    aimAt(150, 1500);
    fleet.silence("s2");
    fleet.silence("s3");
    backend.workers = 4;
    backend.spread = 0.5;
    fleet.run(20);
    backend.millis = 60;
    fleet.run(12);

    assertThat(failedOver(16)).isCloseTo(excess(), within(0.08));
  }

  @ParameterizedTest
  @CsvSource({"6, 1500, 150, 4, 60", "9, 1000, 150, 4, 60", "7, 500, 50, 2, 20"})
  void aServerThatGivesWayForBriefWaitsLeavesNoWorkerIdle(
      int calmSeconds, int deadlineMillis, int goalMillis, int workers, int millis) {
    aimAt(goalMillis, deadlineMillis);
    fleet.silence("s2");
    fleet.silence("s3");
    backend.workers = workers;
    backend.spread = 0.5;
    backend.millis = 5;
    fleet.run(calmSeconds);
    backend.millis = millis;
    fleet.run(12);

    assertThat(failedOver(16)).isCloseTo(excess(), within(0.08));
  }

  @ParameterizedTest
  @CsvSource({"500, 76", "1000, 76", "1500, 56", "1500, 68"})
  void aQueueThatTimesOutAsItDrainsDoesNotUndoTheCut(int deadlineMillis, int millis) {
    aimAt(150, deadlineMillis);
    backend.workers = 8;
    backend.spread = 0.5;
    backend.cutsOff = true;
    fleet.run(8);
    backend.millis = millis;
    fleet.run(12);

    assertThat(failedOver(12)).isCloseTo(excess(), within(0.1));
  }

  @Test
  void aBudgetDoesNotOutlastASurgeAtABackendThatIsTooSlowForTheGoal() {
    fleet.silence("s3");
    fleet.thinning = 5;
    backend.workers = 6;
    backend.exponential = true;
    backend.millis = 20;
    fleet.run(15);
    backend.millis = 100;
    for (int surge = 0; surge < 15; surge++) {
      fleet.run(5);
      fleet.thinning = 2;
      fleet.run(3);
      fleet.thinning = 5;
      fleet.run(20);

      assertThat(fleet.thinning * failedOver(20)).isLessThan(0.1);
    }
  }

  @Test
  @ExpectedToFail("a server cannot tell which keys will be quick before it has sent them")
  void aQueueThatHalfTheKeysSkipFailsOnlyItsExcess() {
    backend.workers = 2;
    backend.quickPart = 0.5;
    fleet.run(20);
    backend.millis = 60;
    fleet.run(10);

    assertThat(failedOver(10)).isCloseTo(excess() - backend.quickPart, within(0.08));
  }

  @Test
  void aQueueThatOutlastsEveryFetchFailsOnlyItsExcess() {
    backend.workers = 8;
    fleet.configure(new ControllerSettings(SETTINGS.policy(), SETTINGS.allocator(), true));
    fleet.run(20);
    backend.millis = 100;
    fleet.run(6);
    assertThat(failedOver(2)).isGreaterThan(0.9);
    fleet.restartController();
    fleet.configure(SETTINGS);
    fleet.run(50);

    assertThat(failedOver(10)).isCloseTo(excess(), within(0.08));
  }

  @Test
  void aBackendThatHasLostMostOfItsWorkersFailsOnlyItsExcess() {
    assertThat(failedOnceLeftWithOneWorker(/* afterAHang= */ false)).isLessThan(0.8);
  }

  @Test
  void aBackendThatComesBackFromAHangWithFewWorkersFailsOnlyItsExcess() {
    assertThat(failedOnceLeftWithOneWorker(/* afterAHang= */ true)).isLessThan(0.8);
  }

  /** The backend has served five times the present load, and can now serve a third of it. */
  private double failedOnceLeftWithOneWorker(boolean afterAHang) {
    backend.millis = 25;
    fleet.run(12);
    fleet.thinning = 5;
    fleet.run(5);
    backend.hungPart = afterAHang ? 1 : 0;
    fleet.run(10);
    backend.hungPart = 0;
    backend.workers = 1;
    backend.millis = 70;
    backend.cutsOff = !afterAHang;
    fleet.run(40);
    long failed = fleet.failedLookups;
    long missed = fleet.missedLookups;
    fleet.run(20);
    return (double) (fleet.failedLookups - failed) / (fleet.missedLookups - missed);
  }

  @ParameterizedTest
  @CsvSource({"200, 200", "10, 200"})
  void aHungShardFailsOnlyItsOwnKeys(int usualMillis, int millis) {
    backend.millis = usualMillis;
    fleet.run(20);
    backend.millis = millis;
    backend.hungPart = 0.33;

    assertThat(failedOver(20)).isCloseTo(0.33, within(0.04));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.6})
  void aSlowShardStartsNoBudget(double slowPart) {
    fleet.run(10);
    backend.slowPart = slowPart;

    for (int second = 0; second < 20; second++) {
      assertThat(fleet.run(1).backends().get("a").fetchBudget()).isZero();
    }
  }

  @Test
  void aSlowShardThatHoldsMostKeysStartsNoBudget() {
    aSlowShardStartsNoBudget(0.9);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9})
  void aSlowShardThatHoldsMostKeysIsSoonLeftAlone(int calmSeconds) {
    fleet.run(calmSeconds);
    backend.slowPart = 0.9;

    assertThat(fleet.run(20).backends().get("a").fetchBudget()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHungShardSoonFailsOnlyItsOwnKeysAfterAQueueOrAnOutage(boolean outage) {
    backend.workers = outage ? 0 : 8;
    backend.millis = outage ? 200 : 10;
    fleet.run(20);
    backend.millis = outage ? 200 : 55;
    backend.hungPart = outage ? 1 : 0;
    BackendStatus troubled = fleet.run(10).backends().get("a");
    assertThat(outage ? troubled.down() : troubled.fetchBudget() > 0).isTrue();
    backend.workers = 0;
    backend.millis = 200;
    backend.hungPart = 0.33;
    fleet.run(6);

    assertThat(failedOver(15)).isCloseTo(0.33, within(0.04));
  }

  @ParameterizedTest
  @CsvSource({
    "refuses, 3, 200",
    "refuses, 15, 200",
    "hangs, 3, 200",
    "hangs, 15, 200",
    "hangs, 15, 80"
  })
  void anOutageFailsNothingOnceItIsOver(String how, int seconds, int millis) {
    backend.millis = millis;
    fleet.run(15);
    for (int phase = 0; phase < 4; phase++) {
      backend.refusing = how.equals("refuses");
      backend.hungPart = 1;
      fleet.schedule(
          MILLISECONDS.toNanos(1000L * seconds + 250L * phase),
          () -> {
            backend.refusing = false;
            backend.hungPart = 0;
          });
      fleet.run(seconds + 4);

      assertThat(failedOver(5)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 36", "150, 54", "200, 72", "200, 90"})
  void aSlowBackendThatStallsFailsNothingOnceItHasCaughtUp(int millis, int workers) {
    backend.millis = millis;
    backend.workers = workers;
    backend.spread = 0.5;
    fleet.run(15);
    for (int phase = 0; phase < 4; phase++) {
      backend.stall(3000 + 250 * phase);
      fleet.run(10);

      assertThat(failedOver(10)).isLessThan(0.01);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 350})
  void aBackendThatComesBackSlowerFromAStallFailsNothing(int millis) {
    backend.millis = 100;
    fleet.run(15);
    backend.hungPart = 1;
    fleet.run(10);
    backend.hungPart = 0;
    backend.millis = millis;
    fleet.run(4);

    assertThat(failedOver(10)).isZero();
  }

  @Test
  void aFewHungKeysAtABackendThatAlwaysHitsLeaveRoomForNewKeys() {
    backend.millis = 60;
    fleet.run(5);
    backend.keys = 100;
    fleet.run(10);
    backend.keys = 112;
    backend.hungPart = 1;
    assertThat(fleet.run(12).backends().get("a").fetchBudget()).isPositive();
    backend.keys = Integer.MAX_VALUE;
    backend.hungPart = 0;

    assertThat(failedOver(2)).isLessThan(0.05);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750})
  void aSteadyDelayPastTheDeadlineStartsNoBudget(int phaseMillis) {
    fleet.run(15);
    fleet.schedule(MILLISECONDS.toNanos(phaseMillis), () -> backend.delayMillis = 700);

    for (int second = 0; second < 15; second++) {
      assertThat(fleet.run(1).backends().get("a").fetchBudget()).isZero();
    }
  }

  @Test
  void aBackendThatHangsIsNotCalledOverloaded() {
    fleet.run(15);
    backend.hungPart = 1;

    assertThat(fleet.run(15).describe()).contains("a is failing").doesNotContain("overloaded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "s1"})
  void aDelayThatGrowsTowardTheDeadlineFailsNothingHoweverPagesAreSpread(String busy) {
    fleet.busy = busy;
    backend.spread = 0.7;
    fleet.run(20);
    double budget = 0;
    for (int second = 1; second < 15; second++) {
      backend.delayMillis = Math.min(45 * second, 360);
      budget += fleet.run(1).backends().get("a").fetchBudget();
    }

    assertThat(budget).isZero();
    assertThat(fleet.failedLookups).isZero();
  }

  @Test
  void aDelayThatRacesToJustInsideTheDeadlineFailsNothing() {
    backend.spread = 0.7;
    for (int spell = 0; spell < 6; spell++) {
      backend.delayMillis = 0;
      fleet.run(10);
      for (int step = 0; step <= 280; step++) {
        long delayMillis = 3L * step / 2;
        fleet.schedule(MILLISECONDS.toNanos(10L * step), () -> backend.delayMillis = delayMillis);
      }

      assertThat(failedOver(10)).isZero();
    }
  }
}
