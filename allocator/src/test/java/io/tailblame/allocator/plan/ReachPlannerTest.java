package io.tailblame.allocator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.model.FleetModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.LatencyScale;
import io.tailblame.policy.Reach;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ten servers, each of whose pages misses locally once on "ads" and once on "prices". Unless a test
 * says otherwise, the servers are short of processor time.
 */
class ReachPlannerTest {
  private static final Reach NOWHERE = new Reach(15 / 16f, 15 / 16f);

  private static final class Hopping {
    double savedByCell = 0.9;
    double savedByFleet = 0.5;
    double serviceSeconds = 0.005;
    double queueSeconds;
  }

  private final ReachPlanner planner = new ReachPlanner();
  private final FleetModel fleet = new FleetModel();
  private final Hopping ads = new Hopping();
  private final Hopping prices = new Hopping();
  private double pagesPerSecond = 15_000;
  private double coverage = 1;
  private double hopMillis = 15;
  private Set<String> paced = Set.of();

  ReachPlannerTest() {
    ads.savedByCell = 0.2;
    ads.savedByFleet = 0.2;
  }

  @Test
  void aBackendThatSeldomHitsLeavesItsHopsGraduallyAfterACalmMinute() {
    assertThat(run(60)).isEmpty();
    assertThat(run(8)).isEqualTo(Map.of("ads", new Reach(0.25f, 0.25f)));
    assertThat(run(600)).isEqualTo(Map.of("ads", NOWHERE));
  }

  @Test
  void missesStayInTheCellIfOnlyTheHopToOtherCellsIsPoor() {
    ads.savedByCell = 0.7;

    assertThat(run(100)).isEqualTo(Map.of("ads", new Reach(0, 15 / 16f)));
  }

  @Test
  void aPoorHopIsKeptIfItLeadsToAGoodOne() {
    ads.savedByFleet = 0.6;

    assertThat(run(100)).isEmpty();
  }

  @Test
  void aFleetWithProcessorTimeToSpareKeepsPoorHops() {
    hopMillis = 5;

    assertThat(run(600)).isEmpty();
  }

  @Test
  void aFleetWithProcessorTimeToSpareSkipsAHopThatSavesNextToNothing() {
    hopMillis = 5;
    ads.savedByCell = 0.02;
    ads.savedByFleet = 0.02;

    assertThat(run(100)).isEqualTo(Map.of("ads", NOWHERE));
  }

  @Test
  void neitherASlowStartNorAPauseCountsAsAShortageOfProcessorTime() {
    run(30);
    hopMillis = 5;
    run(60);
    hopMillis = 200;
    run(3);
    hopMillis = 5;

    assertThat(run(10)).isEmpty();
  }

  @Test
  void poorHopsReturnFiveMinutesAfterAShortageOfProcessorTime() {
    run(100);
    hopMillis = 5;

    assertThat(run(299)).isEqualTo(Map.of("ads", NOWHERE));
    assertThat(run(31)).isEmpty();
  }

  @Test
  void aQuietFleetKeepsEveryHop() {
    pagesPerSecond = 5000;

    assertThat(run(600)).isEmpty();
  }

  @Test
  void aHopThatStartsToPayIsTakenBack() {
    assertThat(run(100)).isNotEmpty();

    ads.savedByCell = 0.8;
    ads.savedByFleet = 0.5;

    assertThat(run(60)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"slowdown", "queue", "budget", "surge", "lost reports"})
  void everyKeyReturnsInOneRoundAndStaysForAMinute(String trouble) {
    assertThat(run(100)).isNotEmpty();

    switch (trouble) {
      case "slowdown" -> ads.serviceSeconds *= 2;
      case "queue" -> ads.queueSeconds = 0.02;
      case "budget" -> paced = Set.of("ads");
      case "surge" -> pagesPerSecond *= 2;
      default -> coverage = 0.5;
    }
    assertThat(run(1)).isEmpty();

    ads.serviceSeconds = prices.serviceSeconds;
    ads.queueSeconds = 0;
    paced = Set.of();
    coverage = 1;
    assertThat(run(59)).isEmpty();
  }

  @Test
  void aBackendThatHasQueuedAtItsPresentLoadIsNotTriedAgain() {
    run(100);
    ads.queueSeconds = 0.02;
    run(3);
    ads.queueSeconds = 0;

    assertThat(run(600)).isEmpty();
  }

