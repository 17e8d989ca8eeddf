package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.time.Tasks;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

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
}
