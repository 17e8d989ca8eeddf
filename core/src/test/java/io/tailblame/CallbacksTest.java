package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.time.Tasks;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CallbacksTest {
  @Test
  void whileTheSystemRefusesThreadsTheQueueIsBoundedAndItDrainsAfterwards()
      throws InterruptedException {
    AtomicBoolean atLimit = new AtomicBoolean(true);
    AppThreads threads =
        new AppThreads(
            worker -> {
              if (atLimit.get()) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              return Tasks.daemons("callback").newThread(worker);
            });
    Callbacks callbacks = new Callbacks(threads);
    CountDownLatch ran = new CountDownLatch(Callbacks.MAX_BLOCKED_FOR_MISSES);
    for (int queued = 0; queued < Callbacks.MAX_BLOCKED_FOR_MISSES; queued++) {
      assertThat(callbacks.takesStages()).isEqualTo(queued < Callbacks.MAX_BLOCKED_FOR_STAGES);
      callbacks.execute(ran::countDown);
    }
    assertThat(callbacks.takesMisses()).isFalse();

    atLimit.set(false);
    assertThat(callbacks.takesMisses()).isTrue();
    assertThat(ran.await(30, SECONDS)).isTrue();
    threads.retire(System.nanoTime());
  }

  /** A busy machine takes about 0.7 ms over each thread. Slower ones need a smaller burst. */
  @Test
  @ExpectedToFail("callbacks that block get their threads one after another")
  void eachOfABurstThatBlocksStartsWithinTheDeadline() throws InterruptedException {
    AppThreads threads =
        new AppThreads(
            worker ->
                new Thread(
                    () -> {
                      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
                      worker.run();
                    }));
    Callbacks callbacks = new Callbacks(threads);
    int burst = 200;
    CountDownLatch started = new CountDownLatch(burst);
    Semaphore database = new Semaphore(0);
    try {
      for (int i = 0; i < burst; i++) {
        callbacks.execute(
            () -> {
              started.countDown();
              database.acquireUninterruptibly();
            });
      }

      assertThat(started.await(500, MILLISECONDS)).isTrue();
    } finally {
      database.release(burst);
      threads.retire(System.nanoTime());
    }
  }
}
