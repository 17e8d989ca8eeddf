package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.engine.ProcessorGate;
import io.tailblame.server.sidecar.AdmissionQueue.Service;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs a queue on a model of an event loop, in which serving a page moves the clock. */
class AdmissionQueueTest {
  private static final long STALL_NANOS = MILLISECONDS.toNanos(140);

  private record Served(int rank, Service service, long arrivedNanos, long waitedNanos) {}

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Served> served = new ArrayList<>();
  private long nowNanos = SECONDS.toNanos(1);
  private final Rig.Time idleLoop = new Rig.Time();
  private final AdmissionQueue queue =
      new AdmissionQueue(
          () -> nowNanos,
          new ProcessorGate(() -> idleLoop),
          tasks::add,
          (turn, nanos) -> tasks.add(turn));
  private boolean pagesMiss = true;
  private int[] ranksInTurn = {0};
  private boolean ranksAreKnown;
  private int arrivals;
  private long hitsMicros = 50;
  private long fullMicros = 1000;

  @Test
  void aTurnMayHaveNothingButMajorPages() {
    List<String> started = new ArrayList<>();
    queue.join(() -> started.add("checkout"), 1);
    drain();
    assertThat(started).containsExactly("checkout");
  }

  @Test
  void nothingIsShedJustBelowCapacity() {
    offer(950, 5);
    assertThat(count(Service.FULL)).isEqualTo(served.size()).isEqualTo(4750);
  }

  @Test
  void aBurstThatCanBeWorkedOffIsServedInFull() {
    assertABurstIsServedInFull();
  }

  @Test
  void aBurstThatCanBeWorkedOffIsServedInFullEvenAfterStalls() {
    for (int stall = 0; stall < 2; stall++) {
      arrive(nowNanos);
      nowNanos += MILLISECONDS.toNanos(500);
      drain();
    }

    assertABurstIsServedInFull();
  }

  @Test
  void onePauseDoesNotMakeTheLoopRefuseTheBurstsAfterIt() {
    nowNanos = idleLoop.nanos();
    for (int i = 0; i < 140; i++) {
      arrive(nowNanos);
    }
    nowNanos += MILLISECONDS.toNanos(400);
    drain();
    assertThat(refused()).isPositive();

    for (int burst = 0; burst < 10; burst++) {
      trickle(100);
      assertABurstIsServedInFull();
    }
  }

  /** Serves a page every 10 ms, while the loop's timers run on time. */
  private void trickle(int millis) {
    idleLoop.pause(Duration.ofNanos(nowNanos - idleLoop.nanos()));
    for (int i = 0; i < millis; i += 10) {
      arrive(nowNanos);
      drain();
      idleLoop.advance(Duration.ofMillis(10));
      nowNanos = idleLoop.nanos();
    }
  }

  private void assertABurstIsServedInFull() {
    served.clear();
    for (int i = 0; i < 140; i++) {
      arrive(nowNanos);
    }
    drain();
    assertThat(count(Service.FULL)).isEqualTo(140);
  }

  @Test
  void aPauseAloneShedsNothing() {
    queue.join(() -> nowNanos += MILLISECONDS.toNanos(400), 0);
    arrive(nowNanos);
    arrive(nowNanos);
    drain();
    assertThat(served).extracting(Served::service).containsExactly(Service.FULL, Service.FULL);
    assertThat(served.get(0).waitedNanos()).isEqualTo(MILLISECONDS.toNanos(400));
  }

  @Test
  void aMemberThatThrowsStrandsNoOther() {
    queue.join(
        () -> {
          throw new StackOverflowError();
        },
        0);
    arrive(nowNanos);
    assertThatThrownBy(this::drain).isInstanceOf(StackOverflowError.class);
    drain();
    assertThat(served).hasSize(1);
  }

  @Test
  void aFewPagesOnAStarvedLoopAreAllServedInFull() {
    for (int i = 0; i < AdmissionQueue.FEW; i++) {
      arrive(nowNanos);
    }
    while (!tasks.isEmpty()) {
      nowNanos += MILLISECONDS.toNanos(80);
      tasks.remove().run();
    }
    assertThat(count(Service.FULL)).isEqualTo(AdmissionQueue.FEW);
    assertThat(served).allMatch(page -> page.waitedNanos() < MILLISECONDS.toNanos(100));
  }

  @Test
  void aLoopThatKeepsStallingLeavesNoPageToSitThroughStallAfterStall() {
    offerBetweenStalls();

    assertOnlyTheFirstHundredSatThroughAStall();
  }

