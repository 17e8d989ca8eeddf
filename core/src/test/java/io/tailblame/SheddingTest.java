package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tailblame.engine.LookupException;
import io.tailblame.time.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class SheddingTest {
  /** Runs its timers only when told to, as one whose thread is short of a core does. */
  private static final class StarvedTimers implements Scheduler {
    final Queue<Runnable> timers = new ArrayDeque<>();
    long nanos;

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      timers.add(task);
      return () -> {};
    }

    void runAfter(long millis) {
      nanos += MILLISECONDS.toNanos(millis);
      timers.remove().run();
    }
  }

  private final StarvedTimers time = new StarvedTimers();
  private final Shedding shedding = new Shedding(time);
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final Semaphore testEnded = new Semaphore(0);

  @AfterEach
  void close() {
    testEnded.release();
    cache.close();
  }

  private void crowd() {
    IntStream.range(0, 300).forEach(page -> shedding.pageBeganToWait());
  }

  @Test
  void neitherASlowBackendNorAPauseShedsAnything() {
    crowd();
    IntStream.range(0, 100).forEach(probe -> time.runAfter(10));
    assertThat(shedding.isOn()).isFalse();

    time.nanos += MILLISECONDS.toNanos(5000);
    assertThat(shedding.isOn()).isFalse();
    time.runAfter(1);
    time.runAfter(10);
    time.nanos += Shedding.PATIENCE_NANOS / 10;
    assertThat(shedding.isOn()).isFalse();
  }

  @Test
  void aTimerThatStaysLateLeavesRoomForAFewPagesAndThenForMoreAndMore() {
    crowd();
    IntStream.range(0, 4).forEach(probe -> time.runAfter(50));
    assertThat(shedding.isOn()).isTrue();

    IntStream.range(Shedding.FEW_PAGES - 1, 300).forEach(page -> shedding.pageStoppedWaiting());
    assertThat(shedding.isOn()).isFalse();

    crowd();
    time.runAfter(10);
    assertThat(shedding.isOn()).isTrue();
    IntStream.range(0, 100).forEach(probe -> time.runAfter(10));
    assertThat(shedding.isOn()).isFalse();
  }

  private BackendCache<String> hungWithTheTimerHeldUp() {
    cache.engine().scheduler().schedule(0, testEnded::acquireUninterruptibly);
    return cache.backend("hung", Codec.utf8()).buildAsync(keys -> new CompletableFuture<>());
  }

  @Test
  void aCacheThatHasFallenBehindFailsNewMissesAtOnce() throws InterruptedException {
    BackendCache<String> hung = hungWithTheTimerHeldUp();
    for (int key = 0; key < 300; key++) {
      var unused = hung.getAsync("early " + key);
    }
    for (int tries = 0; tries < 4; tries++) {
      MILLISECONDS.sleep(60);
      var unused = hung.getAsync("later " + tries);
    }

    CompletableFuture<?> future = hung.getAsync("shed");
    assertThat(future).isCompletedExceptionally();
    assertThatExceptionOfType(CompletionException.class)
        .isThrownBy(future::join)
        .satisfies(thrown -> assertThat(thrown.getStackTrace()).isEmpty())
        .havingCause()
        .isInstanceOfSatisfying(
            LookupException.class,
            shed -> assertThat(shed.kind()).isEqualTo(LookupException.Kind.OVERLOADED));
  }

  @Test
  void aMissThatBeganBeforeThatEndsByItsDeadline() {
    BackendCache<String> hung = hungWithTheTimerHeldUp();

    assertThat(CompletableFuture.supplyAsync(() -> hung.get("early")))
        .failsWithin(Duration.ofSeconds(1))
        .withThrowableThat()
        .withCauseInstanceOf(LookupException.class);
  }

  @Test
  void soDoesAPageThatIsAwaitedWhole() throws Exception {
    BackendCache<String> hung = hungWithTheTimerHeldUp();
    try (Page page = cache.openPage()) {
      CompletableFuture<?> first = page.get(hung, "first");
      page.send();
      CompletableFuture<?> second = page.get(hung, "second");

      page.ready().get(1, SECONDS);

      assertThat(List.of(first, second)).allMatch(CompletableFuture::isCompletedExceptionally);
    }
  }

  @Test
  @ExpectedToFail("a miss that no thread waits for ends only when the cache's timer gets a core")
  void andOneThatOnlyHasACallback() {
    BackendCache<String> hung = hungWithTheTimerHeldUp();
    CompletableFuture<Boolean> called = new CompletableFuture<>();

    var unused = hung.getAsync("early").whenComplete((value, failure) -> called.complete(true));

    assertThat(called).succeedsWithin(Duration.ofSeconds(1));
  }
}
