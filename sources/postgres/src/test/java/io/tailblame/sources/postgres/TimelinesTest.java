package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimelinesTest {
  @Test
  @ExpectedToFail("with no earlier sight of that timeline, the backup looks like the old primary")
  void aProcessThatStartedAfterAFailoverAcceptsABackupFromBeforeIt() {
    Timelines timelines = new Timelines();
    timelines.latestWith(new Standing(Standing.WRITABLE, "promoted", "", "shop", 2, 9000));

    assertThat(
            timelines.latestWith(new Standing(Standing.WRITABLE, "restored", "", "shop", 1, 100)))
        .isEqualTo(1);
  }
}
