package io.tailblame.server;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.sidecar.Rig;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskOpenerTest {
  @Test
  void aRecoveryIsGivenUpTwentySecondsAfterItsLastHeadway() {
    Rig.Time time = new Rig.Time();
    AtomicLong headway = new AtomicLong();
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    DiskOpener.failIfStalled(recovery, headway::get, time);

    for (int step = 0; step < 10; step++) {
      headway.incrementAndGet();
      time.advance(ofSeconds(18));
    }
    assertThat(recovery).isNotDone();

    time.advance(ofSeconds(4));
    assertThat(recovery).isCompletedExceptionally();
  }
}
