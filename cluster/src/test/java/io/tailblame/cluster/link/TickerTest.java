package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TickerTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

  private final Network network = new Network(Security.NONE, 1);
  private final Ticker ticker = network.ticker();

  @AfterEach
  void close() {
    network.close();
  }

  private void endOfTurn() {
    CompletableFuture<Boolean> ran = new CompletableFuture<>();
    ticker.atEndOfTurn(() -> ran.complete(true));
    ran.join();
  }

  @Test
  void whatIsPutOffFollowsEverythingThatTheTurnLeadsTo() {
    List<String> ran = new CopyOnWriteArrayList<>();
    ticker
        .loop()
        .submit(
            () -> {
              ticker.tickEvery(TICK_NANOS);
              ticker.atEndOfTurn(() -> ran.add("flush"));
              ticker.loop().execute(() -> ticker.loop().execute(() -> ran.add("work")));
            })
        .syncUninterruptibly();

    endOfTurn();

    assertThat(ran).containsExactly("work", "flush");
  }

  @Test
  void aLoopSleepsBetweenTurnsUntilItsLeaseEndsAndLosesNoTask() {
    long startNanos = System.nanoTime();
    ticker.loop().submit(() -> ticker.tickEvery(TICK_NANOS)).syncUninterruptibly();

    // At one a tick, these would outlast the test's limit.
    for (int turn = 0; turn < 5000; turn++) {
      endOfTurn();
    }

    assertThat(System.nanoTime() - startNanos).isGreaterThan(10 * TICK_NANOS);
  }

  @Test
  void aLongTurnCountsAsWorkAndTheSleepAfterItAsNone() {
    long startNanos = System.nanoTime();
    ticker
        .loop()
        .submit(
            () -> {
              ticker.tickEvery(10 * TICK_NANOS);
              new CompletableFuture<Boolean>().completeOnTimeout(true, 30, MILLISECONDS).join();
            })
        .syncUninterruptibly();
    while (System.nanoTime() - startNanos < 10 * TICK_NANOS) {
      endOfTurn();
    }

    long workedNanos = ticker.loop().submit(ticker::takeWorkedNanos).syncUninterruptibly().getNow();

    assertThat(workedNanos).isBetween(TICK_NANOS, System.nanoTime() - startNanos - TICK_NANOS);
  }

  @Test
  void aTaskThatThrowsStrandsNoOther() {
    ticker.loop().submit(() -> ticker.tickEvery(TICK_NANOS)).syncUninterruptibly();
    ticker.atEndOfTurn(
        () -> {
          throw new InternalError("a broken task");
        });

    assertThat(CompletableFuture.runAsync(this::endOfTurn)).succeedsWithin(Duration.ofSeconds(50));
  }
}
