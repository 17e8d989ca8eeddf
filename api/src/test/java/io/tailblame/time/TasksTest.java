package io.tailblame.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class TasksTest {
  @Test
  void aRepeatedTaskOutlivesErrorsEvenThoseThatCannotBeLogged() throws InterruptedException {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    CountDownLatch runs = new CountDownLatch(3);
    try {
      Future<?> repeating =
          Tasks.repeat(
              executor,
              0,
              1,
              MILLISECONDS,
              () -> {
                runs.countDown();
                throw runs.getCount() == 2 ? new StackOverflowError() : new Unprintable();
              });
      assertThat(runs.await(30, SECONDS)).isTrue();
      assertThat(repeating.isDone()).isFalse();
    } finally {
      executor.shutdownNow();
    }
  }

  private static final class Unprintable extends Error {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("no message");
    }
  }
}
