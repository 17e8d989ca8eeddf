package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.Engine;
import io.tailblame.engine.Page;
import org.junit.jupiter.api.Test;

class SharedConnectionsTest {
  private final VirtualFleet fleet = new VirtualFleet("stock", "recs");

  /** Runs five seconds, with twenty pages a second that took 200 ms, and waited behind others. */
  private FleetStatus runWithWaitsOf(long millis) {
    Engine engine = fleet.engine("s2");
    for (int second = 0; second < 5; second++) {
      for (int i = 0; i < 20; i++) {
        try (Page page = engine.openPage(fleet.nanos() - MILLISECONDS.toNanos(200))) {
          page.round().send(() -> {});
          page.addWaitBehind(
              engine.backend("recs"), MILLISECONDS.toNanos(millis), MILLISECONDS.toNanos(150));
        }
      }
      fleet.run(1);
    }
    return fleet.run(1);
  }

  @Test
  void pagesThatAreSlowOnlyByWaitingBehindOthersAreNamedAndNotBlamedOnTheOutside() {
    fleet.run(10);
    FleetStatus status = runWithWaitsOf(190);
    assertThat(status.describe()).containsSubsequence("share a Redis connection", "waits for recs");
    assertThat(status.blameOutside()).isZero();
  }

  @Test
  void pagesThatWouldBeSlowAnywayAreNotPutDownToTheirConnection() {
    fleet.run(10);
    FleetStatus status = runWithWaitsOf(20);
    assertThat(status.describe()).doesNotContain("Redis connection");
    assertThat(status.blameOutside()).isPositive();
  }
}
