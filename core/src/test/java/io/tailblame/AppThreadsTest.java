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
  private static final int BURST = 101;

  private final List<Thread> made = new ArrayList<>();
  private final AppThreads threads = new AppThreads(this::newThread, MILLISECONDS.toNanos(1));

  @Test
  void threadsThatFallIdleTogetherEndOneAtATime() throws InterruptedException {
    assertThat(timeToEndAfter(blockABurst())).isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  @Timeout(60)
  void earlierBurstsDoNotPutOffTheEndOfIdleThreads() throws InterruptedException {
    for (int i = 0; i < 30; i++) {
      blockABurst().release(BURST);
      Thread.sleep(30);
    }

    assertThat(timeToEndAfter(blockABurst())).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void threadsOfAClosedCacheEndOneAtATime() throws InterruptedException {
    Semaphore database = blockABurst();
    threads.retire(System.nanoTime());

    assertThat(timeToEndAfter(database)).isGreaterThan(Duration.ofSeconds(1));
  }

  private Semaphore blockABurst() {
    Semaphore database = new Semaphore(0);
    for (int i = 0; i < BURST; i++) {
      threads.start(database::acquireUninterruptibly);
    }
    return database;
  }

  private Duration timeToEndAfter(Semaphore database) throws InterruptedException {
    long idleNanos = System.nanoTime();
    database.release(BURST);
    for (Thread thread : made) {
      thread.join();
    }
    return Duration.ofNanos(System.nanoTime() - idleNanos);
  }

  private Thread newThread(Runnable worker) {
    Thread thread = new Thread(worker);
    made.add(thread);
    return thread;
  }
}
