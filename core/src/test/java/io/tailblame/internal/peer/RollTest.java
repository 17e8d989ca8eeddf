package io.tailblame.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What release 0.9.0 makes of the roll after a rollback. */
class RollTest {
  private static final int PROCESS = 0x5eed_1234;

  private static final class StoppedTime implements Scheduler {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return () -> {};
    }
  }

  @Test
  void theLastReleaseFindsEveryServersName() {
    assertThat(processesAsTheLastReleaseReadsThem())
        .containsOnlyKeys(Roll.hashOf("self"), Roll.hashOf("lost"), Roll.hashOf("running"));
  }

  /** It waits for every server on the roll, unless one is still the process that is listed. */
  @Test
  @ExpectedToFail(
      value = "a peer's minutes are in the place of its process",
      withExceptions = AssertionError.class)
  void theLastReleaseCanTellThatAPeerLivedOnAndSoWaitsForNoLostServer() {
    assertThat(processesAsTheLastReleaseReadsThem()).containsEntry(Roll.hashOf("running"), PROCESS);
  }

  private static Map<Long, Integer> processesAsTheLastReleaseReadsThem() {
    var disks = new DiskTier(new ArenaStore(8 << 20).successor(), null, new StoppedTime(), 1);
    Roll roll = new Roll(disks, "self", () -> {});
    Peer running = new Peer("running");
    running.hearing.process = PROCESS;
    roll.list(running);
    roll.list(new Peer("lost"));
    roll.save(0);

    Map<Long, Integer> processes = new HashMap<>();
    for (ByteBuffer note = disks.lineage.roll(); note.hasRemaining(); ) {
      processes.put(note.getLong(), (int) note.getLong());
    }
    return processes;
  }
}
