package io.tailblame.server.status;

import static io.tailblame.server.status.VirtualFleet.metrics;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.policy.Reach;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code status} and the metrics tell the person on call. */
class FleetStatusTest {
  private final VirtualFleet fleet = warmedUp();

  private static VirtualFleet warmedUp() {
    var fleet = new VirtualFleet("reviews", "stock");
    fleet.backend("reviews").millis = 30;
    assertThat(fleet.run(20).describe()).contains("within the goal").doesNotContain("ALARM");
    return fleet;
  }

  @Test
  void pagesThatFailAtOnceAreOverTheGoal() {
    fleet.backend("reviews").failing = true;
    fleet.backend("stock").failing = true;
    FleetStatus status = fleet.run(8);

    assertThat(status.describe())
        .containsPattern("ALARM: .*% of pages FAIL")
        .doesNotContain("within");
    assertThat(status.p99Seconds()).isGreaterThan(status.goalSeconds());
    assertThat(metrics(status)).contains("tailblame_fleet_verdict{verdict=\"failing\"} 1");
  }

  @Test
  void aControllerThatWakesSaysThatItsFiguresAreOldAndDropsThemInItsNextRound() {
    fleet.pauseController(20);
    fleet.backend("stock").millis = 300;
    fleet.run(15);
    fleet.backend("stock").millis = 5;

    assertThat(fleet.run(5).describe()).containsPattern("these figures are up to 2\\d s old");
    assertThat(fleet.run(1).describe()).contains("within the goal").doesNotContain("s old");
  }

  @Test
  void namesEachBackendWhoseKeysSkipAHop() throws IOException {
    FleetStatus status = fleet.withReaches(Map.of("reviews", new Reach(0.25f, 0.5f)));

    assertThat(status.describe())
        .containsPattern("25.*% of reviews's keys skip their home, and 50.*% their fleet home")
        .doesNotContain("stock's keys");
    assertThat(metrics(status))
        .contains(
            "fleet_skipped_home_ratio{cache=\"reviews\"} 0.25",
            "fleet_skipped_fleet_home_ratio{cache=\"reviews\"} 0.5");
    assertThat(Json.read(Json.write(status))).isEqualTo(status);
  }

  @Test
  void eachZoneIsListedAndOneThatIsLostIsAnAlarm() throws IOException {
    assertThat(fleet.run(2).describe())
        .contains("zone west: 1 of 1 servers heard")
        .doesNotContain("ALARM");

    fleet.silence("s3");
    FleetStatus status = fleet.run(6);

    assertThat(status.describe())
        .contains(
            "zone east: 2 of 2 servers heard",
            "zone west: 0 of 1",
            "ALARM: no server of zone west is heard");
    assertThat(Json.read(Json.write(status))).isEqualTo(status);
  }

  @Test
  void hearingNoServerIsAnAlarmAndNotAZero() {
    fleet.silence("s1");
    fleet.silence("s2");
    fleet.silence("s3");
    FleetStatus status = fleet.run(6);

    assertThat(status.describe())
        .contains("ALARM: NO SERVER IS HEARD")
        .doesNotContain("within", "0ms");
    assertThat(Json.write(status)).contains("\"p99_seconds\":null");
    assertThat(metrics(status)).contains("fleet_p99_seconds NaN", "fleet_pages_per_second NaN");
  }

  @Test
  void anIdleFleetHasNoVerdictAndNoAlarm() {
    fleet.idle = true;

    assertThat(fleet.run(8).describe()).contains("no pages").doesNotContain("within", "ALARM");
  }

  @Test
  void anIdleFleetHasNoRatioOfFailures() {
    assertThat(metrics(fleet.run(1)))
        .contains("failure_ratio{cache=\"stock\"} 0", "failed_page_ratio{cache=\"stock\"} 0");
    fleet.idle = true;

    assertThat(metrics(fleet.run(8)))
        .contains("failure_ratio{cache=\"stock\"} NaN", "failed_page_ratio{cache=\"stock\"} NaN");
  }

