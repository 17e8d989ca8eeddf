package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.spring.cache.BesideCaffeineTest.Hook;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.transaction.ConfigurableTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.support.TransactionTemplate;

/** Two instances that put values. Each test has keys of its own. */
@Timeout(120)
class PutsTest {
  private static ScratchPostgres postgres;
  private static Shop one;
  private static Shop other;
  private Page page;
  private Page.Binding binding;

  static class Codes {
    @CachePut(cacheNames = "codes", key = "#p0")
    public String issue(String user) {
      return UUID.randomUUID().toString();
    }

    @Cacheable(cacheNames = "codes", unless = "#result == null")
    public String find(String user) {
      return null;
    }

    @CacheEvict("codes")
    public void logOut(String user) {}

    @Cacheable("made")
    public UUID make(String user) {
      return UUID.randomUUID();
    }

    @Cacheable("attempts")
    public int attempts(String user) {
      return 0;
    }
  }

  static class Drafts {
    @CachePut(cacheNames = "sales", key = "#p0")
    @Transactional
    public String save(long id, String text, Shop.Work work) {
      work.run();
      return text;
    }

    @CacheEvict("sales")
    @Transactional
    public void writeAndThrow(long id) throws IOException {
      throw new IOException("a checked exception rolls nothing back");
    }

    @Cacheable(cacheNames = "settings", key = "#p0")
    public String setting(String name, Supplier<String> load) {
      return load.get();
    }
  }

  @BeforeAll
  static void start() {
    postgres = new ScratchPostgres();
    Object[] app = {
      Codes.class, Drafts.class, "tailblame.cacheable.caches.settings.max-staleness=1h"
    };
    one = Shop.start(postgres.url(), ScratchPostgres.USER, app);
    other = Shop.start(postgres.url(), ScratchPostgres.USER, app);
    one.awaitRenewals();
    other.awaitRenewals();
  }

  @AfterAll
  static void stop() {
    one.close();
    other.close();
    postgres.close();
  }

  /** Each test is one request. */
  @BeforeEach
  void beginRequest() {
    page = one.context().getBean(Tailblame.class).openPage();
    binding = page.bind();
  }

  @AfterEach
  void endRequest() {
    binding.close();
    page.close();
  }

  private void nextRequest() {
    endRequest();
    beginRequest();
  }

  @Test
  void aPutIsNotKeptIfItsKeyChangedEarlierInItsRequestOrJob() {
    CompletableFuture.runAsync(
            () -> LongStream.of(16, 17).forEach(id -> one.sales().write(id, () -> {})))
        .join();

    drafts(one).save(16, "read long ago", () -> {});
    endRequest();
    drafts(one).save(17, "read long ago", () -> {});
    beginRequest();

    assertThat(List.of(read(one, 16), read(one, 17))).containsOnly("loaded");
  }

  @Test
  void aPutDoesNotLastIfItsOwnThreadWroteItsKeyEarlierInItsRequest() {
    one.sales().write(31, () -> {});
    drafts(one).save(31, "read before the write", () -> {});
    drafts(one).save(32, "first", () -> {});
    drafts(one).save(32, "read before the write", () -> {});
    one.in(
        Propagation.REQUIRED,
        () -> {
          one.sales().write(33, () -> {});
          drafts(one).save(33, "read before the write", () -> {});
        });

    letTheBoundPass();

    assertThat(LongStream.of(31, 32, 33).mapToObj(id -> read(one, id))).containsOnly("loaded");
  }

  @Test
  void norIfThatWritesMethodThrewAndItsTransactionWentOn() {
    one.in(
        Propagation.REQUIRED,
        () -> {
          assertThatThrownBy(() -> drafts(one).writeAndThrow(34)).isInstanceOf(IOException.class);
          drafts(one).save(34, "read before the write", () -> {});
        });

    letTheBoundPass();

    assertThat(read(one, 34)).isEqualTo("loaded");
  }

