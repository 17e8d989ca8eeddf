package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.internal.stats.Counter;
import io.tailblame.spring.TailblameAutoConfiguration;
import io.tailblame.spring.cache.Shop.Sales;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;

/** What annotated methods' loads share, store and count, in one instance with no database. */
@Timeout(120)
class LoadsTest {
  private Shop shop;
  private Sales sales;
  private final AtomicInteger loads = new AtomicInteger();

  /** Coming first, it puts each transaction outside Spring's cache interceptor. */
  @EnableTransactionManagement
  @SuppressWarnings("serial")
  static class Manager extends AbstractPlatformTransactionManager {
    boolean failsCommits;

    @Override
    protected Object doGetTransaction() {
      return this;
    }

    @Override
    protected void doBegin(Object transaction, TransactionDefinition definition) {}

    @Override
    protected void doCommit(DefaultTransactionStatus status) {
      if (failsCommits) {
        throw new IllegalStateException("no commit");
      }
    }

    @Override
    protected void doRollback(DefaultTransactionStatus status) {}
  }

  @EnableCaching
  @ImportAutoConfiguration({TailblameAutoConfiguration.class, CacheableAutoConfiguration.class})
  static class App {}

  @BeforeEach
  void start() {
    shop =
        new Shop(
            new SpringApplicationBuilder(Manager.class, App.class, Sales.class)
                .web(WebApplicationType.NONE)
                .properties(
                    "logging.level.root=warn",
                    "spring.main.banner-mode=off",
                    "tailblame.cacheable.enabled=true",
                    "tailblame.cacheable.caches.sales.max-staleness=1h")
                .run());
    sales = shop.sales();
  }

  @AfterEach
  void stop() {
    shop.close();
  }

  private Tailblame tailblame() {
    return shop.context().getBean(Tailblame.class);
  }

  @Test
  void aLoadInTheMethodsOwnOuterTransactionIsStoredOnlyIfThatCommits() {
    Manager manager = shop.context().getBean(Manager.class);
    manager.failsCommits = true;
    assertThatThrownBy(() -> sales.findInOwnTransaction(1, () -> "undone")).hasMessage("no commit");
    manager.failsCommits = false;

    assertThat(sales.findInOwnTransaction(1, () -> "first")).isEqualTo("first");
    assertThat(sales.findInOwnTransaction(1, () -> "second")).isEqualTo("first");
  }

  @Test
  void aBackendsLoaderIsGivenNothingFromAnAnnotatedCache() {
    sales.find(1, () -> "old");
    CompletableFuture<String> given = new CompletableFuture<>();
    var outer =
        tailblame()
            .backend("outer", Codec.utf8())
            .build(key -> String.valueOf(given.complete(sales.find(1, () -> "new"))));

    var unused = outer.getAsync("1");

    assertThat(given).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("new");
  }

  @Test
  void synchronizedCallersShareLoadsThatEvictionsOvertake() throws Exception {
    List<Thread> callers = new ArrayList<>();
    Set<Object> earlier = ConcurrentHashMap.newKeySet();
    Callable<Integer> overtaken =
        () -> {
          // Each load lasts until every other caller waits for that very load.
          Supplier<List<Object>> awaited = blockersOfOthers(callers, Thread.currentThread());
          eventually()
              .until(
                  () ->
                      awaited.get().stream().allMatch(it -> isLatch(it) && !earlier.contains(it)));
          earlier.addAll(awaited.get());
          shop.cache().clear();
          return loads.incrementAndGet();
        };
    List<FutureTask<Integer>> answers =
        Stream.generate(() -> new FutureTask<>(() -> sales.findOnce(1, overtaken)))
            .limit(12)
            .toList();

    sales.findOnce(
        1,
        () -> {
          answers.forEach(answer -> callers.add(new Thread(answer)));
          callers.forEach(Thread::start);
          return overtaken.call();
        });

    for (FutureTask<Integer> answer : answers) {
      assertThat(answer.get()).as("a load that began after its call").isGreaterThan(1);
    }
    assertThat(loads).hasValue(2);
  }

