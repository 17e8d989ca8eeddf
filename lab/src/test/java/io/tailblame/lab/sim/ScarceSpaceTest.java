package io.tailblame.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.score.Summary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pooled fleets whose memory has room for the keys that pages need, and for little else. */
class ScarceSpaceTest {
  private static final String COMMON =
      """
      goal: 150ms
      deadline: 500ms
      warmup: 50s
      duration: 20s
      pages_per_second: [[0s, 300]]
      products: {count: 20000, zipf: 0.9}
      """;

  private static Summary run(String fleet) {
    Scenario scenario = ScenarioReader.read("test", (COMMON + fleet).getBytes(UTF_8));
    return CheckPlanCommand.simulation(scenario, CheckPlanCommand.settingsFor(scenario))
        .run(window -> {});
  }

  @ParameterizedTest
  @CsvSource({"6, 3, 4MB", "12, 3, 2MB", "4, 4, 6MB"})
  void sparesAndOtherZonesCopiesLeaveRoomForEachKeysOnlyCopy(int servers, int zones, String cache) {
    Summary summary =
        run(
            """
            servers: %d
            zones: %d
            cache: %s
            backends:
              - {name: dear, lookups: 5, keys: 4200, zipf: 0.6, value: 4KB, workers: 200, service: 70ms}
            """
                .formatted(servers, zones, cache));

    assertThat(summary.missRatio()).isLessThan(0.015);
  }

  @Test
  @ExpectedToFail("a store takes a spare that has had a use or two for a cold key's only entry")
  void sparesThatCameWhileTheCacheFilledGoBeforeAKeysOnlyCopy() {
    Summary summary =
        run(
            """
            servers: 24
            zones: 3
            cache: 1MB
            backends:
              - {name: dear, lookups: 5, keys: 4200, zipf: 0.6, value: 4KB, workers: 200, service: 70ms}
            """);

    assertThat(summary.missRatio()).isLessThan(0.06);
  }

  @Test
  void aSlowBackendThatHasOnlyFreshReadsLeavesTheCacheToOtherPages() {
    Summary summary =
        run(
            """
            servers: 3
            cache: 16MB
            pages:
              - {name: product, share: 0.7, priority: 1, backends: [catalog]}
              - {name: checkout, share: 0.3, priority: 2, fresh: true, backends: [stock]}
            backends:
              - {name: stock, lookups: 2, keys: 1500, zipf: 0.1, value: 16KB, workers: 100, service: 160ms}
              - {name: catalog, lookups: 4, keys: 9000, zipf: 0.6, value: 4KB, workers: 100, service: 60ms}
            """);

    assertThat(summary.slowPages()).isLessThan(0.01);
  }
}
