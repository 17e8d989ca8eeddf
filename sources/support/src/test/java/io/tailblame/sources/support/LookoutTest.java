package io.tailblame.sources.support;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LookoutTest {
  private static final long MILLI = 1_000_000;

  private static final Clock JUST_WOKEN =
      new Clock() {
        @Override
        public long nanos() {
          return MILLI;
        }

        @Override
        public long wokeNanos() {
          return MILLI;
        }
      };

  private final AtomicLong clock = new AtomicLong();
  private final CompletableFuture<String> hung = new CompletableFuture<>();

  @AfterEach
  void endTheLooks() {
    hung.complete("old");
  }

  @Test
  void afterAPauseADistantLookIsWaitedFor() throws Exception {
    AtomicLong time = new AtomicLong();
    Lookout<String> distant =
        new Lookout<>(
            time::get,
            250 * MILLI,
            () -> {
              time.addAndGet(800 * MILLI);
              Thread.sleep(700); // So that the waiting thread wakes, and reads the clock.
              return "promoted";
            });
    distant.saw("standby", 0);
    time.set(10_000 * MILLI);

    assertThat(distant.checkBriefly(time.get(), Lookout.LASTS_NANOS)).isEqualTo(10_000 * MILLI);
  }

  @Test
  @Timeout(20)
  void aFetchThatComesASecondAfterAFailedLookStartsAnother() throws InterruptedException {
    var looks = new AtomicInteger();
    Lookout<String> lookout =
        new Lookout<>(
            clock::get,
            900 * MILLI,
            () -> {
              if (looks.getAndIncrement() == 0) {
                throw new IOException("too many clients");
              }
              return "old";
            });
    lookout.saw("old", clock.get());
    askAfter(1000, lookout);
    eventually().until(() -> lookout.failure() != null);
    long nowNanos = clock.addAndGet(1200 * MILLI);

    assertThat(lookout.checkPatientlySince(nowNanos - Lookout.LASTS_NANOS)).isEqualTo(nowNanos);
  }

  @Test
  void looksThatHangDoNotHoldUpTheNext() {
    var looks = new AtomicInteger();
    var lookout =
        new Lookout<>(clock::get, MILLI, () -> looks.getAndIncrement() < 20 ? hung.get() : "new");

    eventually().until(() -> "new".equals(askAfter(250, lookout)));
  }

  @Test
  void whatWasFetchedAroundAMoveIsInDoubt() {
    var lookout = new Lookout<>(clock::get, MILLI, hung::get);
    lookout.saw("old", clock.get());
    lookout.saw("old", clock.addAndGet(900 * MILLI));
    assertThat(lookout.doubts(800 * MILLI)).isFalse();

    lookout.saw("new", clock.addAndGet(900 * MILLI));
    lookout.saw("new", clock.addAndGet(2000 * MILLI));

    assertThat(lookout.doubts(1700 * MILLI)).isTrue();
    assertThat(lookout.doubts(3000 * MILLI)).as("a peer may not have seen the move").isTrue();
    assertThat(lookout.doubts(3300 * MILLI)).isFalse();
  }

  @Test
  void afterAPauseEverythingIsInDoubtThoughALookWasUnderWay() {
    var lookout = new Lookout<>(clock::get, MILLI, hung::get);
    lookout.saw("old", clock.get());
    askAfter(900, lookout);

    clock.addAndGet(1100 * MILLI);
    assertThat(lookout.doubts(900 * MILLI)).isTrue();
    askAfter(0, lookout);
    assertThat(lookout.doubts(900 * MILLI)).isTrue();
  }

  @Test
  void looksThatGoUnansweredAreNotWaitedForAndProveNothing() throws InterruptedException {
    var lookout = new Lookout<>(clock::get, MILLI, hung::get);
    lookout.saw("old", clock.get());
    for (int i = 0; i < 10; i++) {
      askAfter(250, lookout);
    }

    assertThat(lookout.doubts(clock.get())).isTrue();
    assertThat(lookout.checkSince(clock.get())).isZero();
  }

  @Test
  void aLookThatFailsProvesNothing() throws InterruptedException {
    var lookout =
        new Lookout<String>(
            clock::get,
            MILLI,
            () -> {
              throw new IOException("too many connections");
            });
    lookout.saw("old", clock.get());

    assertThat(lookout.checkSince(clock.addAndGet(5000 * MILLI))).isZero();
    assertThat(lookout.doubts(clock.get())).isTrue();
    assertThat(lookout.failure()).hasMessage("too many connections");
    assertThat(lookout.latest()).isEqualTo("old");
  }

  @Test
  void aRoundVouchesOnlyUpToItsLook() throws InterruptedException {
    var lookout = new Lookout<>(clock::get, 60 * MILLI, () -> "at " + clock.addAndGet(20 * MILLI));

    assertThat(lookout.checkRound(0)).isZero();
    assertThat(lookout.latest()).isNotNull();
  }

  @Test
  void aRoundWhoseLookIsSlowGoesOnAndVouchesOnlyUpToTheLast() throws InterruptedException {
    var lookout = new Lookout<>(clock::get, 60 * MILLI, hung::get);
    lookout.saw("old", 0);
    clock.set(350 * MILLI);

    assertThat(lookout.checkRound(300 * MILLI)).isZero();
  }

  @Test
  void aLookFromBeforeASuspendIsMadeAgainAtOnce() {
    var lookout = new Lookout<>(JUST_WOKEN, 900 * MILLI, () -> "new");
    lookout.saw("old", 0);

    eventually().until(() -> "new".equals(lookout.latest()));
  }

  @Test
  void aBriefCheckWaitsForALookFromAfterASuspend() throws InterruptedException {
    var lookout =
        new Lookout<>(
            JUST_WOKEN, 900 * MILLI, () -> hung.completeOnTimeout("new", 100, MILLISECONDS).get());
    lookout.saw("old", 0);

    assertThat(lookout.checkBriefly(MILLI, Lookout.LASTS_NANOS)).isEqualTo(MILLI);
  }

  @Test
  void aRoundWhoseLookAnswersVouchesUpToItsStart() throws InterruptedException {
    var lookout = new Lookout<>(clock::get, 60 * MILLI, () -> "old");
    lookout.saw("old", 0);
    clock.set(700 * MILLI);

    assertThat(lookout.checkRound(650 * MILLI)).isEqualTo(700 * MILLI);
  }

  private @Nullable String askAfter(long millis, Lookout<String> lookout) {
    clock.addAndGet(millis * MILLI);
    return lookout.latest();
  }
}
