package io.tailblame.allocator.overload;

import static io.tailblame.allocator.observe.ToyFleet.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.LatencyScale;
import io.tailblame.policy.Allocation;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One backend with 40 workers, as a fluid, behind 40 servers that keep to their budgets. */
class FetchBudgetControllerTest {
  private static final int SERVERS = 40;
  private static final double WANTED_PER_SECOND = 2000;
  private static final double DEADLINE_SECONDS = 0.5;

  private static final AllocatorSettings SETTINGS = withDeadline(ToyFleet.SETTINGS);

  private Allocator allocator = Allocators.create("shared-lru", SETTINGS);
  private Decision last = Decision.keep(Allocation.SHARED);
  private double workers = 40;
  private double serviceSeconds = 0.005;
  private double networkSeconds;
  private float connections = 1e6f;
  private double ageSeconds = 0.5;

  /** If not, a full queue holds the senders up, and all that is sent is answered. */
  private boolean sheds = true;

  /** The part of its answers that are errors whatever the load, and whether they blame the load. */
  private double errorPart;

  private boolean errorsBlameLoad;

  /** Parts of the wanted fetches, over the last run. */
  private double quickPart;

  private double heldPart;

  @ParameterizedTest
  @FieldSource("io.tailblame.allocator.Allocators#NAMES")
  void pastItsCeilingOnlyTheExcessIsLate(String policy) {
    allocator = Allocators.create(policy, SETTINGS);
    run(30);
    serviceSeconds = 0.025;
    run(5);

    assertThat(run(60).quickPart).isBetween(0.72, 0.8);
    assertThat(last.moves())
        .singleElement()
        .satisfies(move -> assertThat(move.reason()).contains("hold back 20% of its fetches"));
  }

  @Test
  void onlyTheExcessIsLateWhenTooFewConnectionsKeepTheQueueInsideTheDeadline() {
    connections = 12;
    run(30).serviceSeconds = 0.03;
    run(10);

    assertThat(run(30).quickPart).isBetween(0.58, 0.67);
  }

  @Test
  void withoutPacingAllAreLate() {
    allocator = Allocators.create("shared-lru", SETTINGS.withPacing(false));
    run(30).serviceSeconds = 0.025;

    assertThat(run(60).quickPart).isZero();
  }

  @Test
  void followsABackendThatKeepsSlowingDown() {
    run(30);
    for (int ms = 20; ms <= 50; ms++) {
      serviceSeconds = ms / 1000.0;
      run(1);
    }
    run(10);

    assertThat(run(30).quickPart).isBetween(0.33, 0.4);
  }

  @Test
  void keepsItsWorkersBusyWhenManyFetchesAreLateWithNoQueue() {
    workers = 200;
    run(30).serviceSeconds = 0.13;
    run(15);

    // Its 200 workers can serve 77% of what is wanted, though it has only ever needed 10.
    assertThat(run(60).heldPart).isBetween(0.22, 0.33);
  }

  @Test
  void holdsNothingBackOnceItRecoversAndThenLiftsTheBudget() {
    run(30).serviceSeconds = 0.025;
    run(30).serviceSeconds = 0.005;

    assertThat(run(10).heldPart).isZero();
    assertThat(last.allocation().fetchBudgets()).isEmpty();
  }