  @Test
  void aBackendThatIsStrainedWithoutItsHopsKeepsThemForAnHour() {
    run(100);
    ads.serviceSeconds *= 2;
    run(1);
    ads.serviceSeconds /= 2;

    assertThat(run(3590)).isEmpty();
    assertThat(run(60)).isNotEmpty();
  }

  @Test
  void keysReturnGraduallyWhileAnotherBackendIsSlow() {
    run(100);
    prices.serviceSeconds *= 3;

    assertThat(run(14)).isEqualTo(Map.of("ads", new Reach(0.5f, 0.5f)));
    assertThat(run(16)).isEmpty();
  }

  @Test
  void aShortageInASurgeSoonSkipsAVeryPoorHopThoughAnotherBackendIsSlow() {
    surgeWithAVeryPoorHop();

    assertThat(run(4)).isEmpty();
    assertThat(run(8)).isEqualTo(Map.of("ads", NOWHERE));

    pagesPerSecond *= 2;
    assertThat(run(1)).isEqualTo(Map.of("ads", NOWHERE));
  }

  @Test
  void aSurgeWithProcessorTimeToSpareKeepsAVeryPoorHop() {
    surgeWithAVeryPoorHop();
    hopMillis = 5;

    assertThat(run(100)).isEmpty();
  }

  @Test
  void aVeryPoorHopIsTakenBackAtOnceIfItsOwnBackendQueues() {
    surgeWithAVeryPoorHop();
    assertThat(run(20)).isNotEmpty();

    ads.queueSeconds = 0.02;
    assertThat(run(1)).isEmpty();
    ads.queueSeconds = 0;
    assertThat(run(600)).isEmpty();
  }

  @Test
  void aDelayThatTheShortageAddsToEveryBackendTakesNoHopBack() {
    assertThat(run(100)).isEqualTo(Map.of("ads", NOWHERE));

    ads.serviceSeconds *= 2;
    prices.serviceSeconds *= 2;

    assertThat(run(10)).isEqualTo(Map.of("ads", NOWHERE));
  }

  @Test
  void aDelayAtEveryBackendThatIsFarLongerThanAHopTakesEveryHopBack() {
    assertThat(run(100)).isNotEmpty();

    ads.serviceSeconds *= 10;
    prices.serviceSeconds *= 10;

    assertThat(run(1)).isEmpty();
  }

  private void surgeWithAVeryPoorHop() {
    ads.savedByCell = 0.07;
    ads.savedByFleet = 0.07;
    hopMillis = 5;
    run(100);
    pagesPerSecond *= 4;
    prices.serviceSeconds *= 3;
    hopMillis = 15;
  }

  private Map<String, Reach> run(int seconds) {
    var none = new Latencies(Latencies.empty());
    double[] pages = Latencies.empty();
    pages[0] = pagesPerSecond;
    var backends = Map.of("ads", observe(ads), "prices", observe(prices));
    var observation =
        new Observation(
            1, 10, 10, coverage, 0, 1e9, new Latencies(pages), 0, none, none, Set.of(), backends);
    Map<String, Reach> reaches = Map.of();
    for (int i = 0; i < seconds; i++) {
      backends.forEach((name, seen) -> fleet.of(name).speed().learn(seen, 1, true, false));
      reaches = planner.step(observation, fleet, paced);
    }
    return reaches;
  }

  private BackendObservation observe(Hopping backend) {
    double visits = pagesPerSecond * (1 - backend.savedByCell);
    double fetches = visits * (1 - backend.savedByFleet);
    double[] latencies = Latencies.empty();
    for (int i = 0; i < 100; i++) {
      double nanos = 1e9 * (backend.serviceSeconds * (0.5 + i / 100.0) + backend.queueSeconds);
      latencies[LatencyScale.bucket((long) nanos)] += fetches / 100;
    }
    return ToyFleet.seen(
        Map.of(
            Counter.LOOKUPS,
            pagesPerSecond,
            Counter.HOME_LOOKUPS,
            pagesPerSecond + visits,
            Counter.SAVED_BY_CELL,
            pagesPerSecond - visits,
            Counter.FLEET_HOME_LOOKUPS,
            visits,
            Counter.SAVED_BY_FLEET,
            visits - fetches,
            Counter.HOPS,
            pagesPerSecond - fetches,
            Counter.HOP_MICROS,
            (pagesPerSecond - fetches) * hopMillis * 1000,
            Counter.FETCHES,
            fetches),
        latencies,
        0);
  }
}
