package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

/** A miss's future behaves as any other, whichever thread completes it. */
@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class MissFutureTest {
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final AtomicInteger decodes = new AtomicInteger();
  private final BackendCache<String> echo = backend("echo").build(key -> key);
  private final BackendCache<String> hung =
      backend("hung").buildAsync(keys -> new CompletableFuture<>());

  @AfterEach
  void close() {
    cache.close();
  }

  private BackendBuilder<String> backend(String name) {
    Codec<String> counting =
        Codec.of(
            text -> text.getBytes(UTF_8),
            bytes -> {
              decodes.incrementAndGet();
              return new String(bytes, UTF_8);
            });
    return cache.backend(name, counting).deadline(Duration.ofMillis(1500));
  }

  @Test
  void everyWayOfWaitingGetsEachValueDecodedOnce() {
    int threads = 4;
    int pages = 150;
    IntStream.range(0, threads)
        .mapToObj(
            thread ->
                CompletableFuture.runAsync(
                    () -> {
                      SplittableRandom random = new SplittableRandom(thread);
                      for (int page = 0; page < pages; page++) {
                        readPage(thread + "/" + page + "/", random);
                      }
                    },
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(decodes).hasValue(threads * pages * 12);
  }

  private void readPage(String prefix, SplittableRandom random) {
    try (Page page = cache.openPage()) {
      List<CompletableFuture<Optional<String>>> futures = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        futures.add(page.get(echo, prefix + i));
      }
      if (random.nextInt(3) == 0) {
        await(page.ready(), random.nextInt(6));
      }
      for (int i = 0; i < 12; i++) {
        assertThat(await(futures.get(i), random.nextInt(6))).contains(prefix + i);
      }
    }
  }

  private static <T> T await(CompletableFuture<T> future, int way) {
    switch (way) {
      case 0 -> future.thenRun(() -> {}).join();
      case 1 -> CompletableFuture.allOf(future).join();
      case 2 -> CompletableFuture.completedFuture(0).thenCompose(zero -> future).join();
      case 3 -> {
        while (!future.isDone()) {
          LockSupport.parkNanos(1);
        }
      }
      default -> future.join();
    }
    return future.getNow(null);
  }

  @Test
  void aFutureThatWasLeftForACallerWhoNeverComesIsCompleted() throws InterruptedException {
    Page page = cache.openPage();
    var early = page.get(echo, "a");
    assertThatThrownBy(() -> page.get(hung, "a").get(200, MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    Thread.sleep(2100);

    assertThat(decodes).hasValue(1);
    assertThat(early.join()).contains("a");
  }

  @Test
  void aWaitEndsWhenItIsCancelledOrInterrupted() {
    var cancelled = hung.getAsync("a");
    CompletableFuture.delayedExecutor(50, MILLISECONDS).execute(() -> cancelled.cancel(false));
    assertThatThrownBy(cancelled::join).isInstanceOf(CancellationException.class);

    var interrupted = hung.getAsync("b");
    Thread.currentThread().interrupt();
    assertThatThrownBy(interrupted::get).isInstanceOf(InterruptedException.class);
  }

  @Test
  void anAsyncCallOutsideAnyPageIsRecordedAsOne() {
    echo.getAsync("a").join();

    while (cache.engine().measure().pages().sum() == 0) {
      LockSupport.parkNanos(1);
    }
    assertThat(cache.engine().measure().pages().sum()).isEqualTo(1);
  }

  @Test
  void aPageIsReadyOnceEveryLookupHasEndedHoweverItEnded() {
    try (Page page = cache.openPage()) {
      assertThat(page.ready()).isCompleted();
      var found = page.get(echo, "a");
      var failed = page.get(hung, "a");
      CompletableFuture<Boolean> bothDone =
          page.ready().thenApply(same -> found.isDone() && failed.isCompletedExceptionally());

      assertThat(found.thenApply(Optional::orElseThrow).join()).isEqualTo("a");
      assertThat(bothDone).isNotDone();
      assertThat(bothDone.join()).isTrue();
      assertThat(page.ready()).isCompleted();
    }
  }

  @Test
  void aClosedPageIsNotKeptForAReadyFutureThatNobodyTakes() throws InterruptedException {
    var page = new WeakReference<>(closedThenJoined());
    for (int i = 0; i < 100 && page.get() != null; i++) {
      Thread.sleep(100);
      System.gc();
    }
    assertThat(page.get()).isNull();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private Page closedThenJoined() {
    BackendCache<String> slow =
        backend("slow")
            .build(
                key -> {
                  Thread.sleep(200);
                  return key;
                });
    Page page = cache.openPage();
    var found = page.get(slow, "a");
    page.ready();
    page.close();
    assertThat(found.join()).contains("a");
    return page;
  }
}
