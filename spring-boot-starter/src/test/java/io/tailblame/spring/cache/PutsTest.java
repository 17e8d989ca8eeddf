package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionAspectSupport;

/** Two instances that put values. Each test has keys of its own. */
@Timeout(120)
class PutsTest {
  private static ScratchPostgres postgres;
  private static Shop one;
  private static Shop other;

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
  void aValueThatExistsNowhereElseStaysUntilAnyInstanceEvictsIt() {
    codes(one).logOut("ann");
    codes(one).issue("ann");
    String code = codes(one).issue("ann");
    cache(one, "codes").put("bob", "1234");
    String longName = "x".repeat(500);
    String token = codes(one).issue(longName);

    letTheBoundPass();

    assertThat(Stream.of("ann", "bob", longName).map(codes(one)::find))
        .containsExactly(code, "1234", token);
    codes(other).logOut("ann");
    eventually().until(() -> codes(one).find("ann") == null);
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
  void aTransactionsPutIsReadBackUntilAnotherInstanceWrites() {
    // A stalled machine may cost an instance its entries, so this is tried until it is seen.
    AtomicLong id = new AtomicLong(100);
    eventually()
        .until(
            () -> {
              drafts(one).save(id.incrementAndGet(), "first", () -> {});
              one.in(Propagation.REQUIRED, () -> drafts(one).save(id.get(), "second", () -> {}));
              letTheBoundPass();
              return read(one, id.get()).equals("second");
            });

    drafts(other).save(id.get(), "third", () -> {});
    letTheBoundPass();

    assertThat(read(one, id.get())).isEqualTo("loaded");
  }

  @Test
  void aPutByHandIsReadBack() {
    eventually()
        .until(
            () -> {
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
        assertThat(SignedRow.parse(row))
            .isEqualTo(new SignedRow(sales.puts.signer, eviction.row()));
        assertThat(eviction.change())
            .startsWith(CacheKey.groupOf(row.substring(1)).replace("*", ""));
      }
    }
  }
}
