package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a gate on a model of an embedded server, whose pages each need several turns of a loop. */
class ProcessorGateTest {
  private static final long GOAL_NANOS = MILLISECONDS.toNanos(150);
  private static final int TURNS_A_PAGE = 4;

  private final Loop loop = new Loop();
  private final ProcessorGate gate = new ProcessorGate(() -> loop);
  private final SplittableRandom random = new SplittableRandom(1);
  private long pageCostNanos = MICROSECONDS.toNanos(500);
  private long backendNanos = MILLISECONDS.toNanos(5);
  private int good;
  private int refused;
  private double minorShare;
  private int refusedMinor;

  @ParameterizedTest
  @ValueSource(ints = {300, 2000, 20_000})
  void nothingIsRefusedAtFourFifthsOfCapacity(int capacity) {
    pageCostNanos = SECONDS.toNanos(1) / capacity;
    offer(0.8 * capacity, 20);
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @CsvSource({"300, 1.5", "300, 3", "2000, 1.5", "2000, 3", "20000, 1.5", "20000, 3"})
  void pastItsCapacityAServerStillServesThatCapacityWithinTheGoal(int capacity, double times) {
    pageCostNanos = SECONDS.toNanos(1) / capacity;
    offer(times * capacity, 10);
    assertThat(good).isGreaterThan(9 * capacity);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, -3, -7, -31})
  void anIdleServerAdmitsAHundredPagesOfAnyRankAtOnce(int rank) {
    loop.wakingNanos = MILLISECONDS.toNanos(1);
    offer(100, 2);
    for (int page = 0; page < 100; page++) {
      assertThat(gate.admits(rank, MILLISECONDS.toNanos(1), loop.nanos)).isTrue();
      var unused = gate.enter(/* minor= */ true);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, -3, -7})
  void aLowerRankIsRefusedWhileTheOneAboveItIsStillAdmitted(int rank) {
    loop.wakingNanos = MILLISECONDS.toNanos(1);
    offer(100, 2);
    while (gate.isOpen(rank, loop.nanos)) {
      var unused = gate.enter(/* minor= */ true);
    }
    assertThat(gate.isOpen(rank + 1, loop.nanos)).isTrue();
  }

  @Test
  void aThreadThatLosesItsCoreWhileItSendsAProbeHoldsUpNoOtherPage() {
    Phaser core = new Phaser(2);
    AtomicBoolean first = new AtomicBoolean(true);
    Scheduler losesItsCore =
        new Scheduler() {
          @Override
          public long nanos() {
            return 0;
          }

          @Override
          public Timer schedule(long delayNanos, Runnable task) {
            if (first.getAndSet(false)) {
              core.arriveAndAwaitAdvance();
              core.arriveAndAwaitAdvance();
            }
            return () -> {};
          }
        };
    ProcessorGate shared = new ProcessorGate(() -> losesItsCore);
    new Thread(() -> shared.isOpen(0)).start();
    core.arriveAndAwaitAdvance();

    try {
      assertThat(CompletableFuture.supplyAsync(() -> shared.isOpen(ProcessorGate.BURST_NANOS)))
          .succeedsWithin(Duration.ofSeconds(10));
    } finally {
      core.arrive();
    }
  }

  @Test
  void twentyTimesItsCapacityCostsAServerOnlyTheFirstSeconds() {
    offer(40_000, 5);
    good = 0;
    offer(40_000, 5);
    assertThat(good).isGreaterThan(9000);
  }

  @Test
  void refusalsEndWithTheOverload() {
    offer(6000, 5);
    offer(1600, 1);
    refused = 0;
    offer(1600, 5);
    assertThat(refused).isZero();
  }

  @Test
  void aLoopThatHasLostItsPagesCountsAsLateOnlyUntilItIsPromptAgain() {
    loop.wakingNanos = MILLISECONDS.toNanos(20);
    offer(200, 2);
    loop.runUntil(loop.nanos + SECONDS.toNanos(2));
    assertThat(gate.isLate(loop.nanos)).isTrue();

    loop.wakingNanos = 0;
    loop.runUntil(loop.nanos + SECONDS.toNanos(1));

    assertThat(gate.lateNanos()).isLessThanOrEqualTo(MILLISECONDS.toNanos(3));
  }

  @Test
  void aPauseAloneRefusesNothing() {
    backendNanos = MILLISECONDS.toNanos(300);
    offer(1000, 2);
    loop.nanos += SECONDS.toNanos(5);
    offer(1000, 2);
    assertThat(refused).isZero();
  }

  @Test
  void aSlowBackendRefusesNothingEvenIfOtherProgramsMakeTheLoopLate() {
    backendNanos = MILLISECONDS.toNanos(1400);
    loop.wakingNanos = MILLISECONDS.toNanos(10);
    offer(200, 10);
    assertThat(refused).isZero();
  }

  @Test
  void aHandfulOfMinorPagesIsServedThoughOtherProgramsMakeTheLoopLate() {
    minorShare = 0.01;
    loop.wakingNanos = MILLISECONDS.toNanos(20);
    offer(100, 30);
    assertThat(refusedMinor).isZero();
  }

