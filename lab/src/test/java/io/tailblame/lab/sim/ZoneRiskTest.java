package io.tailblame.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.server.status.FleetStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneRiskTest {
  private static final String SCENARIO =
      """
      servers: 6
      zones: 3
      cache: 4MB
      goal: 150ms
      deadline: 500ms
      duration: 61s
      pages_per_second: [[0s, 200]]
      products: {count: 1000, zipf: 1}
      backends:
        - {name: lean, lookups: 5, keys: 6000, zipf: 0.7, value: 4KB, workers: %d, service: 12ms}
      """;

  private static List<String> warningsWith(int workers) {
    Scenario scenario = ScenarioReader.read("test", SCENARIO.formatted(workers).getBytes(UTF_8));
    var settings = CheckPlanCommand.settingsFor(scenario);
    Simulation simulation = CheckPlanCommand.simulation(scenario, settings);
    List<String> warnings = new ArrayList<>();
    simulation.probe(
        SECONDS.toNanos(60),
        (view, fetches) ->
            FleetStatus.of("c", settings, view).notices().forEach(it -> warnings.add(it.text())));
    var unused = simulation.run(window -> {});
    return warnings;
  }

  @Test
  void statusWarnsOfABackendThatCouldNotBearTheLossOfAZoneAndOfNoOther() {
    assertThat(warningsWith(3))
        .anyMatch(it -> it.startsWith("lean could not bear the loss of zone"));
    assertThat(warningsWith(30)).noneMatch(it -> it.contains("could not bear"));
  }
}
