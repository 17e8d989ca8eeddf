package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.internal.stats.Counter;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.spring.cache.Catalog.Product;
import io.tailblame.spring.cache.Catalog.Products;
import io.tailblame.spring.cache.Catalog.Seen;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Two instances of {@link Catalog} on one database. Each test has a product of its own. */
@Timeout(120)
@TestInstance(PER_CLASS)
class CacheableTest {
  private ScratchPostgres postgres;
  private ConfigurableApplicationContext readersApp;
  private ConfigurableApplicationContext writersApp;
  private Products reader;
  private Products writer;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private long id = 1;

  @BeforeAll
  void startInstances() {
    postgres = new ScratchPostgres();
    postgres.sql(
        "CREATE TABLE products AS SELECT generate_series(1, 99)::bigint id, 'old' AS name");
    readersApp = startInstance(postgres.url(), ScratchPostgres.USER);
    writersApp = startInstance(postgres.url() + "?user=" + ScratchPostgres.USER, "");
    reader = readersApp.getBean(Products.class);
    writer = writersApp.getBean(Products.class);
    eventually().until(() -> lasts(() -> reader.find(1)));
  }

  static ConfigurableApplicationContext startInstance(
      String url, String user, String... arguments) {
    return new SpringApplicationBuilder(Catalog.class)
        .web(WebApplicationType.NONE)
        .properties(
            "logging.level.root=warn",
            "spring.main.banner-mode=off",
            "spring.cache.type=caffeine",
            "spring.cache.caffeine.spec=maximumSize=500,expireAfterWrite=1h",
            "spring.datasource.url=" + url,
            "spring.datasource.username=" + user,
            "tailblame.cacheable.enabled=true",
            "tailblame.cacheable.change-table=evictions",
            "tailblame.cacheable.caches.watched.watch.products=id",
            "tailblame.cacheable.caches.by-hand.enabled=true",
            "tailblame.cacheable.caches.counted.enabled=true",
            "tailblame.cacheable.caches.menu.watch.products=*",
            "tailblame.cacheable.caches.lax.max-staleness=1h")
        .run(arguments);
  }

  @AfterAll
  void stopInstances() {
    threads.shutdownNow();
    Stream.of(readersApp, writersApp)
        .filter(Objects::nonNull)
        .forEach(ConfigurableApplicationContext::close);
    postgres.close();
  }

  @BeforeEach
  void takeANewProduct() {
    id++;
  }

  private static void sleep(long millis) {
    assertThatCode(() -> Thread.sleep(millis)).doesNotThrowAnyException();
  }

  private static boolean lasts(Supplier<Seen> lookup) {
    Seen first = lookup.get();
    sleep(2000);
    return lookup.get().equals(first);
  }

  private void assertNewAfterTwoSeconds(Supplier<Seen> lookup) {
    sleep(2000);
    assertThat(lookup.get().name()).isEqualTo("new");
  }

  /** A load that begins sooner after a change is never renewed, whatever it reads. */
  private void renameLongAgo() {
    assertThat(threads.submit(() -> writer.rename(id, "new")))
        .succeedsWithin(Duration.ofSeconds(30));
    sleep(2700);
  }

  @Test
  void anEntryLastsUntilAnotherInstanceEvictsItInTheWritesOwnTransaction() {
    assertThat(lasts(() -> reader.find(id))).isTrue();
    writer.find(id);

    writer.rename(id, "new");

    assertThat(writer.find(id).name()).isEqualTo("new");
    assertNewAfterTwoSeconds(() -> reader.find(id));
    assertTheOnlyEvictionCommittedWithTheWrite();
  }

  private void assertTheOnlyEvictionCommittedWithTheWrite() {
    assertThat(whichEvictionsCommittedWithTheWrite()).isEqualTo("{t}");
  }

  private String whichEvictionsCommittedWithTheWrite() {
    return postgres.sql(
        "SELECT array_agg(e.xid::xid = p.xmin) FROM tailblame.evictions e, products p"
            + " WHERE key LIKE '%%products::{%1$d}' AND id = %1$d".formatted(id));
  }

  @Test
  void aSlowCommitIsFollowedByNoSecondRow() {
    writer.renameAndFlush(id, "new", () -> sleep(500));

    assertNewAfterTwoSeconds(() -> reader.find(id));
    assertTheOnlyEvictionCommittedWithTheWrite();
  }

