package io.tailblame.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.lab.score.Summary;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backend slows until it is just full, so the queue that a short surge leaves does not drain. */
class StandingQueueTest {
  private static final Summary SUMMARY =
      Simulations.run(
          Scenarios.parse(
              """
              servers: 2
              cache: 1MB
              goal: 150ms
              deadline: 1s
              warmup: 20s
              duration: 10s
              pages_per_second: [[0s, 200]]
              products: {count: 1, zipf: 0}
              backends:
                - {name: profile, lookups: 1, keys: 100000000, zipf: 0, value: 100B, workers: 2,
                   service: 5ms, service_sigma: 0.1}
              events:
                - {at: 10s, for: 60s, backends: [profile], slowdown: 2.05}
                - {at: 15s, for: 1s, kind: page, surge: 1.2}
              """));

  @Test
  void aQueueThatStandsUnderTheDeadlineFailsFewPages() {
    assertThat(SUMMARY.verdict().evidence()).isEmpty();
    assertThat(SUMMARY.failedPages()).isLessThan(0.1);
  }

  @Test
  @ExpectedToFail(
      value = "a budget waits for lookups to fail",
      withExceptions = AssertionError.class)
  void mostPagesMeetTheGoalThoughNoneWouldPassTheDeadline() {
    assertThat(SUMMARY.slowPages()).isLessThan(0.5);
  }
}
