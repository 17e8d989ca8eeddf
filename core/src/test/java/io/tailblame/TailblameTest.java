package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.LookupException;
import io.tailblame.internal.stats.Counter;
import io.tailblame.source.ChangeLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TailblameTest {
  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final Map<String, String> rows = new ConcurrentHashMap<>(Map.of("a", "1", "b", "2"));
  private final List<Set<String>> loads = new CopyOnWriteArrayList<>();
  private final ChangeLog changes = ChangeLog.origin(1, 1 << 20);

  @AfterEach
  void close() {
    cache.close();
  }

  private BackendBuilder<String> backend(String name) {
    return cache.backend(name, Codec.utf8()).deadline(Duration.ofSeconds(1));
  }

  private BackendCache<String> table() {
    return backend("table")
        .feed(changes)
        .buildBulk(
            keys -> {
              loads.add(Set.copyOf(keys));
              return new HashMap<>(rows);
            });
  }

  @Test
  void loadsMissesAsOneBatchAndCachesNotFound() {
    BackendCache<String> table = table();

    assertThat(table.getAll(List.of("b", "gone", "a")))
        .containsExactly(entry("b", "2"), entry("a", "1"));
    assertThat(table.get("a")).contains("1");
    assertThat(table.get("gone")).isEmpty();

    assertThat(loads.get(0)).containsExactlyInAnyOrder("a", "b", "gone");
    assertThat(cache.engine().measure().backends().get("table").count(Counter.HITS)).isEqualTo(2);
  }

  @Test
  void seesAWriteThatTheFeedAnnounces() throws InterruptedException {
    BackendCache<String> table = table();
    table.get("a");

    rows.put("a", "new");
    changes.append(Key.of("a"));
    Thread.sleep(2000);

    assertThat(table.get("a")).contains("new");
  }

  @Test
  void invalidateAndGetFreshSeeAWriteAtOnce() {
    BackendCache<String> table = table();
    table.getAll(List.of("a", "b"));

    rows.putAll(Map.of("a", "new a", "b", "new b"));
    table.invalidate("a");

    assertThat(table.get("a")).contains("new a");
    assertThat(table.getFresh("b")).contains("new b");
  }

  @Test
  void aPageThatNobodyWaitsOnStillSendsEachRound() throws Exception {
    rows.put("1", "second round");
    BackendCache<String> table = table();
    CompletableFuture<Optional<String>> plain = new CompletableFuture<>();

    try (Page page = cache.openPage()) {
      var unused =
          page.get(table, "a")
              .thenCompose(first -> page.get(table, first.orElseThrow()))
              .thenAccept(plain::complete);
      assertThat(plain.get(30, SECONDS)).contains("second round");
    }
  }

  @Test
  void callsOnABoundThreadMakeOnePage() {
    BackendCache<String> table = table();

    try (Page page = cache.openPage();
        Page.Binding binding = page.bind()) {
      table.get("a");
      table.get("b");
      assertThat(cache.currentPage()).containsSame(page);
    }

    assertThat(cache.currentPage()).isEmpty();
    assertThat(cache.engine().measure().pages().sum()).isEqualTo(1);
  }

  @Test
  void aLoadersExceptionIsTheCauseOfItsKeyAlone() {
    IOException broken = new IOException("broken");
    BackendCache<String> flaky =
        backend("flaky")
            .build(
                key -> {
                  if (key.equals("bad")) {
                    throw broken;
                  }
                  return key;
                });

    try (Page page = cache.openPage()) {
      var bad = page.get(flaky, "bad");
      assertThat(page.get(flaky, "good").join()).contains("good");
      assertThatThrownBy(bad::join).cause().isInstanceOf(LookupException.class).hasCause(broken);
    }
  }

  @Test
  void aHungBackendFailsItsLookupsIsInterruptedAndSparesTheOthers() throws Exception {
    CountDownLatch interrupted = new CountDownLatch(1);
    BackendCache<String> hung =
        backend("hung")
            .build(
                key -> {
                  try {
                    new CountDownLatch(1).await();
                  } finally {
                    interrupted.countDown();
                  }
                  return null;
                });
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      keys.add("k" + i);
    }

    var stuck = hung.getAllAsync(keys);

    assertThat(table().get("a")).contains("1");
    assertThatThrownBy(stuck::join)
        .cause()
        .isInstanceOfSatisfying(
            LookupException.class,
            e -> assertThat(e.kind()).isEqualTo(LookupException.Kind.DEADLINE));
    assertThat(interrupted.await(30, SECONDS)).isTrue();
  }

  @Test
  void aSourceIsToldTheLifetimeOfItsFetches() {
    CompletableFuture<Duration> told = new CompletableFuture<>();
    backend("table")
        .fetchLifetime(Duration.ofSeconds(7))
        .buildOn(
            batch -> {
              told.complete(Duration.ofNanos(batch.lifetimeNanos()));
              batch.answer(0, Value.NOT_FOUND);
            })
        .get("a");

    assertThat(told).isCompletedWithValue(Duration.ofSeconds(7));
  }

  @Test
  void callersThatShareAFetchGetArraysOfTheirOwn() {
    CompletableFuture<Map<String, byte[]>> load = new CompletableFuture<>();
    BackendCache<byte[]> blobs =
        cache.backend("blobs", Codec.bytes()).deadline(Duration.ofSeconds(1)).buildAsync(k -> load);
    var first = blobs.getAsync("k");
    var second = blobs.getAsync("k");

    load.complete(Map.of("k", new byte[] {7}));
    first.join().orElseThrow()[0] = 0;

    assertThat(second.join().orElseThrow()).containsExactly(7);
  }

  @Test
  void hitsOfAnyLengthKeepTheirOwnBytes() {
    BackendCache<byte[]> blobs =
        cache
            .backend("blobs", Codec.bytes())
            .deadline(Duration.ofSeconds(1))
            .build(TailblameTest::blob);
    List<String> lengths = List.of("10", "70000", "0", "65536", "3", "65537", "10");
    blobs.getAll(lengths);

    List<byte[]> hits = lengths.stream().map(key -> blobs.get(key).orElseThrow()).toList();

    assertThat(hits).containsExactlyElementsOf(lengths.stream().map(TailblameTest::blob).toList());
  }

  private static byte[] blob(String length) {
    byte[] bytes = new byte[Integer.parseInt(length)];
    new Random(bytes.length).nextBytes(bytes);
    return bytes;
  }

  @Test
  void aCodecThatLooksUpAnotherKeyKeepsTheBytesThatItWasLent() {
    BackendCache<String> table = table();
    Codec<String> joining =
        Codec.borrowing(
            text -> text.getBytes(UTF_8),
            (buffer, length) ->
                table.get("a").orElseThrow() + new String(buffer, 0, length, UTF_8));
    BackendCache<String> joined =
        cache.backend("joined", joining).deadline(Duration.ofSeconds(1)).build(key -> key);

    assertThat(List.of(joined.get("x"), joined.get("x"))).containsOnly(Optional.of("1x"));
  }

  @Test
  void onlyCallbacksNeedTheExecutor() {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    try (Tailblame own = Tailblame.builder().capacityBytes(1 << 20).executor(tasks::add).build();
        Page page = own.openPage()) {
      CountDownLatch attached = new CountDownLatch(1);
      BackendCache<String> echo =
          own.backend("echo", Codec.utf8())
              .deadline(Duration.ofSeconds(1))
              .buildBulk(keys -> attached.await(30, SECONDS) ? rows : Map.of());
      var plain = page.getFresh(echo, "a");
      var withCallback = page.getFresh(echo, "b").thenApply(Optional::orElseThrow);
      attached.countDown();

      assertThat(plain.join()).contains("1");
      assertThat(withCallback).isNotDone();
      while (!withCallback.isDone()) {
        Optional.ofNullable(tasks.poll()).ifPresent(Runnable::run);
      }
      assertThat(withCallback).isCompletedWithValue("2");
    }
  }

  @Test
  void aBackendThatIsRefusedLeavesNothingBehind() {
    assertThatThrownBy(() -> backend("n".repeat(256)).build(key -> key))
        .hasMessageContaining("255 bytes");

    assertThat(cache.engine().store().usage()).isEmpty();
  }

  @Test
  void anUncachedCallTakesTheBlameForThePageThatItSlowed() {
    BackendCache<String> table = table();

    try (Page page = cache.openPage()) {
      page.get(table, "a").join();
      page.addUncached(Duration.ofMinutes(1));
    }

    assertThat(cache.engine().measure().blockedOutside().sum()).isEqualTo(1);
  }

  @Test
  void refusesWhatItCannotKeepItsPromisesFor() {
    BackendCache<String> table = table();

    assertThatThrownBy(() -> table.get("half \ud83d")).hasMessageContaining("surrogate");
    assertThatThrownBy(() -> table.get("k".repeat(1025))).hasMessageContaining("1024 bytes");
    assertThatThrownBy(() -> backend("slow").deadline(Duration.ofSeconds(2)))
        .hasMessageContaining("1500 ms");
    cache.removeBackend("table");
    assertThatThrownBy(() -> table.get("a")).hasMessageContaining("removed");
  }

  @Test
  void aCapOnFetchesTakesNoMemoryUntilItIsUsed() {
    BackendCache<String> table = backend("table").maxFetches(Integer.MAX_VALUE).build(rows::get);

    assertThat(table.get("a")).contains("1");
  }

  @Test
  void lookupsThatNobodySendsFailOnceTheCacheIsClosed() {
    BackendCache<String> table = table();
    cache.close();

    try (Page page = cache.openPage()) {
      CompletableFuture<Void> all = CompletableFuture.allOf(page.get(table, "a"));

      assertThatThrownBy(() -> all.get(30, SECONDS)).hasCauseInstanceOf(LookupException.class);
    }
  }
}