  @Test
  void evictionsAndTriggersWorkOnMariaDbToo() {
    String triggers = "--tailblame.cacheable.mysql.triggers=true";
    try (ScratchMysql mariaDb = new ScratchMysql(ScratchMysql.Flavour.MARIADB)) {
      mariaDb.sql("CREATE TABLE products (id bigint PRIMARY KEY, name text)");
      mariaDb.sql("INSERT INTO products VALUES (1, 'old')");
      try (var one = startInstance(mariaDb.url(), ScratchMysql.USER, triggers);
          var another = startInstance(mariaDb.url(), ScratchMysql.USER, triggers)) {
        Products products = one.getBean(Products.class);
        eventually().until(() -> lasts(() -> products.find(1)));
        eventually().until(() -> lasts(() -> products.watched(1, Locale.ROOT)));

        another.getBean(Products.class).rename(1, "new");

        assertNewAfterTwoSeconds(() -> products.find(1));
        assertThat(products.watched(1, Locale.ROOT).name()).isEqualTo("new");
      }
    }
  }

  @Test
  void aWriteThatCommitsThoughItsMethodThrowsIsEvicted() {
    reader.find(id);
    reader.listed(id);

    assertThatThrownBy(() -> writer.renameAndThrow(id, "new")).hasMessageContaining("commits");

    assertNewAfterTwoSeconds(() -> reader.find(id));
    assertThat(reader.listed(id).name()).isEqualTo("new");
  }

  @Test
  void aWatchedCachesEvictionsAlsoReachInstancesThatDoNotWatchYet() {
    writer.writing(() -> writersApp.getBean(CacheManager.class).getCache("watched").evict(id));

    assertThat(postgres.sql("SELECT array_agg(key) FROM tailblame.evictions"))
        .contains("watched::{" + id + "}");
  }

  @Test
  void aUserThatMayReadTheChangeTablesButNotWriteThemCannotStart() {
    postgres.sql(
        "CREATE ROLE only_reads LOGIN IN ROLE pg_read_all_data; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA tailblame TO only_reads");

    assertThatThrownBy(() -> startInstance(postgres.url(), "only_reads").close())
        .hasStackTraceContaining("permission denied for table evictions")
        .hasStackTraceContaining("GRANT INSERT");
  }

  @Test
  void cachePutEvictsEverywhere() {
    reader.find(id);
    Product product = new Product();
    product.id = id;
    product.name = "new";

    writer.save(product);

    assertThat(writer.findBy(id, () -> product).name).isEqualTo("new");
    assertNewAfterTwoSeconds(() -> reader.find(id));
  }

  @Test
  void aClearingBeforeASlowWriteIsMadeAgainAtItsCommit() {
    writer.renameSlowly(
        id,
        "new",
        () -> {
          sleep(2700);
          assertThat(threads.submit(() -> reader.listed(id)))
              .succeedsWithin(Duration.ofSeconds(30));
        });

    assertNewAfterTwoSeconds(() -> reader.listed(id));
  }

  @Test
  void aLoadThatAWriteOvertakesIsNotKept() {
    reader.findBy(
        id,
        () -> {
          Seen old = reader.uncached(id);
          renameLongAgo();
          return old;
        });

    assertThat(reader.find(id).name()).isEqualTo("new");
  }

  @Test
  void aLoadInAReadOnlyTransactionIsAsOldAsThatTransaction() {
    reader.reading(
        () -> {
          reader.uncached(id);
          renameLongAgo();
          assertThat(reader.find(id).name()).isEqualTo("old");
        });

    assertThat(reader.find(id).name()).isEqualTo("new");
  }

  @Test
  @SuppressWarnings("try")
  void aLoadInASessionThatIsOpenForARequestIsAsOldAsThatRequest() {
    EntityManagerFactory factory = readersApp.getBean(EntityManagerFactory.class);
    try (Page page = readersApp.getBean(Tailblame.class).openPage();
        Page.Binding unused = page.bind();
        EntityManager session = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(session));
      reader.uncached(id);
      renameLongAgo();
      assertThat(reader.find(id).name()).isEqualTo("old");
    } finally {
      TransactionSynchronizationManager.unbindResource(factory);
    }

