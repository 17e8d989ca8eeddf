package io.tailblame;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loaders that have more to do than they can, or are too slow. */
@Timeout(60)
class LoaderLoadTest {
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final BackendBuilder<String> backend =
      cache
          .backend("reviews", Codec.utf8())
          .deadline(Duration.ofMillis(1500))
          .fetchLifetime(Duration.ofMinutes(1));
  private final BlockingQueue<Set<String>> started = new LinkedBlockingQueue<>();
  private final Semaphore answers = new Semaphore(0);

  @AfterEach
  void close() {
    answers.release(1_000_000);
    cache.close();
  }

  private Map<String, String> load(Set<String> keys) {
    started.add(Set.copyOf(keys));
    answers.acquireUninterruptibly();
    return Map.of();
  }

  private void startLoads(BackendCache<String> from, int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      var unused = from.getAsync("early " + i);
      assertThat(started.poll(20, SECONDS)).as("load %d", i).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenLoadsAreTooSlowForAllTheNewestMissGetsTheNextFreeThread(boolean bulk)
      throws InterruptedException {
    BackendCache<String> reviews =
        bulk ? backend.buildBulk(this::load) : backend.build(key -> load(Set.of(key)).get(key));
    startLoads(reviews, 64);
    Thread.sleep(1250); // A load then takes too long for a miss to have time to wait as well.
    for (int i = 0; i < 100; i++) {
      var unused = reviews.getAsync("waiting " + i);
    }
    var unused = reviews.getAsync("newest");
    answers.release();

    assertThat(started.take()).contains("newest");
  }

  @Test
  void anAsyncLoaderThatBlocksHasNoQueueOfItsOwn() throws InterruptedException {
    startLoads(backend.buildAsync(keys -> completedFuture(load(keys))), 256);
  }

  @Test
  void cancelledLoadsThatGoOnBlockingHoldUpNoLaterOne() throws InterruptedException {
    Set<String> stuck = ConcurrentHashMap.newKeySet();
    BackendCache<String> reviews =
        backend
            .fetchLifetime(Duration.ofMillis(100))
            .build(
                key -> !key.equals("later") && stuck.add(key) ? load(Set.of(key)).get(key) : key);
    startLoads(reviews, 64);

    assertThat(reviews.get("later")).contains("later");
  }

  @Test
  void aLoaderThatAnswersNullWhenInterruptedCachesNothing() throws InterruptedException {
    CountDownLatch interrupted = new CountDownLatch(1);
    BackendCache<String> reviews =
        backend
            .fetchLifetime(Duration.ofMillis(100))
            .build(
                key -> {
                  try {
                    interrupted.await();
                    return "found";
                  } catch (InterruptedException e) {
                    interrupted.countDown();
                    return null;
                  }
                });

    assertThat(reviews.get("a")).as("its second load's answer").contains("found");
    assertThat(reviews.get("a")).contains("found");
  }

  @Test
  void aLoadersExceptionSaysHowItsFetchEnded() {
    assertThat(LoaderSource.faultOf(new UncheckedIOException(new ConnectException())))
        .isEqualTo(Fault.UNREACHED);
    assertThat(LoaderSource.faultOf(new SocketTimeoutException())).isEqualTo(Fault.OVERLOAD);
    assertThat(LoaderSource.faultOf(new IOException("a bad row"))).isEqualTo(Fault.KEY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatMakesABulkLoaderThrowFailsNoOtherKey(boolean async) {
    Function<Set<String>, Map<String, String>> parse =
        keys -> keys.stream().collect(toMap(key -> key, key -> "product " + Long.parseLong(key)));
    BackendCache<String> products =
        async
            ? backend.buildAsync(keys -> completedFuture(parse.apply(keys)))
            : backend.buildBulk(parse::apply);

    try (Page page = cache.openPage()) {
      var good = page.getAll(products, List.of("1", "2", "3", "4", "5", "6"));
      var bad = page.get(products, "undefined");

      assertThat(good.join()).hasSize(6);
      assertThatThrownBy(bad::join).hasRootCauseInstanceOf(NumberFormatException.class);
    }
  }

  @Test
  void aBulkLoaderThatFailsForEveryKeyIsNotCalledForEach() {
    BackendCache<String> products =
        backend.buildBulk(
            keys -> {
              started.add(Set.copyOf(keys));
              throw new IllegalStateException("down");
            });

    assertThatThrownBy(
            () -> products.getAll(IntStream.range(0, 1000).mapToObj(i -> "k" + i).toList()))
        .hasRootCauseMessage("down");

    assertThat(started).hasSizeLessThan(500);
  }

  @Test
  void aBulkLoaderThatFailsForAQuarterOfItsKeysGetsNoFlood() {
    BackendCache<String> products =
        backend.buildBulk(
            keys -> {
              started.add(Set.copyOf(keys));
              if (keys.stream().anyMatch(key -> Integer.parseInt(key) % 4 == 0)) {
                throw new IOException("one shard is down");
              }
              return Map.of();
            });

    for (int first = 0; first < 5000; first += 50) {
      List<String> keys = IntStream.range(first, first + 50).mapToObj(String::valueOf).toList();
      assertThatThrownBy(() -> products.getAll(keys)).hasRootCauseMessage("one shard is down");
    }

    assertThat(started).hasSizeLessThan(3000);
  }
}
