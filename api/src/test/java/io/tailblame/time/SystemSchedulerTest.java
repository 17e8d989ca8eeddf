package io.tailblame.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
  @AutoClose private final SystemScheduler scheduler = new SystemScheduler();
  private final BlockingQueue<String> ran = new LinkedBlockingQueue<>();

  @Test
  void tasksRunWhenDueUnlessCancelledAndWhateverOthersThrow() throws InterruptedException {
    scheduler.schedule(Long.MAX_VALUE, () -> ran.add("never"));
    long startNanos = System.nanoTime();
    scheduler.schedule(
        0,
        () -> {
          scheduler.schedule(-1, () -> ran.add("first"));
          scheduler.schedule(0, () -> ran.add("cancelled")).cancel();
          scheduler.schedule(MILLISECONDS.toNanos(50), () -> ran.add("second"));
          Thread.currentThread().interrupt();
          throw new StackOverflowError();
        });

    assertThat(ran.poll(30, SECONDS)).isEqualTo("first");
    assertThat(ran.poll(30, SECONDS)).isEqualTo("second");
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(50));
    assertThat(ran).isEmpty();
  }

  @Test
  void closingEndsItsThread() throws InterruptedException {
    CompletableFuture<Thread> timer = new CompletableFuture<>();
    scheduler.schedule(0, () -> timer.complete(Thread.currentThread()));
    Thread thread = timer.join();
    scheduler.close();
    scheduler.schedule(0, () -> ran.add("late"));
    thread.join(30_000);

    assertThat(thread.isAlive()).isFalse();
    assertThat(ran).isEmpty();
  }
}