    assertThat(reader.find(id).name()).isEqualTo("new");
  }

  @Test
  void aLoadInATransactionThatIsYoungerThanItsSessionIsNotStored() {
    inSession(
        readersApp,
        () -> {
          reader.uncached(id);
          postgres.sql("UPDATE products SET name = 'new' WHERE id = " + id);
          reader.reading(() -> assertThat(reader.find(id).name()).isEqualTo("old"));
        });

    assertThat(reader.find(id).name()).isEqualTo("new");
    assertNewAfterTwoSeconds(() -> reader.find(id));
  }

  @Test
  void anEvictionDuringTheCommitsOwnFlushCommitsWithTheWrite() {
    writer.writing(
        () -> {
          Product product = writersApp.getBean(Catalog.Rows.class).findById(id).orElseThrow();
          product.name = "new";
          product.onUpdate =
              () -> writersApp.getBean(CacheManager.class).getCache("products").evict(id);
        });

    assertThat(whichEvictionsCommittedWithTheWrite()).contains("t");
    assertNewAfterTwoSeconds(() -> reader.find(id));
  }

  @Test
  void anEvictionAfterACommitLeavesNoTransactionOnASessionsConnection() {
    try (var app =
        startInstance(
            postgres.url(), ScratchPostgres.USER, "--spring.datasource.hikari.auto-commit=false")) {
      Products products = app.getBean(Products.class);
      Cache cache = app.getBean(CacheManager.class).getCache("products");
      inSession(
          app,
          () -> {
            products.writing(() -> BesideCaffeineTest.Hook.AFTER_COMMIT.add(() -> cache.evict(id)));

            products.reading(() -> assertThat(products.uncached(id).name()).isEqualTo("old"));
          });
    }
  }

  private static void inSession(ConfigurableApplicationContext app, Runnable work) {
    EntityManagerFactory factory = app.getBean(EntityManagerFactory.class);
    try (EntityManager session = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(session));
      work.run();
    } finally {
      TransactionSynchronizationManager.unbindResource(factory);
    }
  }

  @Test
  void aWriterSeesItsOwnWriteAndNobodyElseDoesAfterItsRollback() {
    Runnable work =
        () -> {
          writer.rename(id, "uncommitted");
          assertThat(threads.submit(() -> writer.find(id).name()))
              .succeedsWithin(Duration.ofSeconds(30))
              .isEqualTo("old");
          assertThat(writer.find(id).name()).isEqualTo("uncommitted");
          throw new IllegalStateException("roll back");
        };

    assertThatThrownBy(() -> writer.writing(work)).hasMessage("roll back");

    assertThat(writer.find(id).name()).isEqualTo("old");
  }

  @Test
  void whatAWritingTransactionLoadsIsNotStoredThoughItEvictsNothing() {
    reader.writing(() -> reader.findBy(id, () -> new Seen("uncommitted", 0)));

    assertThat(reader.find(id).name()).isEqualTo("old");
  }

  @Test
  void aValueThatIsBuiltFromACachedOneGoesStaleWithIt() {
    Supplier<Seen> outer = () -> reader.findBy("page " + id, () -> reader.find(id));
    reader.find(id);
    writer.rename(id, "new");
    sleep(900);
    var unused = outer.get();
    sleep(1100);

    assertThat(outer.get().name()).isEqualTo("new");
  }

  @Test
  void aValueThatIsBuiltFromABackendCacheIsNotStored() {
    BackendCache<String> inner =
        readersApp.getBean(Tailblame.class).backend("inner", Codec.utf8()).build(key -> "old");

    reader.findBy(id, () -> inner.getAsync("1").getNow(Optional.empty()));

    assertThat(reader.findBy(id, () -> "loaded again")).isEqualTo("loaded again");
  }

  @Test
  void aCacheWhoseEvictionsCouldBeLostHitsForUnderTwoSeconds() {
    Supplier<List<Seen>> lookups =
        () ->
            List.of(
                reader.neverEvicted(id),
                reader.loose(id),
                reader.ofRepository(id),
                reader.watchedByText(id),
                reader.watchedWithNoId());
    List<Seen> first = lookups.get();
    assertThat(lookups.get()).isEqualTo(first);

    sleep(2000);

    assertThat(lookups.get()).doesNotContainAnyElementsOf(first);
  }

  @Test
  void aTriggerReachesEveryKeyThatBeginsWithTheRowsId() {
    assertThat(lasts(() -> reader.watched(id, Locale.GERMANY))).isTrue();
    Seen other = reader.watched(99, Locale.GERMANY);
    assertThat(lasts(reader::menu)).isTrue();
    Seen menu = reader.menu();

    postgres.sql("UPDATE products SET name = 'new' WHERE id = " + id);

    assertNewAfterTwoSeconds(() -> reader.watched(id, Locale.GERMANY));
    assertThat(reader.watched(99, Locale.GERMANY)).isEqualTo(other);
    assertThat(reader.menu()).isNotEqualTo(menu);
  }

  @Test
  void aLongerBoundKeepsAValueUntilTheAppEvictsItByHand() {
    assertThat(lasts(() -> reader.lax(id))).isTrue();
    writer.rename(id, "new");

    writer.reading(() -> writersApp.getBean(CacheManager.class).getCache("lax").evict(id));

    assertNewAfterTwoSeconds(() -> reader.lax(id));
  }

  @Test
  void aValueBuiltOnAnotherThreadFromALongerBoundEndsOnceThatBoundHasPassed() {
    try (var app =
        startInstance(
            postgres.url(),
            ScratchPostgres.USER,
            "--tailblame.cacheable.caches.lax.max-staleness=6s")) {
      Products products = app.getBean(Products.class);
      Supplier<Seen> outer =
          () ->
              products.findBy(
                  id, () -> CompletableFuture.supplyAsync(() -> products.lax(id), threads).join());
      eventually().until(() -> lasts(() -> products.find(1)));
      sleep(6000); // The feed's start counts as a change too.
      assertThat(outer.get().name()).isEqualTo("old");

      renameLongAgo();
      assertThat(outer.get().name()).isEqualTo("old");

      sleep(4000);
      assertNewAfterTwoSeconds(outer);
    }
  }

  @Test
  void theAppsOwnPutOutsideARequestIsStoredOnlyAfterItsMiss() {
    Cache cache = readersApp.getBean(CacheManager.class).getCache("by-hand");

    assertThat(cache.get("a")).isNull();
    cache.put("a", "loaded");
    cache.put("b", "of unknown age");

    assertThat(cache.get("a", String.class)).isEqualTo("loaded");
    assertThat(cache.get("b")).isNull();
  }

  @Test
  void keysThatAreSpeltAlikeKeepTheirOwnValues() {
    reader.findBy(id, () -> "of the number");

    assertThat(reader.findBy("" + id, () -> "of the text")).isEqualTo("of the text");
  }

  @Test
  void nullAndAnObjectThatIsNoPlainDataAreCachedToo() {
    Runnable noData = () -> {};
    reader.findBy(id, () -> noData);
    reader.findBy(-id, () -> null);

    assertThat(reader.<Object>findBy(id, () -> "loaded again")).isSameAs(noData);
    assertThat(reader.findBy(-id, () -> "loaded again")).isNull();
  }

  @Test
  void concurrentMissesShareOneLoadEvenAfterAFailedOne() throws Exception {
    Supplier<Seen> failing =
        () -> {
          throw new IllegalStateException("down");
        };
    assertThatThrownBy(() -> reader.findBy(id, failing)).hasMessage("down");
    assertThatThrownBy(() -> reader.findOnce(id, failing)).hasMessage("down");
    AtomicInteger loads = new AtomicInteger();
    Supplier<Integer> slow =
        () -> {
          sleep(100);
          return loads.incrementAndGet();
        };

    List<Future<Integer>> answers =
        threads.invokeAll(Collections.nCopies(8, () -> reader.findBy(id, slow)));

    assertThat(answers).allSatisfy(answer -> assertThat(answer.get()).isEqualTo(1));
  }

  @Test
  void aLateMissDoesNotWaitOutALoadThatCannotBeRenewed() {
    reader.findBy(
        -id,
        () -> {
          reader.find(id);
          sleep(1100);
          Future<String> late = threads.submit(() -> reader.findBy(-id, () -> "its own"));
          sleep(3000);
          assertThat(late).isDone();
          return "too old";
        });
  }

  @Test
  void synchronizedLoadsThatNeedEachOtherDoNotDeadlock() throws Exception {
    CyclicBarrier bothLoading = new CyclicBarrier(2);
    LongFunction<Callable<Long>> crossing =
        key ->
            () ->
                reader.findOnce(
                    key,
                    () -> {
                      assertThatCode(bothLoading::await).doesNotThrowAnyException();
                      return reader.findOnce(-key, () -> 7L);
                    });

    List<Future<Long>> answers =
        threads.invokeAll(List.of(crossing.apply(id), crossing.apply(-id)), 10, SECONDS);

    assertThat(answers).allSatisfy(answer -> assertThat(answer.get()).isEqualTo(7));
  }

  @Test
  void aCacheCountsItsHitsAndLoadsAsABackend() {
    Cache cache = readersApp.getBean(CacheManager.class).getCache("counted");
    IntStream.range(0, 3).forEach(i -> cache.get("a", () -> "value"));

    var counts = readersApp.getBean(Tailblame.class).engine().measure().backends().get("counted");

    assertThat(counts.count(Counter.HITS)).isEqualTo(2);
    assertThat(counts.count(Counter.FETCHES)).isEqualTo(1);
  }
}