  /** After only 60 s, shares are still settling in a twin fleet that has no outage. */
  @ParameterizedTest
  @ValueSource(ints = {60, 160, 300})
  void aBackendThatFailsAtOnceIsNamedAndAHealthyOneGetsNeitherBlameNorSpace(int calmSeconds) {
    double withNoOutage = warmedUp().run(calmSeconds + 60).backends().get("reviews").share();
    double before = fleet.run(calmSeconds).backends().get("reviews").share();
    fleet.backend("stock").failing = true;
    FleetStatus status = fleet.run(60);

    assertThat(status.backends().get("stock").blame()).isCloseTo(1, within(0.01));
    assertThat(status.backends().get("reviews").blame()).isZero();
    assertThat(status.backends().get("reviews").share())
        .isLessThanOrEqualTo(calmSeconds == 60 ? withNoOutage : Math.min(before, withNoOutage));
    assertThat(status.describe())
        .contains("ALARM: stock is failing: 100.0% of its fetches fail")
        .containsPattern("\nstock .* no, failing")
        .doesNotContain("reviews is failing")
        .doesNotContainPattern("stock.*(has not been slow|more of the cache cuts)");
    assertThat(metrics(status)).contains("tailblame_fleet_failure_ratio{cache=\"stock\"} 1");
  }

  @Test
  void aBackendThatHangsIsNamedToo() {
    fleet.backend("stock").millis = 60_000;

    assertThat(fleet.run(8).describe())
        .contains("ALARM: stock is failing")
        .doesNotContain("reviews is failing");
  }

  @Test
  void aSlowdownHasOneFigureForBlame() {
    fleet.backend("stock").millis = 200;
    List<FleetStatus> seconds = Stream.generate(() -> fleet.run(1)).limit(30).toList();

    assertThat(seconds).anyMatch(status -> !status.moves().isEmpty());
    assertThat(seconds).noneMatch(status -> status.describe().contains("tail pages"));
    assertThat(seconds.get(29).backends().get("stock").blame()).isCloseTo(1, within(0.01));
    assertThat(seconds.get(29).describe()).contains("OVER the goal");
  }

  @Test
  void aServerThatComesBackUnderANewNameIsCountedOnce() {
    fleet.silence("s3");
    fleet.run(2);
    fleet.start("s4");

    assertThat(fleet.run(12).pagesPerSecond()).isCloseTo(300, within(2.0));
    FleetStatus status = fleet.run(120);
    assertThat(status.describe()).containsPattern("\\b(299|300|301) pages/s");
    assertThat(metrics(status)).containsPattern("fleet_pages_per_second (299|300|301)\\.");
  }

  @Test
  void aPausedServerIsNamedAndSaidToBeLeftOut() {
    fleet.silence("s2");
    FleetStatus status = fleet.run(5);

    assertThat(status.describe())
        .contains("2 of 3 servers", "verdict and all rates leave out server s2");
    assertThat(metrics(status)).contains("tailblame_fleet_unheard{server=\"s2\"} 1");
  }

  @Test
  void saysForEveryBackendWhetherMoreSpaceWouldHelp() {
    fleet.backend("stock").keys = 10;
    fleet.run(120);

    for (int second = 0; second < 30; second++) {
      assertThat(fleet.run(1).describe())
          .containsPattern("\nreviews .* yes, -\\d+% fetches ")
          .containsPattern("\nstock .*  no  ");
    }
  }

  @Test
  void aRefillIsShownWithItsReasonUntilItEnds() {
    fleet.backend("stock").keys = 10;
    fleet.backend("stock").resetFeed();
    FleetStatus status = fleet.run(3);

    assertThat(status.describe())
        .containsPattern("stock is refilling on 3 of 3 servers: .*the database restarted")
        .containsPattern("refills: .* a second, for stock");
    assertThat(metrics(status)).contains("servers{cache=\"stock\",condition=\"refilling\"} 3");
    assertThat(fleet.run(30).describe()).doesNotContain("refill");
  }

  @Test
  void backendsThatRefillForOneReasonShareALine() {
    fleet.backend("reviews").resetFeed();
    fleet.backend("stock").resetFeed();

    assertThat(fleet.run(3).describe())
        .contains("each of reviews, stock is refilling")
        .containsOnlyOnce("is refilling");
  }

  @Test
  void readsBackFromItsJson() throws IOException {
    fleet.backend("stock").failing = true;
    fleet.start("s1");
    FleetStatus status = fleet.run(1);

    assertThat(status.describe()).contains("server s1 restarted");
    assertThat(Json.read(Json.write(status))).isEqualTo(status);
  }
}
