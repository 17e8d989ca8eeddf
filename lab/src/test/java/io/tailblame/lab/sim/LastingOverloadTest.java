package io.tailblame.lab.sim;

import static io.tailblame.lab.sim.Simulations.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.lab.score.Summary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backend is half busy, and overloaded from 10 s to 20 s. Only pages after 45 s are scored. */
class LastingOverloadTest {
  private static final String FLEET =
      """
      servers: 4
      cache: 1MB
      goal: 150ms
      deadline: 500ms
      warmup: 45s
      duration: 10s
      pages_per_second: [[0s, 700]]
      products: {count: 1, zipf: 0}
      retries: {times: RETRIES, timeout: 200ms}
      backends:
        - {name: profile, lookups: 1, keys: 100000000, zipf: 0, value: 100B, workers: 8,
           service: 5ms, overload: {slowdown: SLOWDOWN, wait: 100ms}}
      events: [{at: 10s, for: 10s, CAUSE}]
      """;

  private static final String SURGE = "kind: page, surge: 4";

  private static void assertRecovers(int retries, double slowdown, String cause) {
    Summary summary =
        run(
            Scenarios.parse(
                FLEET
                    .replace("RETRIES", "" + retries)
                    .replace("SLOWDOWN", "" + slowdown)
                    .replace("CAUSE", cause)));

    assertThat(summary.verdict().evidence()).isEmpty();
    assertThat(summary.windows().get(3).overGoal()).as("the cause overloaded it").isTrue();
    assertThat(summary.windowsOverGoal()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {SURGE, "backends: [profile], slowdown: 4", "backends: [profile], down: true"})
  void anOverloadEndsWithItsCauseThoughClientsRetry(String cause) {
    assertRecovers(3, 1, cause);
  }

  @Test
  void anOverloadEndsWithItsCauseThoughClientsRetryAndTheBackendSlowsALittle() {
    assertRecovers(3, 1.5, SURGE);
  }

  @Test
  void anOverloadEndsWithItsCauseThoughClientsRetryAndTheBackendSlowsThreefold() {
    assertRecovers(3, 3, SURGE);
  }
}
