package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server's trouble is put down to that server. */
class LostServerTest {
  private final VirtualFleet fleet = new VirtualFleet("reviews", "stock");

  @Test
  @ExpectedToFail("a controller knows only the servers that it has heard since it started")
  void aRestartedControllerStillMissesASilentServer() {
    fleet.run(10);
    fleet.silence("s3");
    fleet.run(10);
    fleet.restartController();

    assertThat(fleet.run(10).unheard()).containsExactly("s3");
  }

  @Test
  @ExpectedToFail("what a resumed server reports is put down to its backends")
  void aResumedServerAccusesNoBackend() {
    // It wakes at each point of the controller's round in turn.
    for (int millis = 16_000; millis < 17_000; millis += 125) {
      fleet.run(10);
      fleet.pause("s3", millis);
      fleet.run(15);
      for (int second = 0; second < 6; second++) {
        assertThat(fleet.run(1).notices())
            .noneMatch(notice -> notice.backend() != null && !notice.text().contains("s3"));
      }
    }
  }
}