  @Test
  void aLoopThatIsRefusingAlreadyLeavesNoPageToSitThroughAnyStallButItsFirst() {
    offer(3000, 1);
    served.clear();

    offerBetweenStalls();

    assertOnlyTheFirstHundredSatThroughAStall();
  }

  @Test
  void aLoopThatIsRefusingAndHasStalledBeforeLeavesNoPageToSitThroughEvenOneStall() {
    offer(3000, 1);
    offerBetweenStalls(2);
    served.clear();

    offerBetweenStalls();

    assertThat(served).hasSize(1000).allMatch(page -> page.waitedNanos() < STALL_NANOS);
    assertThat(count(Service.FULL)).isGreaterThanOrEqualTo(20);
  }

  @Test
  void shortStallsCostNoPageItsHits() {
    offer(3000, 1);
    served.clear();
    for (int i = 0; i < 200; i++) {
      arrive(nowNanos);
    }
    nowNanos += MILLISECONDS.toNanos(40);

    drain();

    assertThat(served).hasSize(200);
    assertThat(count(Service.FULL)).isPositive();
    assertThat(count(Service.HITS)).isPositive();
    assertThat(count(Service.NONE)).isZero();
  }

  @Test
  void atThreeTimesCapacityTheExcessGetsItsHits() {
    offer(3000, 5);
    assertThat(count(Service.FULL)).isGreaterThan(4400);
    assertThat(count(Service.NONE)).isZero();
    assertThatWaitsAreSoonShort();
  }

  @Test
  @ExpectedToFail("nothing foretells a loop's first stall")
  void aLoopThatIsRefusingAlreadyLeavesNoPageToSitThroughEvenOneStall() {
    offer(3000, 1);
    served.clear();

    offerBetweenStalls();

    assertThat(served).hasSize(1000).allMatch(page -> page.waitedNanos() < STALL_NANOS);
    assertThat(count(Service.FULL)).isGreaterThanOrEqualTo(20);
  }

  /** Until its first turn has ended, this loop sees just what the one in the last test does. */
  @Test
  void aLoopThatIsRefusingAndDoesNotStallServesABurstForItsWholeWait() {
    offer(3000, 1);
    served.clear();
    for (int i = 0; i < 100; i++) {
      arrive(nowNanos);
    }
    nowNanos += MILLISECONDS.toNanos(1);

    tasks.remove().run();
    assertThat(count(Service.FULL)).as("pages started in one slice").isEqualTo(2);
    drain();

    assertThat(count(Service.FULL)).isGreaterThanOrEqualTo(20);
  }

  private void assertOnlyTheFirstHundredSatThroughAStall() {
    long oneTurnNanos = MILLISECONDS.toNanos(10);
    assertThat(served)
        .hasSize(1000)
        .allMatch(page -> page.waitedNanos() < STALL_NANOS + oneTurnNanos);
    assertThat(served.subList(100, 1000)).allMatch(page -> page.waitedNanos() < STALL_NANOS);
    assertThat(count(Service.FULL)).isGreaterThanOrEqualTo(20);
  }

  @Test
  void aPauseWithFewWaitingRefusesNoneOfThePagesThatCameDuringIt() {
    for (int i = 0; i < 3; i++) {
      arrive(nowNanos);
    }
    tasks.remove().run();
    nowNanos += MILLISECONDS.toNanos(200);
    for (int i = 0; i < 100; i++) {
      arrive(nowNanos);
    }

    drain();

    assertThat(count(Service.FULL)).isEqualTo(103);
  }

  @Test
  void clientsThatEachWaitForTheirHitsAreNotRefusedForGoodAfterAPause() {
    pagesMiss = false;
    for (int client = 0; client < 100; client++) {
      arrive(nowNanos);
    }
    nowNanos += MILLISECONDS.toNanos(400);

    for (int answered = 0; answered < 2000; ) {
      tasks.remove().run();
      for (; answered < served.size(); answered++) {
        arrive(nowNanos);
      }
    }

    assertThat(refused()).isBetween(1L, 100L);
  }

  @Test
  void atThreeTimesCapacityTheExcessIsSoonRefusedAndTheRestAreServedAsBefore() {
    hitsMicros = 250;
    offer(3000, 5);
    assertThat(count(Service.FULL)).isGreaterThan(4900);
    assertThatWaitsAreSoonShort();
  }