  @Test
  void aMissWaitsForALoadThatIsOnlySlow() throws Exception {
    FutureTask<String> waiter = new FutureTask<>(() -> sales.find(1, () -> "its own"));

    sales.find(
        1,
        () -> {
          new Thread(waiter).start();
          Thread.sleep(1500);
          return "shared";
        });

    assertThat(waiter.get()).isEqualTo("shared");
  }

  @Test
  void aMissWaitsForALoadThatIsParkedInAnHttpClient() throws Exception {
    FutureTask<String> waiter = new FutureTask<>(() -> sales.find(1, () -> "its own"));
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + silent.getLocalPort()))
              .timeout(Duration.ofMillis(1500))
              .build();
      Runnable slowCall =
          () ->
              assertThatThrownBy(() -> client.send(request, BodyHandlers.discarding()))
                  .isInstanceOf(HttpTimeoutException.class);
      slowCall.run(); // So that its classes are loaded.

      sales.find(
          1,
          () -> {
            new Thread(waiter).start();
            slowCall.run();
            return "shared";
          });
    }

    assertThat(waiter.get()).isEqualTo("shared");
  }

  @Test
  void aMissStopsWaitingForALoadThatMayBeWaitingForIt() {
    FutureTask<String> waiter = new FutureTask<>(() -> sales.find(1, () -> "its own"));

    sales.find(
        1,
        () -> {
          new Thread(waiter).start();
          assertThat(waiter).succeedsWithin(Duration.ofSeconds(4)).isEqualTo("its own");
          return "too late";
        });
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows whom a future is waiting for",
      withExceptions = AssertionError.class)
  void aMissWaitsForALoadThatIsParkedOnAnUnrelatedFuture() throws Exception {
    FutureTask<String> waiter = new FutureTask<>(() -> sales.find(1, () -> "its own"));

    sales.find(
        1,
        () -> {
          new Thread(waiter).start();
          return new CompletableFuture<String>().completeOnTimeout("shared", 4, SECONDS).get();
        });

    assertThat(waiter.get()).isEqualTo("shared");
  }

  private static Supplier<List<Object>> blockersOfOthers(List<Thread> threads, Thread own) {
    return () ->
        threads.stream()
            .filter(it -> it.isAlive() && !it.equals(own))
            .map(LockSupport::getBlocker)
            .toList();
  }

  private static boolean isLatch(Object blocker) {
    return blocker != null && blocker.getClass().getEnclosingClass() == CountDownLatch.class;
  }

  record Entity(int id) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Entity entity && entity.id == id;
    }

    @Override
    public int hashCode() {
      return 7;
    }
  }

  @Test
  void keysThatShareAHashCodeHaveEntriesOfTheirOwn() {
    for (int i = 0; i < 100; i++) {
      int id = i % 20;
      Callable<Integer> load =
          () -> {
            loads.incrementAndGet();
            return id;
          };
      assertThat(sales.find(new Entity(id), load)).isEqualTo(id);
    }
    assertThat(loads).hasValueLessThanOrEqualTo(22);

    shop.cache().evict(new Entity(5));

    assertThat(sales.find(new Entity(5), () -> -1)).isEqualTo(-1);
  }

  @Test
  void aLoadThatThrowsCountsAsAFailedFetchAndLookup() {
    Callable<String> failing =
        () -> {
          throw new IllegalStateException("down");
        };

    assertThatThrownBy(() -> sales.find(1, failing)).hasMessage("down");
    assertThatThrownBy(() -> sales.findOnce(1, failing)).hasMessage("down");
    sales.find(1, () -> "up");

    var counts = tailblame().engine().measure().backends().get("sales");
    assertThat(counts.count(Counter.FETCH_FAILURES)).isEqualTo(2);
    assertThat(counts.count(Counter.FAILED_LOOKUPS)).isEqualTo(2);
  }

  @Test
  void aValueThatIsTooLargeForTheStoreIsStillCached() {
    for (int length : List.of(1_999_980, 1_999_990, 3_000_000)) {
      byte[] value = new byte[length];
      new Random(1).nextBytes(value);
      sales.find(length, () -> value);

      assertThat(sales.find(length, () -> new byte[0]).length).isEqualTo(length);
    }
  }
}