  @Test
  void aFloodOfMinorPagesTakesEveryRefusal() {
    minorShare = 0.8;
    offer(6000, 10);
    assertThat(refused).isZero();
    assertThat(refusedMinor).isGreaterThan(35_000);
    assertThat(good).isGreaterThan(18_000);
  }

  @Test
  void minorPagesAreAllRefusedWhileManyOthersAre() {
    offer(6000, 2);
    minorShare = 1;
    arrive();
    assertThat(refusedMinor).isOne();
  }

  @Test
  void anOldOverloadDoesNotCountAgainstABurstAfterAnIdleSpell() {
    loop.wakingNanos = MILLISECONDS.toNanos(50);
    offer(6000, 2);
    loop.nanos += SECONDS.toNanos(5);
    refused = 0;

    for (int page = 0; page < 10_000; page++) {
      arrive();
    }

    assertThat(refused).isZero();
  }

  @Test
  void oneLateBurstDoesNotMakeAnAppRefuseTheBurstsAfterIt() {
    for (int page = 0; page < 200; page++) {
      assertThat(gate.admits(MILLISECONDS.toNanos(400), loop.nanos)).isFalse();
    }

    for (int burst = 0; burst < 10; burst++) {
      loop.runUntil(loop.nanos + MILLISECONDS.toNanos(200));
      for (long arrivedNanos = loop.nanos; loop.nanos < arrivedNanos + 200 * pageCostNanos; ) {
        assertThat(gate.admits(loop.nanos - arrivedNanos, loop.nanos)).isTrue();
        loop.runUntil(loop.nanos + pageCostNanos);
      }
    }
  }

  @Test
  void aFewRefusalsDoNotMakeTheGateRefuseMore() {
    for (int page = 0; page < 10_000; page++) {
      boolean old = page % 200 < 20;
      assertThat(gate.admits(MILLISECONDS.toNanos(old ? 200 : 100), 0)).isEqualTo(!old);
    }
  }

  @Test
  void anAppWhoseOwnThreadIsOverloadedStillServesItsCapacityWithinTheGoal() {
    long freeNanos = 0;
    for (long arrivedNanos = 0;
        arrivedNanos < SECONDS.toNanos(10);
        arrivedNanos += pageCostNanos / 3) {
      freeNanos = Math.max(freeNanos, arrivedNanos);
      loop.runUntil(freeNanos);
      boolean admitted = gate.admits(freeNanos - arrivedNanos, freeNanos);
      freeNanos += admitted ? pageCostNanos : pageCostNanos / 10;
      good += admitted && freeNanos + backendNanos - arrivedNanos < GOAL_NANOS ? 1 : 0;
    }

    assertThat(good).as("refusals leave it time for 15,555").isGreaterThan(15_000);
  }

  private void offer(double pagesPerSecond, int seconds) {
    long endNanos = loop.nanos + SECONDS.toNanos(seconds);
    while (loop.nanos < endNanos) {
      loop.runUntil(loop.nanos + (long) (random.nextExponential() * 1e9 / pagesPerSecond));
      arrive();
    }
  }

  private void arrive() {
    boolean minor = minorShare > 0 && random.nextDouble() < minorShare;
    if (gate.admits(minor ? -1 : 0, 0, loop.nanos)) {
      takeTurn(1, loop.nanos, gate.enter(minor), minor);
    } else if (minor) {
      refusedMinor++;
    } else {
      refused++;
    }
  }

  private void takeTurn(int turn, long beganNanos, AtomicInteger cohort, boolean minor) {
    loop.schedule(
        turn == TURNS_A_PAGE ? backendNanos : 0,
        () -> {
          loop.freeNanos += pageCostNanos / TURNS_A_PAGE;
          if (turn < TURNS_A_PAGE) {
            takeTurn(turn + 1, beganNanos, cohort, minor);
          } else {
            gate.leave(cohort, minor);
            good += loop.nanos - beganNanos < GOAL_NANOS ? 1 : 0;
          }
        });
  }

  /** Each of its turns runs the tasks that were due as the turn began. */
  private static final class Loop implements Scheduler {
    private record Due(long nanos, Runnable task) {}

    private final PriorityQueue<Due> due = new PriorityQueue<>(Comparator.comparing(Due::nanos));
    private final List<Runnable> turn = new ArrayList<>();
    private int next;
    long nanos;
    long freeNanos;

    /** How long it waits for a core before each turn. */
    long wakingNanos;

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      due.add(new Due(nanos + delayNanos, task));
      return () -> {};
    }

    void runUntil(long endNanos) {
      while (nextStepNanos() <= endNanos) {
        nanos = nextStepNanos();
        freeNanos = nanos;
        if (next < turn.size()) {
          turn.get(next++).run();
        } else {
          beginTurn();
        }
      }
      nanos = endNanos;
    }

    private long nextStepNanos() {
      long idleUntilNanos = due.isEmpty() ? Long.MAX_VALUE : due.element().nanos();
      return Math.max(Math.max(nanos, freeNanos), next < turn.size() ? 0 : idleUntilNanos);
    }

    private void beginTurn() {
      turn.clear();
      next = 0;
      freeNanos += wakingNanos;
      while (!due.isEmpty() && due.element().nanos() <= freeNanos) {
        turn.add(due.remove().task());
      }
    }
  }
}