  @Test
  void theExcessGetsItsHitsAgainOnceAnOverloadHasEased() {
    hitsMicros = 250;
    offer(3000, 2);
    offer(1200, 1);
    served.clear();

    offer(1200, 2);

    assertThat(count(Service.HITS)).isPositive();
    assertThat(count(Service.NONE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1100, 1300, 1400, 1500, 2000, 10_000})
  void hitsNeverTakeAnEighthFromWholePages(int pagesPerSecond) {
    hitsMicros = 250;
    offer(pagesPerSecond, 5);
    assertThat(count(Service.FULL)).isGreaterThan(5000 * 7 / 8);
  }

  private void assertThatWaitsAreSoonShort() {
    assertThat(served.stream().filter(page -> page.arrivedNanos() > SECONDS.toNanos(2)))
        .allMatch(page -> page.waitedNanos() < MILLISECONDS.toNanos(40));
  }

  @Test
  void pagesAreRefusedInTimeAtFortyTimesCapacity() {
    offer(40_000, 2);
    assertThat(count(Service.NONE)).isPositive();
    assertThat(count(Service.FULL)).isGreaterThan(1500);
    assertThat(served).allMatch(page -> page.waitedNanos() < MILLISECONDS.toNanos(275));
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 5000, 10_000})
  void farPastCapacityTheExcessIsRefusedAsItIsReadAndTheLoopStaysBusy(int pagesPerSecond) {
    hitsMicros = 250;
    offer(pagesPerSecond, 1);
    served.clear();

    offer(pagesPerSecond, 4);

    long queuedInVain =
        served.stream()
            .filter(page -> page.service() != Service.FULL)
            .filter(page -> page.waitedNanos() > MILLISECONDS.toNanos(10))
            .count();
    assertThat(queuedInVain).isLessThan(refused() / 20);
    assertThat(count(Service.FULL)).isGreaterThan(3750);
  }

  @Test
  void aLoopWhoseTurnsAreLongStillStartsAWholeSliceOfCheapPages() {
    hitsMicros = 250;
    offer(5000, 1);
    served.clear();
    fullMicros = 10;

    for (int turn = 0; turn < 20; turn++) {
      for (int i = 0; i < 150; i++) {
        arrive(nowNanos);
      }
      drain();
      nowNanos += MILLISECONDS.toNanos(15);
    }

    assertThat(served.subList(1000, 3000)).allMatch(page -> page.service() == Service.FULL);
  }

  @Test
  void sheddingEndsWithTheOverload() {
    offer(3000, 2);
    served.clear();
    offer(900, 1);
    assertThat(count(Service.FULL)).isEqualTo(served.size());
  }

  @Test
  void minorPagesTakeAllTheRefusalsAndGetWhatIsLeft() {
    ranksInTurn = new int[] {0, -1, -1, -1, -1};
    offer(3000, 5);
    assertThat(shareInFull(0)).isEqualTo(1);
    assertThat(count(Service.FULL)).isGreaterThan(4900);
    assertThat(served).allMatch(page -> page.waitedNanos() < MILLISECONDS.toNanos(60));
  }

  @Test
  void ofTwoMinorRanksTheLowerIsRefusedFirst() {
    ranksInTurn = new int[] {-1, -2, -2};
    offer(2000, 5);
    assertThat(shareInFull(-1)).isEqualTo(1);
    assertThat(shareInFull(-2)).isBetween(0.2, 0.3);
  }

  @Test
  void minorPagesAreAllServedJustBelowCapacityAndAfterAPauseAlone() {
    ranksInTurn = new int[] {-1};
    offer(950, 2);
    arrive(nowNanos);
    nowNanos += MILLISECONDS.toNanos(100);
    drain();
    assertThat(refused()).isZero();
  }

  @Test
  void aFewMinorPagesAreServedThoughTheLoopLosesItsCoreBetweenThem() {
    ranksInTurn = new int[] {-1};
    for (int i = 0; i < 5; i++) {
      queue.join(() -> nowNanos += MILLISECONDS.toNanos(12), 0);
      arrive(nowNanos);
    }
    drain();
    assertThat(count(Service.FULL)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 3000, 5000})
  void majorPagesAreAllServedWhileMainPagesAreRefused(int pagesPerSecond) {
    ranksInTurn = new int[] {1, 0, 0, 0, 0, 0, 0, 0, 0, -1};
    offer(pagesPerSecond, 1);
    served.clear();
    offer(pagesPerSecond, 4);
    assertThat(shareInFull(1)).isEqualTo(1);
    assertThat(shareInFull(0)).isBetween(0.05, 0.9);
    assertThat(shareInFull(-1)).isZero();
  }

