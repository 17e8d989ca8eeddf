package io.tailblame.lab.sim;

import static io.tailblame.lab.scenario.Scenarios.SECOND;
import static io.tailblame.lab.sim.Simulations.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the simulator acts out each large failure, however well the product bears it. */
class LargeFailuresTest {
  private static final String ONLY_PRICES =
      Scenarios.SMALL.replace("on_pages: 0.5", "on_pages: 0").replace("second: 50,", "second: 0,");

  private static Scenario with(String fields, String... events) {
    return Scenarios.parse(fields + "events: [{" + String.join("}, {", events) + "}]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeFailuresKeepThePromisesAndThreadsChangeNothing(boolean pooled) {
    Scenario scenario =
        with(
            Scenarios.SMALL + "zones: 3\n",
            "at: 3s, for: 4s, cut_zones: [0, 1]",
            "at: 5s, for: 3s, feed_down: true, backends: [price]",
            "at: 6s, every: 5s, feed_reset: true, backends: [price]",
            "at: 9s, for: 1s, every: 6s, crash_servers: 2",
            "at: 12s, for: 6s, split_zone: 0",
            "at: 1s, for: 1s, every: 9s, relays_down: true",
            "at: 4s, for: 1s, every: 12s, relays_down: hung");

    Summary summary = run(scenario, pooled, 1);

    assertThat(summary.verdict().evidence()).isEmpty();
    assertThat(run(scenario, pooled, 3)).isEqualTo(summary);
  }

  @Test
  void aFleetThatCrashesComesBackWithItsEntriesButNotOneThatLosesPower() {
    Summary crashed = run(with(ONLY_PRICES, "at: 8s, for: 1s, crash_servers: 4"));
    Summary rebooted = run(with(ONLY_PRICES, "at: 8s, for: 1s, restart_servers: 4"));

    assertThat(crashed.verdict().evidence()).isEmpty();
    assertThat(crashed.missRatio()).isLessThan(0.8 * rebooted.missRatio());
  }

  @Test
  void aSilentFeedCostsFetchesButFailsNoPage() {
    Summary calm = run(Scenarios.parse(ONLY_PRICES));
    Summary silent = run(with(ONLY_PRICES, "at: 6s, for: 8s, feed_down: true, backends: [price]"));

    assertThat(silent.failedPages()).isZero();
    assertThat(silent.missRatio()).isGreaterThan(2 * calm.missRatio());
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "values"})
  void relaysThatAreWellCostFewFetches(String feed) {
    String fields = Scenarios.SMALL.replace("write_zipf: 1,", "write_zipf: 1, feed: " + feed + ",");
    Summary direct = run(Scenarios.parse(fields));
    Summary relayed = run(with(fields, "at: 1h, relays_down: true"));

    assertThat(relayed.verdict().evidence()).isEmpty();

    assertThat(relayed.missRatio()).isLessThan(1.1 * direct.missRatio());
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "hung"})
  void serversReadFromRelaysThatHaveComeBack(String how) {
    String late = ONLY_PRICES.replace("warmup: 4s", "warmup: 14s");
    Summary calm = run(with(late, "at: 1h, relays_down: true"));
    Summary after = run(with(late, "at: 3s, for: 7s, relays_down: " + how));

    assertThat(after.missRatio()).isLessThan(calm.missRatio() + 0.01);
  }

  @Test
  void aFeedThatHasLostItsLogResetsItsReadersOnce() {
    Scenario scenario = with(Scenarios.SMALL, "at: 1s, feed_reset: true, backends: [price]");
    World world = new World(scenario, new Timeline(scenario), Simulations.setup(scenario, false));
    SimWrites writes = new SimWrites(world, 0, id -> 1);
    writes.makeStep(0, SECOND);
    Position before = writes.feedAt(SECOND / 2, null).to();

    writes.makeStep(SECOND, 2 * SECOND);
    Changes reset = writes.feedAt(SECOND, before);
    writes.makeStep(2 * SECOND, 3 * SECOND);
    Changes later = writes.feedAt(2 * SECOND, reset.to());

    assertThat(reset.from()).isNull();
    assertThat(later.from()).isEqualTo(reset.to());
    assertThat(later.keys()).isNotEmpty();
  }

  @Test
  void aRestartedServerGetsNoPageUntilItIsReady() {
    // The pause holds it back from saying so. A page that went to it would wait for seconds.
    Summary summary =
        run(
            with(
                Scenarios.SMALL,
                "at: 2s, for: 4s, restart_servers: 1",
                "at: 5s, for: 6s, pause_servers: 1"));

    assertThat(summary.slowPages()).isZero();
    assertThat(summary.failedPages()).isZero();
  }

  @Test
  void withNoServerReadyPagesGoToThoseThatAreUp() {
    Summary summary =
        run(
            with(
                Scenarios.SMALL,
                "at: 2s, for: 4s, restart_servers: 4",
                "at: 5s, for: 3s, pause_servers: 4"));

    // The fourth window's pages waited for the pause to end, where a refusal would count as 500 ms.
    assertThat(summary.windows().get(3).p99Ms()).isGreaterThan(1500);
    assertThat(summary.windows().get(9).failedPages()).isZero();
  }
}
