package io.tailblame;

import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.anyOf;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every thread of a pool waits for a stage of a lookup, whose own code does not return. */
@Timeout(60)
class StuckPoolTest {
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final ForkJoinPool pool = CommonPoolTest.poolOfEight();
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  @AfterEach
  void close() {
    over.complete(true);
    pool.shutdownNow();
    cache.close();
  }

  private CompletableFuture<?>[] waitForStuckStages(int tasks, long limitSeconds) {
    // It must answer, or its later misses would fail at once and leave nothing to wait for.
    BackendCache<String> slow =
        cache
            .backend("slow", Codec.utf8())
            .deadline(Duration.ofMillis(1500))
            .buildAsync(
                keys -> supplyAsync(Map::of, delayedExecutor(200, MILLISECONDS, Runnable::run)));
    return IntStream.range(0, tasks)
        .mapToObj(key -> supplyAsync(() -> endsWithin(limitSeconds, slow, "k" + key), pool))
        .toArray(CompletableFuture[]::new);
  }

  private boolean endsWithin(long seconds, BackendCache<String> backend, String key) {
    Thread waiter = Thread.currentThread();
    try {
      // If the lookup has already ended, its stage runs on the waiter's thread.
      return backend
          .getAsync(key)
          .handle((value, failure) -> Thread.currentThread().equals(waiter) || over.join())
          .get(seconds, SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      return false;
    }
  }

  @Test
  @ExpectedToFail("only a wait of over 5 s shows that the pool is stuck")
  void waitsWithShortLimitsDoNotEachTakeTheirTurn() {
    CompletableFuture<?>[] tasks = waitForStuckStages(100, 4); // In turns, they would take 50 s.

    assertThat(allOf(tasks).exceptionally(refused -> null)).succeedsWithin(12, SECONDS);
  }

  @Test
  void aLookupIsStillServed() {
    assertThat(lookUpOnceStuck(/* withCallback= */ false)).contains("v");
  }

  @Test
  void aLookupWithACallbackIsStillServed() {
    assertThat(lookUpOnceStuck(/* withCallback= */ true)).contains("v");
  }

  private Optional<String> lookUpOnceStuck(boolean withCallback) {
    CompletableFuture<Boolean> decoded = new CompletableFuture<>();
    CompletableFuture<Map<String, String>> answer = new CompletableFuture<>();
    Codec<String> slow =
        Codec.of(
            Codec.utf8()::encode,
            bytes -> {
              decoded.completeOnTimeout(true, withCallback ? 1 : 0, SECONDS);
              while (!decoded.isDone()) { // The full pool would refuse a join.
                LockSupport.parkNanos(1_000_000);
              }
              return Codec.utf8().decode(bytes);
            });
    BackendCache<String> rows =
        cache.backend("rows", slow).deadline(Duration.ofMillis(1500)).buildAsync(keys -> answer);
    anyOf(waitForStuckStages(8, 50)).exceptionally(refused -> null).join();
    return supplyAsync(
            () -> {
              CompletableFuture<Optional<String>> lookup = rows.getAsync("k");
              if (withCallback) {
                var unused = lookup.whenComplete((value, failure) -> {});
              }
              answer.complete(Map.of("k", "v"));
              return lookup.join();
            },
            pool)
        .join();
  }
}
