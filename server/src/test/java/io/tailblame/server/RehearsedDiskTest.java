package io.tailblame.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskUsage;
import io.tailblame.time.SystemScheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RehearsedDiskTest {
  @Test
  void worksThoughItsFilesHaveBeenDeleted() {
    try (Resources resources = new Resources()) {
      Disk disk =
          requireNonNull(RehearsedDisk.open(resources.own(new SystemScheduler()), resources));
      disk.sync().join();
      assertThat(disk.usage().health()).isEqualTo(DiskUsage.Health.WORKING);
      assertThat(disk.usage().writtenBytes()).isPositive();
    }
  }
}
