package io.tailblame;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A loader that ignores its interrupt, as a read from a socket does. */
class DeafLoaderTest {
  private final Semaphore answer = new Semaphore(0);
  private final AtomicInteger loads = new AtomicInteger();

  private BackendCache<String> stuckAtFirst(Tailblame cache) {
    return cache
        .backend("prices", Codec.utf8())
        .deadline(Duration.ofMillis(100))
        .fetchLifetime(Duration.ofMillis(200))
        .build(
            key -> {
              if (loads.incrementAndGet() == 1) {
                answer.acquireUninterruptibly();
              }
              return "v";
            });
  }

  /** Returns whether a lookup is served while the first load is still at work. */
  private boolean isServedMeanwhile() {
    try (Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build()) {
      BackendCache<String> prices = stuckAtFirst(cache);
      long endNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
      boolean served = false;
      while (!served && System.nanoTime() < endNanos) {
        served = prices.getAsync("k").handle((value, failure) -> failure == null).join();
      }
      answer.release();
      return served;
    }
  }

  @Test
  void aLoaderOnADeadSocketDoesNotBarItsKey() {
    assertThat(isServedMeanwhile()).isTrue();
  }

  @Test
  @ExpectedToFail("a loader that works on past its interrupt looks like one on a dead socket")
  void aLoaderThatIsOnlySlowGetsNoSecondLoadOfItsKey() {
    var unused = isServedMeanwhile();

    assertThat(loads).hasValue(1);
  }
}
