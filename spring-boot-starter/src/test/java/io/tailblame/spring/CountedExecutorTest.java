package io.tailblame.spring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class CountedExecutorTest {
  @Test
  void tasksThatAreDiscardedInSilenceAreNoQueue() {
    AtomicReference<Runnable> newest = new AtomicReference<>();
    CountedExecutor counted = new CountedExecutor(newest::set);
    RequestQueue queue = counted.queue();

    for (long millis = 0; millis < 5000; millis += 100) {
      counted.execute(() -> {});
      counted.execute(() -> {});
      newest.get().run();

      assertThat(queue.waitedNanos(MILLISECONDS.toNanos(millis))).isZero();
    }
  }
}
