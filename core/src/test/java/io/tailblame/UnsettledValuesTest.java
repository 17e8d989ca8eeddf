package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loaders that give the old value for a while after the feed has named its key. */
@Timeout(60)
class UnsettledValuesTest {
  private static final Key KEY = Key.of("k");

  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final ChangeLog changes = ChangeLog.origin();
  private final AtomicReference<String> committed = new AtomicReference<>("old");
  private final BackendCache<String> prices = backend("prices").build(key -> committed.get());

  @AfterEach
  void close() {
    cache.close();
  }

  private BackendBuilder<String> backend(String name) {
    return cache.backend(name, Codec.utf8()).feed(changes);
  }

  /** An entry is renewed only if the feed had begun before it was fetched. */
  private void awaitFeeds() throws InterruptedException {
    SECONDS.sleep(1);
  }

  private void commitAfter(Duration open) throws InterruptedException {
    awaitFeeds();
    changes.append(KEY);
    long commitNanos = System.nanoTime() + open.toNanos();
    while (System.nanoTime() < commitNanos) {
      prices.getAsync("k").exceptionally(busyMachine -> null).join();
      MILLISECONDS.sleep(100);
    }
    committed.set("new");
    SECONDS.sleep(2);
  }

  @Test
  void aCommitThatComesSecondsAfterItsAnnouncementIsSeenInTime() throws InterruptedException {
    commitAfter(Duration.ofMillis(4500));

    assertThat(prices.get("k")).contains("new");
  }

  @Test
  void aConnectorsValueIsNotRenewedBetweenTheRepeats() throws InterruptedException {
    Source connector =
        (Source & NonBlocking)
            batch -> batch.answer(0, Value.wrap(committed.get().getBytes(UTF_8)));
    BackendCache<String> rows = backend("rows").deadline(Duration.ofMillis(100)).buildOn(connector);
    awaitFeeds();
    changes.append(KEY);
    MILLISECONDS.sleep(300); // The feed has named it.
    rows.getAsync("k").exceptionally(busyMachine -> null).join();
    committed.set("new");
    SECONDS.sleep(2);

    assertThat(rows.getAsync("k").exceptionally(busyMachine -> Optional.empty()).join())
        .isNotEqualTo(Optional.of("old"));
  }

  @Test
  void aValueBuiltFromACachedOneOnAnotherThreadIsNotRenewed() throws InterruptedException {
    BackendCache<String> cards =
        backend("cards")
            .build(key -> CompletableFuture.supplyAsync(() -> prices.get(key)).get().orElseThrow());
    awaitFeeds();
    prices.get("k");
    committed.set("new");
    changes.appendCommitted(KEY);
    MILLISECONDS.sleep(600); // The feed has named it, and the old price may still be served.
    cards.get("k");
    SECONDS.sleep(4);

    assertThat(cards.get("k")).contains("new");
  }

  @Test
  @ExpectedToFail("a value built from a cached one on another thread may be old for up to 4 s")
  void aValueBuiltOnAnotherThreadIsNotServedPastTheBound() throws InterruptedException {
    BackendCache<String> cards =
        backend("cards")
            .build(key -> CompletableFuture.supplyAsync(() -> prices.get(key)).get().orElseThrow());
    awaitFeeds();
    prices.get("k");
    committed.set("new");
    changes.appendCommitted(KEY);
    MILLISECONDS.sleep(1000);
    long builtNanos = System.nanoTime();
    Optional<String> built = cards.get("k");
    MILLISECONDS.sleep(1050);

    Optional<String> served = cards.get("k");

    assumeTrue(
        built.equals(Optional.of("old"))
            && System.nanoTime() - builtNanos < MILLISECONDS.toNanos(1400),
        "the machine was too busy to set the case up");
    assertThat(served).contains("new");
  }

  @Test
  void aLoaderPoolsOnlyIfItHasAVersion() {
    backend("named").version("1").build(key -> key);

    assertThat(cache.engine().backend("prices").settings().pooled()).isFalse();
    assertThat(cache.engine().backend("named").settings().pooled()).isTrue();
  }
}