  @Test
  void aManagerThatWaitsForCommitsUndoesItsOwnDataAtARollback() {
    try (Shop shop =
        Shop.start(
            postgres.url(),
            ScratchPostgres.USER,
            Codes.class,
            PlainManagersTest.PrimaryWrappers.class)) {
      String code = codes(shop).issue("bob");

      shop.transactions()
          .executeWithoutResult(
              status -> {
                codes(shop).issue("ann");
                codes(shop).logOut("bob");
                status.setRollbackOnly();
              });

      assertThat(Stream.of("ann", "bob").map(codes(shop)::find)).containsExactly(null, code);
    }
  }

  private static Codes codes(Shop shop) {
    return shop.context().getBean(Codes.class);
  }

  private static Drafts drafts(Shop shop) {
    return shop.context().getBean(Drafts.class);
  }

  private static Cache cache(Shop shop, String name) {
    return shop.context().getBean(CacheManager.class).getCache(name);
  }

  private static String read(Shop shop, long id) {
    return shop.sales().find(id, () -> "loaded");
  }

  @Test
  void aValueThatExistsNowhereElseStaysUntilItsOwnInstanceEvictsIt() {
    codes(one).logOut("ann");
    codes(one).issue("ann");
    String code = codes(one).issue("ann");
    cache(one, "codes").put("bob", "1234");
    codes(other).issue("bob");
    String longName = "x".repeat(500);
    String token = codes(one).issue(longName);

    letTheBoundPass();

    assertThat(Stream.of("ann", "bob", longName).map(codes(one)::find))
        .containsExactly(code, "1234", token);
    codes(one).logOut("ann");
    assertThat(codes(one).find("ann")).isNull();
    assertThat(codes(one).find("bob")).isEqualTo("1234");
  }

