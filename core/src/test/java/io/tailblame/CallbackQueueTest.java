package io.tailblame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CallbackQueueTest {
  @Test
  void aBurstOfQuickTasksSendsForOneThreadAndOneSpare() {
    Queue<Runnable> coming = new ArrayDeque<>();
    CallbackQueue queue = new CallbackQueue(coming::add);
    List<Integer> ran = new ArrayList<>();
    List.of(1, 2, 3, 4).forEach(task -> queue.execute(() -> ran.add(task)));
    assertThat(coming).hasSize(1);

    coming.remove().run();

    assertThat(ran).containsExactly(1, 2, 3, 4);
    assertThat(coming).hasSize(1);
  }

  @Test
  @Timeout(60)
  void tasksThatBlockHoldUpNoOthers() throws InterruptedException {
    int tasks = 50;
    CallbackQueue queue = new CallbackQueue(task -> new Thread(task).start());
    Phaser allStarted = new Phaser(tasks);
    CountDownLatch ended = new CountDownLatch(tasks);
    for (int i = 0; i < tasks; i++) {
      queue.execute(
          () -> {
            allStarted.arriveAndAwaitAdvance();
            ended.countDown();
          });
    }

    ended.await();

    assertThat(allStarted.getPhase()).isEqualTo(1);
  }
}
