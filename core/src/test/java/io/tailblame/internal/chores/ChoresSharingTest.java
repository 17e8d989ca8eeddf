package io.tailblame.internal.chores;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.time.SystemScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChoresSharingTest {
  private final SystemScheduler helper = new SystemScheduler("helper");
  private boolean late;
  private final Chores chores = new Chores(() -> late);

  @AfterEach
  void stop() {
    helper.close();
  }

  private void runLoop(double ran, double waited) {
    chores.shareWith(helper);
    IntStream.range(0, 30).forEach(period -> chores.loopTook(ran, waited));
  }

  @ParameterizedTest(name = "a loop that runs {0}, waits {1} and is late: {2}")
  @CsvSource({
    "0.2, 0.02, false, false, false",
    "0.2, 0.02, true, false, true",
    "0.7, 0.02, false, true, false",
    "0.9, 0.02, true, true, false",
    "0.3, 0.15, false, false, false",
    "0.8, 0.15, false, false, true",
    "0.6, 0.3, false, false, true"
  })
  void choresAreSharedOnlyIfTheLoopIsBusyAndCoresAreFree(
      double ran, double waited, boolean isLate, boolean shared, boolean shortOfCores) {
    late = isLate;
    runLoop(ran, waited);

    assertThat(chores.handOver(1, () -> {})).isEqualTo(shared);
    assertThat(chores.areCoresShort()).isEqualTo(shortOfCores);
  }

  @Test
  void aHelperThatIsStuckTakesOnlySoMuch() {
    runLoop(0.7, 0);
    var ranOn = new CompletableFuture<String>();
    var unstuck = new CompletableFuture<Void>();
    chores.handOver(
        1,
        () -> {
          ranOn.complete(Thread.currentThread().getName());
          unstuck.join();
        });
    assertThat(ranOn.join()).isEqualTo("helper");

    long taken = IntStream.range(0, 10).filter(each -> chores.handOver(1 << 20, () -> {})).count();
    unstuck.complete(null);

    assertThat(taken).isEqualTo(4);
  }
}