  @Test
  @SuppressWarnings("unchecked")
  void countsAreKeptWithNoDatabaseToo() {
    try (Shop shop = Shop.withNoDatabase(Codes.class)) {
      Cache attempts = cache(shop, "attempts");
      var map =
          ((com.github.benmanes.caffeine.cache.Cache<Object, Object>) attempts.getNativeCache())
              .asMap();

      attempts.put("ann", codes(shop).attempts("ann") + 1);
      IntStream.range(0, 200)
          .parallel()
          .forEach(i -> map.merge("bob", 1, (old, more) -> (int) old + 1));
      letTheBoundPass();

      assertThat(Stream.of("ann", "bob").map(codes(shop)::attempts)).containsExactly(1, 200);
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void valuesThatExistNowhereElseCanBeListedAndPickedOutForRemoval() {
    try (Shop shop = Shop.withNoDatabase(Codes.class)) {
      var store =
          (com.github.benmanes.caffeine.cache.Cache<Object, Object>)
              cache(shop, "codes").getNativeCache();
      String ann = codes(shop).issue("ann");
      String bob = codes(shop).issue("bob");

      assertThat(Map.copyOf(store.asMap())).isEqualTo(Map.of("ann", ann, "bob", bob));
      assertThat(store.asMap().values()).containsExactlyInAnyOrder(ann, bob);
      assertThat(store.getAllPresent(List.of("ann", "cy"))).isEqualTo(Map.of("ann", ann));
      assertThat(store.getAll(List.of("ann", "cy"), absent -> Map.of("cy", "new")))
          .isEqualTo(Map.of("ann", ann, "cy", "new"));
      store.asMap().keySet().removeIf("bob"::equals);

      assertThat(Stream.of("ann", "bob").map(codes(shop)::find)).containsExactly(ann, null);
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void soCanThoseOfAPlainMap() {
    try (Shop shop = Shop.withNoDatabase(Codes.class, "spring.cache.type=simple")) {
      var map = (ConcurrentHashMap<Object, Object>) cache(shop, "codes").getNativeCache();
      String ann = codes(shop).issue("ann");
      String bob = codes(shop).issue("bob");
      List<Object> seen = new ArrayList<>();

      map.forEach((user, code) -> seen.add(code));
      assertThat(Collections.list(map.elements())).containsExactlyInAnyOrder(ann, bob);
      map.keySet().removeIf("bob"::equals);

      assertThat(seen).containsExactlyInAnyOrder(ann, bob);
      assertThat(Stream.of("ann", "bob").map(codes(shop)::find)).containsExactly(ann, null);
    }
  }

  @Test
  void aTransactionsPutIsReadBackUntilAnotherInstanceWrites() {
    // A stalled machine may cost an instance its entries, so this is tried until it is seen.
    AtomicLong id = new AtomicLong(100);
    eventually()
        .until(
            () -> {
              nextRequest();
              drafts(one).save(id.incrementAndGet(), "first", () -> {});
              nextRequest();
              one.in(Propagation.REQUIRED, () -> drafts(one).save(id.get(), "second", () -> {}));
              letTheBoundPass();
              return read(one, id.get()).equals("second");
            });

    drafts(other).save(id.get(), "third", () -> {});
    letTheBoundPass();

    assertThat(read(one, id.get())).isEqualTo("loaded");
  }

  @Test
  void aPutIsNotKeptOverAnEvictionThatFollowsItsCommit() {
    LongConsumer evict =
        id -> one.in(Propagation.REQUIRES_NEW, () -> one.sales().write(id, () -> {}));

    one.in(
        Propagation.REQUIRED,
        () -> {
          drafts(one).save(12, "old", () -> {});
          Hook.AFTER_COMMIT.add(() -> evict.accept(12));
        });
    drafts(one).save(13, "old", () -> Hook.AFTER_COMMIT.add(() -> evict.accept(13)));
    drafts(one).save(14, "old", () -> Hook.AFTER_COMPLETION.add(() -> one.cache().evict(14L)));

    assertThat(LongStream.of(12, 13, 14).mapToObj(id -> read(one, id))).containsOnly("loaded");
  }

  @Test
  void anInstanceHeedsItsOwnRowOnceACommitHasThrown() {
    Puts puts = one.context().getBean(Backends.class).of("sales").puts;
    postgres.sql("CREATE TABLE once (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
    SignedRow sent = new SignedRow(puts.signer, Clock.SYSTEM.nanos(), "sales::{15}");
    assertThat(puts.hasActedOn(sent)).isTrue();

    assertThatThrownBy(
            () ->
                drafts(one)
                    .save(15, "new", () -> one.jdbc().execute("INSERT INTO once VALUES (1), (1)")))
        .hasMessageContaining("commit");

    assertThat(puts.hasActedOn(sent)).isFalse();
  }

  @Test
  void anInstanceSeesItsOwnWriteWhileTheCommitsReplyIsHeldUp() {
    drafts(one).save(9001, "a put, so that rows are signed", () -> {});
    Function<String, String> read =
        stored -> CompletableFuture.supplyAsync(() -> one.sales().find(9002, () -> stored)).join();
    List<String> seen = new ArrayList<>();
    TransactionExecutionListener lateReply =
        new TransactionExecutionListener() {
          @Override
          public void beforeCommit(TransactionExecution transaction) {
            seen.add(read.apply("old"));
            one.jdbc().execute("COMMIT");
            letTheBoundPass();
            seen.add(read.apply("new"));
          }
        };
    var manager = one.context().getBean(ConfigurableTransactionManager.class);
    manager.addListener(lateReply);
    try {
      new TransactionTemplate((PlatformTransactionManager) manager)
          .executeWithoutResult(
              status -> {
                cache(one, "sales").evict(9002L);
                IntStream.range(0, 3).forEach(unused -> letTheBoundPass());
              });
    } finally {
      manager.getTransactionExecutionListeners().remove(lateReply);
    }

    assertThat(seen).containsExactly("old", "new");
  }

  @Test
  void aPutThatFollowsAMissKeepsItsLongerBound() {
    Cache settings = cache(one, "settings");
    eventually()
        .until(
            () -> {
              String name = UUID.randomUUID().toString();
              settings.put(name, settings.get(name) + "loaded");
              letTheBoundPass();
              return settings.get(name) != null;
            });
  }

  @Test
  @ExpectedToFail(
      value = "such a put is left to its manager, which hears no other instance",
      withExceptions = AssertionError.class)
  void aValueThatExistsNowhereElseEndsWhenAnotherInstanceEvictsOrReplacesIt() {
    Stream.of("cy", "di").forEach(codes(one)::issue);

    codes(other).logOut("cy");
    codes(other).issue("di");
    letTheBoundPass();

    assertThat(Stream.of("cy", "di").map(codes(one)::find)).containsOnlyNulls();
  }

  @Test
  @ExpectedToFail(
      value = "it is a load, and nothing renews its cache",
      withExceptions = AssertionError.class)
  void aCodeThatItsCachedMethodMakesUpOutlastsTheBound() {
    assertThat(Shop.lasts(() -> codes(one).make("ann"))).isTrue();
  }

  @Test
  void aPutByHandIsReadBack() {
    eventually()
        .until(
            () -> {
              nextRequest();
              one.cache().put(2L, "put");
              return read(one, 2).equals("put");
            });
  }

  @Test
  void aPutWhoseWriteIsUndoneOrEvictedIsNotKept() {
    drafts(one)
        .save(
            3,
            "undone",
            () -> TransactionAspectSupport.currentTransactionStatus().setRollbackOnly());
    one.transactions()
        .executeWithoutResult(
            outer -> {
              drafts(one).save(4, "undone", () -> {});
              outer.setRollbackOnly();
            });
    one.transactions()
        .executeWithoutResult(
            outer -> {
              Object savepoint = outer.createSavepoint();
              drafts(one).save(5, "undone", () -> {});
              outer.rollbackToSavepoint(savepoint);
            });
    one.in(
        Propagation.REQUIRED,
        () -> {
          drafts(one).save(6, "evicted", () -> {});
          one.sales().write(6, () -> {});
        });

    assertThat(LongStream.of(3, 4, 5, 6).mapToObj(id -> read(one, id))).containsOnly("loaded");
  }

  @Test
  void aPutThatAnotherWriteOvertakesIsNotKept() {
    drafts(one)
        .save(
            7,
            "old",
            () -> CompletableFuture.runAsync(() -> one.sales().write(7, () -> {})).join());
    drafts(one)
        .save(
            8,
            "old",
            () -> {
              CompletableFuture.runAsync(() -> other.sales().write(8, () -> {})).join();
              letTheBoundPass();
            });

    assertThat(read(one, 7)).isEqualTo("loaded");
    eventually().until(() -> read(one, 8).equals("loaded"));
  }

  @Test
  void aLoadJustAfterAnInstancesOwnEvictionIsNotRenewedThoughItsRowIsSigned() {
    drafts(one).save(10, "so that rows are signed", () -> {});
    one.cache().evict(11L);
    var unused = one.sales().find(11L, () -> "from just before a write");

    letTheBoundPass();

    assertThat(read(one, 11)).isEqualTo("loaded");
  }

  @Test
  void aPutThatFollowsAMissEvictsElsewhereThoughNothingIsRenewed() {
    Cache settings = cache(one, "settings");
    Stream.of("banner", "footer").forEach(name -> drafts(other).setting(name, () -> "old"));

    one.in(Propagation.REQUIRED, () -> settings.put("banner", settings.get("banner") + "new"));
    settings.put("footer", settings.get("footer") + "new");

    Stream.of("banner", "footer")
        .forEach(
            name ->
                eventually().until(() -> drafts(other).setting(name, () -> "new").equals("new")));
  }

  @Test
  @ExpectedToFail(
      value = "such a put looks like a copy of unknown age",
      withExceptions = AssertionError.class)
  void aPutByHandThatDiffersFromItsSourceOutlastsTheBound() {
    one.cache().put(9L, "a draft that is saved nowhere");

    letTheBoundPass();

    assertThat(read(one, 9)).startsWith("a draft");
  }

  @Test
  void anInstanceThatKnowsNoSignaturesTakesASignedRowForItsKeysGroup() {
    TailblameCache sales = one.context().getBean(Backends.class).of("sales");
    for (Object key :
        List.of(17, "a}b", "caf\u00e9", "", List.of(1, "EUR"), new Object(), "x".repeat(500))) {
      Eviction eviction = new Eviction(sales, CacheKey.of(key).change());
      String row = SignedRow.of(sales.puts.signer, eviction);

      if (!row.equals(eviction.row())) {
        assertThat(SignedRow.parse(row).row()).isEqualTo(eviction.row());
        assertThat(eviction.change())
            .startsWith(CacheKey.groupOf(row.substring(1)).replace("*", ""));
      }
    }
  }
}
