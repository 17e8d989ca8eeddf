package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimelinesTest {
  @Test
  @ExpectedToFail(
      value = "nothing shows where that timeline ended, so the backup looks like its old primary",
      withExceptions = AssertionError.class)
  void aProcessThatStartedAfterAFailoverAcceptsABackupFromBeforeIt() {
    Timelines timelines = new Timelines();
    timelines.latestWith(new Standing(Standing.WRITABLE, "promoted", "", "shop", 3, 9000, 8000));

    assertThat(
            timelines.latestWith(
                new Standing(Standing.WRITABLE, "restored", "", "shop", 1, 100, 0)))
        .isEqualTo(1);
  }
}
