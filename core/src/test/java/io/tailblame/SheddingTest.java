package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tailblame.engine.LookupException;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SheddingTest {
  /** For what would otherwise be held up until the test ends. */
  private static final Duration AMPLE = Duration.ofSeconds(10);

  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final Semaphore testEnded = new Semaphore(0);

  @AfterEach
  void close() {
    testEnded.release(Integer.MAX_VALUE);
    cache.close();
  }

  private BackendCache<String> hungWithEveryTimerHeldUp() {
    cache.engine().deadlines().schedule(0, testEnded::acquireUninterruptibly);
    return hungWithTheTimerHeldUp();
  }

  private BackendCache<String> hungWithTheTimerHeldUp() {
    cache.engine().scheduler().schedule(0, testEnded::acquireUninterruptibly);
    return cache.backend("hung", Codec.utf8()).buildAsync(keys -> new CompletableFuture<>());
  }

  private static void fallBehind(BackendCache<String> hung, int lateMisses)
      throws InterruptedException {
    for (int key = 0; key < 300; key++) {
      var unused = hung.getAsync("early " + key);
    }
    for (int tries = 0; tries < 4; tries++) {
      MILLISECONDS.sleep(60);
      for (int key = 0; key < lateMisses; key++) {
        var unused = hung.getAsync("later " + tries + " " + key);
      }
    }
  }

  @Test
  void aCacheThatHasFallenBehindServesAdmittedPagesAndOthersUpToTheirFirstMiss() throws Exception {
    BackendCache<String> quick =
        cache.backend("quick", Codec.utf8()).build(key -> "value of " + key);
    try (Page admitted = cache.openPage()) {
      admitted.get(quick, "first").join();
      fallBehind(hungWithEveryTimerHeldUp(), 150);

      try (Page refused = cache.openPage()) {
        assertThat(refused.get(quick, "first").join()).contains("value of first");
        assertThat(refused.get(quick, "other")).isCompletedExceptionally();
        assertThat(refused.get(quick, "first")).isCompletedExceptionally();
      }
      assertThat(admitted.get(quick, "second").join()).contains("value of second");
    }
  }

  @Test
  void aPageThatQueuedTooLongInTheAppGetsItsHitsButIsRefusedAtItsFirstMiss() {
    BackendCache<String> quick = cache.backend("quick", Codec.utf8()).build(key -> key);
    try (Page prompt = cache.openPage(Duration.ofMillis(-100))) {
      assertThat(prompt.get(quick, "hot").join()).contains("hot");
    }

    try (Page old = cache.openPage(Duration.ofSeconds(Long.MAX_VALUE))) {
      assertThat(old.get(quick, "hot").join()).contains("hot");
      assertThat(old.get(quick, "cold")).isCompletedExceptionally();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 150})
  void aCacheThatHasFallenBehindFailsNewMissesAtOnce(int lateMisses) throws InterruptedException {
    BackendCache<String> hung = hungWithEveryTimerHeldUp();
    fallBehind(hung, lateMisses);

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
    BackendCache<String> hung = hungWithEveryTimerHeldUp();

    assertThat(CompletableFuture.supplyAsync(() -> hung.get("early")))
        .failsWithin(Duration.ofSeconds(1))
        .withThrowableThat()
        .withCauseInstanceOf(LookupException.class);
  }

  @Test
  void aPageThatBeganBeforeSheddingEndsByItsDeadline() throws Exception {
    BackendCache<String> hung = hungWithEveryTimerHeldUp();
    try (Page page = cache.openPage()) {
      CompletableFuture<?> first = page.get(hung, "first");
      page.send();
      CompletableFuture<?> second = page.get(hung, "second");

      long endNanos = System.nanoTime() + SECONDS.toNanos(1);
      page.ready().get(1, SECONDS);

      // Another thread may be completing one. Unlike a wait, asking ends no overdue lookup.
      while (!(first.isDone() && second.isDone()) && System.nanoTime() < endNanos) {
        MILLISECONDS.sleep(1);
      }
      assertThat(List.of(first, second)).allMatch(CompletableFuture::isCompletedExceptionally);
    }
  }

  @Test
  void aCallbackThatWasAddedBeforeSheddingRunsByItsDeadline() {
    BackendCache<String> hung = hungWithTheTimerHeldUp();

    assertThat(callbackOf(hung.getAsync("early"))).succeedsWithin(Duration.ofSeconds(1));
  }

  @Test
  void aCallbackRunsThoughNoTimerSendsItsPage() {
    BackendCache<String> hung = hungWithTheTimerHeldUp();
    try (Page page = cache.openPage()) {
      assertThat(callbackOf(page.get(hung, "unsent"))).succeedsWithin(AMPLE);
    }
  }

  @Test
  void aLookupIsServedWhileACrowdIsHeldUpInSending() throws InterruptedException {
    var unused = holdUpACrowdInSending();

    BackendCache<String> quick = cache.backend("quick", Codec.utf8()).build(key -> key);

    long endNanos = System.nanoTime() + AMPLE.toNanos();
    while (quick.getAsync("k").handle((value, failure) -> failure != null).join()) {
      assertThat(endNanos - System.nanoTime()).as("nanoseconds left").isPositive();
    }
  }

  @Test
  void aCallerDoesNotJoinACrowdThatIsHeldUpInSending() throws InterruptedException {
    BackendCache<String> held = holdUpACrowdInSending();

    assertThat(CompletableFuture.supplyAsync(() -> held.get("one more")))
        .failsWithin(AMPLE)
        .withThrowableThat()
        .withCauseInstanceOf(LookupException.class);
  }

  @Test
  void closingEndsTheMissesThatWereLeftForTheTimerToSend() throws InterruptedException {
    var unused = holdUpACrowdInSending();
    CompletableFuture<Boolean> called = callbackOf(hungWithEveryTimerHeldUp().getAsync("left"));

    cache.close();

    assertThat(called).succeedsWithin(AMPLE);
  }

  /**
   * Returns a backend that holds up whoever sends to it, as a lock does whose owner has no core.
   */
  private BackendCache<String> holdUpACrowdInSending() throws InterruptedException {
    Semaphore sending = new Semaphore(0);
    Source holdsUp =
        (Source & NonBlocking)
            batch -> {
              sending.release();
              testEnded.acquireUninterruptibly();
            };
    BackendCache<String> held = cache.backend("held", Codec.utf8()).buildOn(holdsUp);
    for (int i = 0; i < RoundSender.MOST_SENDERS; i++) {
      BackendCache<String> own = cache.backend("crowd" + i, Codec.utf8()).buildOn(holdsUp);
      new Thread(
              () -> {
                var unused = own.getAsync("k");
              })
          .start();
      sending.acquire();
    }
    return held;
  }

  /** Waiting for the result does not help the lookup along, as waiting for a stage would. */
  private static CompletableFuture<Boolean> callbackOf(CompletableFuture<?> lookup) {
    CompletableFuture<Boolean> called = new CompletableFuture<>();
    var unused = lookup.whenComplete((value, failure) -> called.complete(true));
    return called;
  }
}