  @Test
  void losingTheCoreDuringOneMajorPageRefusesNoneOfTheNextFew() {
    offer(3000, 1);
    served.clear();
    for (int i = 0; i < 100; i++) {
      arrive(nowNanos);
    }
    queue.join(
        () -> {
          assertThat(queue.service(1)).isEqualTo(Service.FULL);
          nowNanos += MILLISECONDS.toNanos(12);
          queue.started(pagesMiss);
        },
        0);
    ranksInTurn = new int[] {1};
    for (int i = 0; i < 5; i++) {
      arrive(nowNanos);
    }

    drain();

    assertThat(shareInFull(0)).isLessThan(0.5);
    assertThat(shareInFull(1)).isEqualTo(1);
  }

  @Test
  void tooManyMajorPagesAreRefusedInTimeToo() {
    ranksInTurn = new int[] {1};
    offer(3000, 5);
    assertThat(count(Service.FULL)).isGreaterThan(4400);
    long longestNanos = MILLISECONDS.toNanos(40 + AdmissionQueue.FEW);
    assertThat(served.subList(3000, served.size()))
        .allMatch(page -> page.waitedNanos() < longestNanos);
  }

  @Test
  void knownMajorPagesAreAllServedInAnOverloadThoughTheyComeInBursts() {
    ranksAreKnown = true;
    for (int burst = 0; burst < 10; burst++) {
      ranksInTurn = new int[] {1};
      for (int i = 0; i < 180; i++) {
        arrive(nowNanos);
      }
      ranksInTurn = new int[] {0};
      offer(3000, 1);
    }

    assertThat(shareInFull(1)).isEqualTo(1);
    assertThat(shareInFull(0)).isGreaterThan(0.1);
  }

  @Test
  void tooManyKnownMajorPagesAreRefusedBeforeTheirDeadlines() {
    ranksAreKnown = true;
    ranksInTurn = new int[] {1, 1, 0};
    offer(3000, 5);

    assertThat(shareInFull(1)).isGreaterThan(0.45);
    assertThat(served).allMatch(page -> page.waitedNanos() < AdmissionQueue.HOPELESS_NANOS * 5 / 4);
  }

  private double shareInFull(int rank) {
    return served.stream()
        .filter(page -> page.rank() == rank)
        .mapToInt(page -> page.service() == Service.FULL ? 1 : 0)
        .average()
        .orElseThrow();
  }

  private void offerBetweenStalls() {
    offerBetweenStalls(10);
  }

  /** Gives the loop some turns, with a hundred new pages before each and a stall after it. */
  private void offerBetweenStalls(int turns) {
    for (int turn = 0; turn < turns; turn++) {
      for (int i = 0; i < 100; i++) {
        arrive(nowNanos);
      }
      nowNanos += MILLISECONDS.toNanos(1);
      tasks.remove().run();
      nowNanos += STALL_NANOS;
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
      nowNanos += STALL_NANOS;
    }
  }

  private void offer(int pagesPerSecond, int seconds) {
    long startNanos = nowNanos;
    for (long i = 0; i < (long) pagesPerSecond * seconds; i++) {
      long dueNanos = startNanos + SECONDS.toNanos(i) / pagesPerSecond;
      while (nowNanos < dueNanos && !tasks.isEmpty()) {
        tasks.remove().run();
      }
      nowNanos = Math.max(nowNanos, dueNanos);
      arrive(dueNanos);
    }
    drain();
  }

  private void arrive(long arrivedNanos) {
    int rank = ranksInTurn[arrivals++ % ranksInTurn.length];
    AdmissionQueue.Member page =
        () -> {
          Service service = queue.service(rank);
          served.add(new Served(rank, service, arrivedNanos, nowNanos - arrivedNanos));
          nowNanos +=
              MICROSECONDS.toNanos(
                  switch (service) {
                    case FULL -> fullMicros;
                    case HITS -> hitsMicros;
                    case NONE -> 5;
                  });
          queue.started(pagesMiss);
        };
    int servedBefore = served.size();
    queue.turnAway(page, () -> ranksAreKnown ? rank : 0);
    if (served.size() == servedBefore) {
      queue.join(page, ranksAreKnown ? rank : 0);
    }
  }

  private void drain() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private long refused() {
    return served.size() - count(Service.FULL);
  }

  private long count(Service service) {
    return served.stream().filter(page -> page.service() == service).count();
  }
}
