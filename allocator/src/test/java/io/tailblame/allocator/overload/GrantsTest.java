package io.tailblame.allocator.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.LatencyScale;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GrantsTest {
  private static final int SERVERS = 10;
  private static final long GOAL_NANOS = 150_000_000;

  private final LatencyModel speed = new LatencyModel();
  private double serviceSeconds = 0.005;
  private Map<String, Share> shares = Map.of();
  private double queueSeconds;
  private double coverage = 1;
  private double lookups = 1_000_000;
  private PageKinds kinds = PageKinds.NONE;

  @Test
  void aBackendThatHasNeverServedMoreThanNowGetsNoGrant() {
    assertThat(serve(1000, 30)).isEmpty();
  }

  @Test
  void aGrantStopsAtTwoThirdsOfWhatTheBackendHasServed() {
    serve(1500, 30);

    assertThat(serve(950, 1).get("stock") * SERVERS).isCloseTo(50f, withinPercentage(10));
  }

  @Test
  void ampleRoomIsRationedToAnEighthOfTheFetchesThatLookupsNeed() {
    serve(100_000, 30);

    assertThat(serve(1000, 1).get("stock") * SERVERS).isEqualTo(125f);
  }

  @Test
  void anUnpooledBackendThatIsWorthPrefetchingIsRationedToAHalf() {
    shares = Map.of("stock", new Share(0, 0, false, true, Terms.guaranteeing(0, Share.WHOLE)));
    serve(100_000, 30);

    assertThat(serve(1000, 1).get("stock") * SERVERS).isEqualTo(500f);
  }

  @Test
  void anIdleBackendWhoseMissesBreakTheGoalGetsAllItsRoom() {
    serviceSeconds = 0.14;
    serve(5000, 30);

    assertThat(serve(1000, 1).get("stock") * SERVERS).isGreaterThan(4000f);
  }

  @Test
  void refetchesForTheTailSpendAtMostHalfOfWhatTheCacheSavesTheBackend() {
    serviceSeconds = 0.14;
    lookups = 2000;
    serve(5000, 30);

    assertThat(serve(1000, 1).get("stock") * SERVERS).isEqualTo(500f);
  }

  @Test
  void aBackendThatHasJustSlowedIsProbedWithNoMoreThanItsRation() {
    serviceSeconds = 0.02;
    serve(8000, 30);
    serviceSeconds = 0.12;

    assertThat(serve(1200, 2).get("stock") * SERVERS).isLessThanOrEqualTo(150f);
  }

  @Test
  void aMissIsJudgedByTheGoalOfTheKindThatMakesIt() {
    kinds = new PageKinds(List.of(PageKind.of("instant", 4_000_000)));
    serve(5000, 30);

    assertThat(serve(1000, 1).get("stock") * SERVERS).isGreaterThan(2000f);
  }

  @Test
  void aSlowdownThatUsesUpTheRoomEndsTheGrantInOneRound() {
    serve(3000, 30);
    assertThat(serve(1000, 5)).isNotEmpty();

    serviceSeconds *= 3;

    assertThat(serve(1000, 1)).isEmpty();
  }

  @Test
  void aBackendWhoseMissesRiskTheGoalIsProbedUntilItHasQueued() {
    serviceSeconds = 0.08;
    assertThat(serve(1000, 30)).isNotEmpty();

    queueSeconds = 0.2;
    assertThat(serve(1000, 1)).isEmpty();
    serve(1000, 2);

    queueSeconds = 0;
    assertThat(serve(1000, 30)).isEmpty();
  }

  @Test
  void halfAFleetsFetchesAreNotTakenForRoom() {
    serve(3000, 30);
    coverage = 0.5;

    assertThat(serve(1000, 1)).isEmpty();
  }

  private Map<String, Float> serve(double perSecond, int seconds) {
    double[] latencies = Latencies.empty();
    for (int i = 0; i < 100; i++) {
      double nanos = 1e9 * (serviceSeconds * (0.5 + i / 100.0) + queueSeconds);
      latencies[LatencyScale.bucket((long) nanos)] += perSecond / 100;
    }
    BackendObservation seen =
        ToyFleet.seen(
            Map.of(
                Counter.FETCHES,
                perSecond,
                Counter.LOOKUPS,
                lookups,
                Counter.CHANGE_FETCHES,
                perSecond / 2),
            latencies,
            0);
    for (int i = 0; i < seconds; i++) {
      speed.learn(seen, 1, true, false);
    }
    var none = new Latencies(Latencies.empty());
    double[] pages = Latencies.empty();
    pages[0] = 1000;
    var fleet =
        new Observation(
            1,
            SERVERS,
            SERVERS,
            coverage,
            0,
            1e9,
            new Latencies(pages),
            0,
            none,
            none,
            Set.of(),
            Map.of("stock", seen));
    return Grants.of(
        Map.of("stock", speed), shares, fleet, AllocatorSettings.of(GOAL_NANOS).withPages(kinds));
  }
}
