package io.tailblame.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Scenarios;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disks have room for every key of a dear backend, and neither backend misses the goal. */
class MemoryBesideDiskTest {
  private final Scenario scenario =
      Scenarios.parse(
          """
          servers: 2
          cache: 2MB
          disk: 8MB
          disk_writes: 200KB
          goal: 150ms
          deadline: 500ms
          warmup: 60s
          duration: 20s
          pages_per_second: [[0s, 300]]
          products: {count: 1, zipf: 0}
          backends:
            - {name: dear, lookups: 2, keys: 3000, zipf: 0.6, value: 2KB, workers: 200, service: 70ms}
            - {name: cheap, lookups: 2, keys: 1000000, zipf: 1.1, value: 2KB, workers: 200, service: 3ms}
          """);

  @Test
  @ExpectedToFail(
      value = "memory is priced as if each of its misses were a fetch",
      withExceptions = AssertionError.class)
  void theFleetFetchesLittleMoreThanOneSharedCache() {
    assertThat(missRatio("tail-blame")).isLessThan(1.02 * missRatio("shared-lru"));
  }

  private double missRatio(String policy) {
    return Simulations.run(scenario, Simulations.setup(scenario, true, policy), 1).missRatio();
  }
}
