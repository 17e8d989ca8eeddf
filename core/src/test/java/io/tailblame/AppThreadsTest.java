package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AppThreadsTest {
  @Test
  void threadsThatFallIdleTogetherEndOneAtATime() throws InterruptedException {
    List<Thread> made = new ArrayList<>();
    AppThreads threads =
        new AppThreads(
            worker -> {
              Thread thread = new Thread(worker);
              made.add(thread);
              return thread;
            },
            MILLISECONDS.toNanos(1));
    int burst = 101;
    Semaphore database = new Semaphore(0);
    for (int i = 0; i < burst; i++) {
      threads.start(database::acquireUninterruptibly);
    }

    long idleNanos = System.nanoTime();
    database.release(burst);
    for (Thread thread : made) {
      thread.join();
    }

    assertThat(Duration.ofNanos(System.nanoTime() - idleNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }
}