  @Test
  void leavesAMerelySlowBackendAlone() {
    workers = 4000;
    run(30).serviceSeconds = 0.3;

    assertThat(run(60).heldPart).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.16, 0.2, 0.45})
  void aFlatDelayLooksLikeAQueueButLosesNoLookup(double delaySeconds) {
    for (int spell = 0; spell < 3; spell++) {
      run(30).networkSeconds = delaySeconds;
      assertThat(run(30).heldPart).isZero();
      assertThat(last.allocation().fetchBudgets()).isEmpty();
      networkSeconds = 0;
    }
  }

  @Test
  void aWaitThatIsRisingGetsNoBudgetBeforeAnyLookupFails() {
    run(30).networkSeconds = 0.06;
    assertThat(run(1).last.allocation().fetchBudgets()).isEmpty();
    networkSeconds = 0.18;

    assertThat(observe().lostLookupsPerSecond()).isZero();
    assertThat(run(1).last.allocation().fetchBudgets()).isEmpty();
  }

  @Test
  void aDelayThatBuildsLikeAQueueIsLeftAlone() {
    run(30).networkSeconds = 0.06;
    run(1).networkSeconds = 0.18;

    assertThat(run(10).heldPart).isZero();
    assertThat(last.allocation().fetchBudgets()).isEmpty();
    assertThat(run(300).heldPart).isZero();
  }

  @Test
  void aDelayThatGoesPastTheDeadlineIsCutAndSoonLeftAlone() {
    run(30).networkSeconds = 0.06;
    run(1).networkSeconds = 0.52;
    run(1).networkSeconds = 0.18;

    assertThat(run(10).heldPart).isPositive().isLessThan(0.15);
    assertThat(run(300).heldPart).isZero();
  }

  @Test
  void errorsOfSomeKeysAtASlowBackendStartNothing() {
    run(30).networkSeconds = 0.2;
    errorPart = 0.33;

    assertThat(run(60).heldPart).isZero();
  }

  @Test
  void refusalsThatNoCutWouldLessenStartNothing() {
    run(30).networkSeconds = 0.2;
    errorPart = 0.33;
    errorsBlameLoad = true;

    assertThat(run(320).heldPart).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.03, 0.15, 0.33, 0.6})
  void refusalsThatNoCutWouldLessenDoNotKeepUpABudget(double refusedPart) {
    passForAQueue(0.6);
    assertThat(run(2).last.allocation().fetchBudgets()).isNotEmpty();
    networkSeconds = 0.2;
    errorPart = refusedPart;
    errorsBlameLoad = true;

    assertThat(run(20).run(300).heldPart).isZero();
  }

  @Test
  void aDelayThatGrowsButStaysInsideTheDeadlineLosesNoLookup() {
    run(30);
    for (int second = 1; second <= 30; second++) {
      networkSeconds = Math.min(0.3, 0.0375 * second);
      assertThat(run(1).heldPart).isZero();
    }
  }

  @Test
  void aDelayThatGrowsToJustInsideTheDeadlineLosesNoLookup() {
    run(30);
    for (int second = 1; second <= 30; second++) {
      networkSeconds = Math.min(0.42, 0.105 * second);
      assertThat(run(1).heldPart).isZero();
    }
  }

  @Test
  void aGoalOverTheDeadlineStillLeavesTheSentFetchesInTime() {
    allocator = Allocators.create("shared-lru", withDeadline(AllocatorSettings.of(1000 * MS)));
    run(30).serviceSeconds = 0.025;

    assertThat(run(20).observe().lostLookupsPerSecond()).isLessThan(0.25 * WANTED_PER_SECOND);
  }

  @Test
  void aQueueThatIsOlderThanTheControllerGetsABudget() {
    serviceSeconds = 0.025;
    sheds = false;

    run(20);
    for (int second = 0; second < 60; second++) {
      assertThat(run(1).observe().lostLookupsPerSecond()).isLessThan(0.25 * WANTED_PER_SECOND);
    }
  }

  @Test
  void pacingThatIsTurnedOnInAnOverloadKnowsWhatIsUsual() {
    allocator.configure(SETTINGS.withPacing(false));
    run(30).serviceSeconds = 0.025;
    sheds = false;
    run(10).allocator.configure(SETTINGS);

    assertThat(run(1).last.allocation().fetchBudgets()).isNotEmpty();
  }

  @ParameterizedTest
  @FieldSource("io.tailblame.allocator.Allocators#NAMES")
  void pacingThatIsTurnedOffEndsABudgetAtOnce(String policy) {
    allocator = Allocators.create(policy, SETTINGS);
    run(30).serviceSeconds = 0.025;
    assertThat(run(10).last.allocation().fetchBudgets()).isNotEmpty();
    allocator.configure(SETTINGS.withPacing(false));

    assertThat(run(1).last.allocation().fetchBudgets()).isEmpty();
  }

  @Test
  void oneBadSecondStartsNothing() {
    run(30).networkSeconds = 0.6;
    run(1).networkSeconds = 0.2;

    assertThat(run(30).heldPart).isZero();
  }

  @Test
  void soonGivesUpWhenADelayOutlastsTheFailures() {
    passForAQueue(0.6);
    run(2).networkSeconds = 0.2;

    assertThat(run(20).heldPart).isPositive().isLessThan(0.3);
    assertThat(run(300).heldPart).isZero();
  }

  @Test
  void aBudgetWithNothingLeftToCutGivesWayToADelay() {
    passForAQueue(0.6);
    run(2).networkSeconds = 0.2;
    Allocation paced = last.allocation();
    last = Decision.keep(new Allocation(paced.mode(), paced.shares(), Map.of("a", 0.3f)));
    run(1).networkSeconds = 0.01;
    run(1).networkSeconds = 0.2;

    assertThat(run(40).run(10).heldPart).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.03, 0.06, 0.09, 0.105, 0.12})
  void aBudgetDoesNotOutlastItsOverloadWhenADelayFollows(double slowedSeconds) {
    serviceSeconds = 0.0199;
    run(30).serviceSeconds = slowedSeconds;
    assertThat(run(30).heldPart).isPositive();
    serviceSeconds = 0.005;
    networkSeconds = 0.3;

    assertThat(run(8).run(30).heldPart).isZero();
  }

  @Test
  void aBudgetFromAnOutageEndsWithTheFirstGoodRound() {
    passForAQueue(2);
    assertThat(run(2).last.allocation().fetchBudgets()).isNotEmpty();
    networkSeconds = 0;

    assertThat(run(1).last.allocation().fetchBudgets()).isEmpty();
  }

  @Test
  void aNewControllerDoesNotReviveABudgetThatHoldsNothingBack() {
    networkSeconds = 0.06;
    last = Decision.keep(Allocation.SHARED.withFetchBudgets(Map.of("a", 9f)));

    assertThat(run(1).last.allocation().fetchBudgets()).isEmpty();
  }

  @Test
  void aNewControllerKeepsABudgetThatIsAtWork() {
    run(30).serviceSeconds = 0.025;
    run(30).allocator = Allocators.create("shared-lru", SETTINGS);

    assertThat(run(1).last.allocation().fetchBudgets()).isNotEmpty();
  }

  @Test
  void doesNotSteerByLateReports() {
    ageSeconds = 10;
    run(30).serviceSeconds = 0.025;

    assertThat(run(30).heldPart).isZero();
  }

  /** A delay that comes in two steps, both past the deadline, looks like a growing queue. */
  private void passForAQueue(double delaySeconds) {
    run(30).networkSeconds = delaySeconds / 1.2;
    run(1).networkSeconds = delaySeconds;
  }

  private static AllocatorSettings withDeadline(AllocatorSettings settings) {
    return settings.withRule(
        "a", BackendRule.FREE.withDeadlineNanos((long) (1e9 * DEADLINE_SECONDS)));
  }

  private FetchBudgetControllerTest run(int seconds) {
    quickPart = 0;
    heldPart = 0;
    for (int i = 0; i < seconds; i++) {
      BackendObservation seen = observe();
      Latencies fetches = seen.fetchLatency();
      quickPart +=
          (fetches.perSecond() - fetches.perSecondOver(150 * MS)) / WANTED_PER_SECOND / seconds;
      heldPart += (1 - seen.perSecond(Counter.FETCHES) / WANTED_PER_SECOND) / seconds;
      var none = new Latencies(Latencies.empty());
      var fleet =
          new Observation(
              1,
              SERVERS,
              SERVERS,
              1,
              ageSeconds,
              1e9,
              fetches,
              0,
              none,
              none,
              Set.of(),
              Map.of("a", seen));
      last = allocator.step(fleet, last.allocation());
    }
    return this;
  }

  private BackendObservation observe() {
    double allowed = SERVERS * last.allocation().fetchBudgets().getOrDefault("a", connections);
    double bareSeconds = serviceSeconds + networkSeconds;
    double ceiling = workers / serviceSeconds;
    double served = Math.min(Math.min(WANTED_PER_SECOND, ceiling), allowed / bareSeconds);
    double waitSeconds =
        served < ceiling ? 0 : Math.min(DEADLINE_SECONDS, allowed / served - bareSeconds);
    double sent =
        Math.min(sheds ? WANTED_PER_SECOND : served, allowed / (bareSeconds + waitSeconds) + 1e-6);
    double errors = errorPart * served;
    double[] latencies = Latencies.empty();
    for (int i = 0; i < 100; i++) {
      double z = Math.log((i + 0.5) / (99.5 - i)) / 1.7;
      double seconds = serviceSeconds * Math.exp(0.5 * z - 0.125) + networkSeconds + waitSeconds;
      latencies[LatencyScale.bucket((long) (seconds * 1e9))] += (served - errors) / 100;
    }
    Map<Counter, Double> rates = new EnumMap<>(Counter.class);
    rates.put(Counter.LOOKUPS, WANTED_PER_SECOND);
    rates.put(Counter.FETCHES, sent);
    rates.put(Counter.FETCH_MICROS, (served - errors) * (bareSeconds + waitSeconds) * 1e6);
    rates.put(Counter.FETCH_FAILURES, sent - served + errors);
    rates.put(Counter.FETCH_ERRORS, errorsBlameLoad ? 0 : errors);
    rates.put(Counter.LOOKUP_ERRORS, errorsBlameLoad ? 0 : errors);
    rates.put(
        Counter.FAILED_LOOKUPS,
        WANTED_PER_SECOND - (bareSeconds + waitSeconds > DEADLINE_SECONDS ? 0 : served - errors));
    return ToyFleet.seen(rates, latencies, served * (bareSeconds + waitSeconds));
  }
}
