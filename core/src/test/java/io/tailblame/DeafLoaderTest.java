package io.tailblame;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.engine.LookupException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A loader that ignores its interrupt, as a read from a socket does. */
@Timeout(120)
class DeafLoaderTest {

  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final Semaphore answer = new Semaphore(0);
  private final AtomicInteger loads = new AtomicInteger();

  @AfterEach
  void close() {
    answer.release();
    cache.close();
  }

  private BackendBuilder<String> prices() {
    return cache
        .backend("prices", Codec.utf8())
        .deadline(Duration.ofMillis(100))
        .fetchLifetime(Duration.ofMillis(200));
  }

  private String stuckAtFirst(String key) {
    if (key.equals("k") && loads.incrementAndGet() == 1) {
      answer.acquireUninterruptibly();
      return "too late";
    }
    return "v";
  }

  private static String valueOrError(BackendCache<String> prices, String key) {
    try {
      return prices.get(key).orElseThrow();
    } catch (LookupException failure) {
      return String.valueOf(failure.getMessage());
    }
  }

  private static void repeatUntil(BooleanSupplier done) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!done.getAsBoolean()) {
      assertThat(endNanos - System.nanoTime()).as("nanoseconds left").isPositive();
      LockSupport.parkNanos(1_000_000);
    }
  }

  private void assertNoSecondLoadPastTheLifetime(BackendCache<String> prices) {
    repeatUntil(() -> valueOrError(prices, "k").contains("still running") || loads.get() > 1);
    assertThat(loads).hasValue(1);
  }

  private void assertServedOnceTheLoadReturns(BackendCache<String> prices) {
    answer.release();
    repeatUntil(() -> valueOrError(prices, "k").equals("v"));
  }

  @Test
  void aLoaderThatIsOnlySlowGetsNoSecondLoadOfItsKey() {
    BackendCache<String> prices = prices().build(this::stuckAtFirst);

    assertNoSecondLoadPastTheLifetime(prices);
    assertServedOnceTheLoadReturns(prices);
  }

  @Test
  void anAsyncLoaderThatBlocksGetsNoSecondLoadOfItsKey() {
    BackendCache<String> prices =
        prices()
            .buildAsync(keys -> CompletableFuture.completedFuture(Map.of("k", stuckAtFirst("k"))));

    assertNoSecondLoadPastTheLifetime(prices);
    assertServedOnceTheLoadReturns(prices);
  }

  @Test
  @ExpectedToFail(
      value = "a future is done once it is cancelled, so the work behind it can no longer be seen",
      withExceptions = AssertionError.class)
  void anAsyncLoaderThatIgnoresItsCancelGetsNoSecondLoadOfItsKey() {
    assertNoSecondLoadPastTheLifetime(
        prices()
            .buildAsync(
                keys ->
                    CompletableFuture.supplyAsync(
                        () -> Map.of("k", stuckAtFirst("k")), load -> new Thread(load).start())));
  }

  @Test
  void anAppsSourceThatBlocksGetsNoSecondFetchOfItsKey() {
    BackendCache<String> prices =
        prices()
            .buildOn(batch -> batch.answer(0, Value.wrap(Codec.utf8().encode(stuckAtFirst("k")))));

    assertNoSecondLoadPastTheLifetime(prices);
    assertServedOnceTheLoadReturns(prices);
  }

  @Test
  void aLoaderOnADeadSocketBarsNoOtherKey() {
    BackendCache<String> prices = prices().maxFetches(1).build(this::stuckAtFirst);
    assertNoSecondLoadPastTheLifetime(prices);

    repeatUntil(() -> valueOrError(prices, "other").equals("v"));
  }

  @Test
  void aLoaderKeepsItsKeyThoughItsBackendIsRemovedAndAddedAgain() throws InterruptedException {
    assertNoSecondLoadPastTheLifetime(prices().build(this::stuckAtFirst));

    cache.removeBackend("prices");
    BackendCache<String> again = prices().build(this::stuckAtFirst);

    Thread.sleep(600); // Two ticks, at which a bar could be lifted.
    assertThat(valueOrError(again, "k")).isNotEqualTo("v");
    assertThat(loads).hasValue(1);
    assertServedOnceTheLoadReturns(again);
  }
}
