package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.chores.Chores;
import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TrainingTurnsTest {
  /** Every tenth timer is 5 ms late, until the server is no longer busy. */
  private static final class BusyServer implements Scheduler {
    final Queue<Runnable> timers = new ArrayDeque<>();
    long busyUntilMillis;
    long nanos;
    int count;

    @Override
    public long nanos() {
      return nanos;
    }

    long millis() {
      return nanos / 1_000_000;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      boolean late = ++count % 10 == 0 && millis() < busyUntilMillis;
      long dueNanos = nanos + delayNanos + MILLISECONDS.toNanos(late ? 5 : 1);
      timers.add(
          () -> {
            nanos = dueNanos;
            task.run();
          });
      return () -> {};
    }
  }

  private static List<Long> startsOfTwoTrainings(long busyUntilMillis) {
    return startsOfTwoTrainings(busyUntilMillis, 0);
  }

  private static List<Long> startsOfTwoTrainings(long busyUntilMillis, long shortUntilMillis) {
    BusyServer server = new BusyServer();
    server.busyUntilMillis = busyUntilMillis;
    TrainingTurns turns =
        new TrainingTurns(server, new Chores(() -> server.millis() < shortUntilMillis));
    List<Long> starts = new ArrayList<>();
    turns.add(() -> starts.add(server.millis()));
    turns.add(() -> starts.add(server.millis()));
    while (!server.timers.isEmpty()) {
      server.timers.remove().run();
    }
    return starts;
  }

  @Test
  void anIdleServerTrainsAboutTwiceASecond() {
    assertThat(startsOfTwoTrainings(0)).containsExactly(550L, 1100L);
  }

  @Test
  void aBusyServerTrainsOnceItsTimersAreOnTime() {
    assertThat(startsOfTwoTrainings(5000))
        .hasSize(2)
        .allSatisfy(millis -> assertThat(millis).isBetween(5400L, 6200L));
  }

  @Test
  void aServerThatIsShortOfCoresTrainsOnlyAfterwards() {
    assertThat(startsOfTwoTrainings(0, 60_000))
        .hasSize(2)
        .allSatisfy(millis -> assertThat(millis).isBetween(60_000L, 62_000L));
  }

  @Test
  void lateTimersHoldUpNoTrainingWhileCoresAreKnownToBeFree() {
    BusyServer server = new BusyServer();
    server.busyUntilMillis = Long.MAX_VALUE;
    Chores chores = new Chores(() -> false);
    chores.shareWith(server);

    new TrainingTurns(server, chores).add(() -> {});
    while (!server.timers.isEmpty()) {
      server.timers.remove().run();
    }

    assertThat(server.millis()).isLessThan(1000);
  }

  @Test
  void aServerThatIsAlwaysBusyStillTrainsEveryTwentySeconds() {
    assertThat(startsOfTwoTrainings(Long.MAX_VALUE))
        .extracting(millis -> millis / 1000)
        .containsExactly(20L, 40L);
  }
}
