package io.tailblame;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class AppCallsTest {
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final AppCalls calls =
      new AppCalls(new Lane(threads::add, getClass().getClassLoader(), 1));
  private final List<Object> outcomes = new ArrayList<>();

  @Test
  void whatALoadReturnsOnceItIsInterruptedIsDropped() throws InterruptedException {
    AtomicReference<AppCalls.Started> call = new AtomicReference<>();
    call.set(
        calls.<String>start(
            () -> {
              call.get().cancel();
              return completedFuture(Thread.interrupted() ? "not found" : "found");
            },
            outcomes::add,
            outcomes::add));
    runLane();

    assertThat(outcomes).isEmpty();
  }

  private void runLane() throws InterruptedException {
    Thread thread = new LoaderThread(threads.remove());
    thread.start();
    thread.join();
  }
}
