package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.disk.DiskUsage;
import io.tailblame.disk.DiskUsage.Health;
import io.tailblame.disk.DiskUsage.Origin;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
  private static final DiskUsage BEFORE = usage(Health.WORKING, 5000, 1000, 1);

  @Test
  void oldFailuresAndAFewLateReadsAreNoTrouble() {
    assertThat(DiskWatch.trouble(BEFORE, usage(Health.WORKING, 6000, 1020, 1))).isNull();
    assertThat(DiskWatch.trouble(BEFORE, usage(Health.WORKING, 5002, 1002, 1))).isNull();
  }

  @Test
  void eachKindOfTroubleIsNamed() {
    assertThat(DiskWatch.trouble(BEFORE, usage(Health.WORKING, 6000, 1500, 1))).contains("late");
    assertThat(DiskWatch.trouble(BEFORE, usage(Health.SLOW, 5000, 1000, 1))).contains("hung");
    assertThat(DiskWatch.trouble(BEFORE, usage(Health.FAILING, 5000, 1000, 1))).contains("lost");
    assertThat(DiskWatch.trouble(BEFORE, usage(Health.WORKING, 5000, 1000, 2))).contains("lost");
  }

  private static DiskUsage usage(Health health, long reads, long failedReads, long discards) {
    return new DiskUsage(Origin.NEW, health, 0, 0, 0, 0, reads, failedReads, 0, 0, 0, discards);
  }
}
