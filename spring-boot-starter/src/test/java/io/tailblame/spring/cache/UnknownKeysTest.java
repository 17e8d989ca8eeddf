package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static org.springframework.transaction.annotation.Propagation.NOT_SUPPORTED;
import static org.springframework.transaction.annotation.Propagation.REQUIRED;
import static org.springframework.transaction.annotation.Propagation.REQUIRES_NEW;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;

import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.spring.cache.BesideCaffeineTest.Hook;
import io.tailblame.spring.cache.Shop.Work;
import jakarta.annotation.PostConstruct;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Caching;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.interceptor.KeyGenerator;
import org.springframework.cache.transaction.TransactionAwareCacheManagerProxy;
import org.springframework.context.annotation.Bean;
import org.springframework.dao.DataIntegrityViolationException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;

/** Evictions whose key, condition or cache only the app's own code can give. */
@Timeout(120)
@TestInstance(PER_CLASS)
class UnknownKeysTest {
  private static final List<String> CALLS = new ArrayList<>();

  private ScratchPostgres postgres;
  private Shop shop;
  private Writes writes;

  private static <T> T called(String code, T result) {
    CALLS.add(code + (isActualTransactionActive() ? " in a transaction" : ""));
    return result;
  }

  public static class Sale {
    private final long id;

    Sale(long id) {
      this.id = id;
    }

    public long getId() {
      return id;
    }

    public long getOwner() {
      return called("getter", id);
    }

    @Override
    public String toString() {
      return called("toString", "sale");
    }
  }

  static class Writes {
    @Bean
    static KeyGenerator own() {
      return (target, method, arguments) -> called("generator", arguments[0]);
    }

    @Bean
    static CacheResolver chooser(CacheManager manager) {
      return call -> called("resolver", List.of(requireNonNull(manager.getCache("chosen"))));
    }

    @CacheEvict(cacheNames = "sales", keyGenerator = "own")
    @Transactional(noRollbackFor = ArithmeticException.class)
    public void generated(long id, Work work) {
      work.run();
    }

    @CacheEvict(cacheNames = "sales", key = "#p0.id")
    @Transactional
    public void byGetter(Sale sale, Work work) {
      work.run();
    }

    @CacheEvict(cacheNames = "sales", key = "#p0.id", condition = "#p0.owner > 5")
    @Transactional
    public void ifLarge(Sale sale, Work work) {
      work.run();
    }

    @Caching(
        put = @CachePut(cacheNames = "sales", key = "#result.owner", unless = "#result.owner > 5"),
        evict = {
          @CacheEvict(cacheNames = "sales", key = "#p0.owner"),
          @CacheEvict(cacheNames = "sales", key = "#p0.getOwner()", beforeInvocation = true),
          @CacheEvict(cacheNames = "sales", key = "'of ' + #p0"),
          @CacheEvict(cacheNames = "chosen", cacheResolver = "chooser", keyGenerator = "own")
        })
    @Transactional
    public Sale inEveryWay(Sale sale, Work work) {
      work.run();
      return sale;
    }
  }

  private Shop start(Object... extras) {
    return Shop.start(postgres.url(), ScratchPostgres.USER, extras);
  }

  @BeforeAll
  void startApp() {
    postgres = new ScratchPostgres();
    postgres.sql(
        "CREATE TABLE sales (id bigint PRIMARY KEY INITIALLY DEFERRED, xid xid8 DEFAULT pg_current_xact_id())");
    postgres.sql(EvictionHistory.SCHEMA);
    shop = start(Writes.class);
    writes = shop.context().getBean(Writes.class);
  }

  @AfterAll
  void stopApp() {
    shop.close();
    postgres.close();
  }

  @BeforeEach
  void forgetRows() {
    var unused = rowsOf(shop);
    postgres.sql("TRUNCATE sales, history");
  }

  /** Returns the cache's rows once the queue is empty. Those that committed with a sale say so. */
  private List<String> rowsOf(Shop writer) {
    UUID mark = UUID.randomUUID();
    writer.context().getBean(CacheManager.class).getCache("loose").evict(mark);
    eventually()
        .until(
            () ->
                postgres
                    .sql("SELECT count(*) FROM history WHERE key ~ '" + mark + "'")
                    .equals("1"));
    return shop.jdbc()
        .queryForList(
            """
            SELECT CASE substr(key, 8, 1) WHEN '?' THEN 'hold' WHEN '!' THEN 'release' ELSE substr(key, 8) END
              || CASE WHEN xid IN (SELECT xid FROM sales) THEN ' with the sale' ELSE '' END
            FROM history WHERE key LIKE 'sales::%' ORDER BY place
            """,
            String.class);
  }

  private static void decline() {
    throw new UnsupportedOperationException("declined");
  }

  private static List<String> callsOfAppsCode(Shop app) {
    Consumer<Work> write =
        work -> app.context().getBean(Writes.class).inEveryWay(new Sale(1), work);
    Work method = () -> CALLS.add("method");
    CALLS.clear();
    write.accept(method);
    write.accept(() -> app.in(REQUIRES_NEW, method));
    write.accept(() -> app.in(NOT_SUPPORTED, method));
    app.in(REQUIRED, () -> write.accept(method));
    CALLS.add(catchThrowable(() -> write.accept(UnknownKeysTest::decline)).getMessage());
    return List.copyOf(CALLS);
  }

  @Test
  void theAppsCodeRunsOnlyWhenItWouldWithCaffeine() {
    try (Shop caffeine = start(Writes.class, Shop.ON_CAFFEINE);
        Shop tailblame =
            start(
                Writes.class,
                "tailblame.cacheable.change-table=other",
                "tailblame.cacheable.caches.chosen.enabled=false")) {
      assertThat(callsOfAppsCode(tailblame))
          .isEqualTo(callsOfAppsCode(caffeine))
          .contains("getter", "toString", "generator", "resolver");
    }
  }

  @Test
  void aHoldCoversTheWriteUntilSpringGivesTheKey() {
    writes.generated(1, () -> shop.insert(1));

    assertThat(rowsOf(shop)).containsExactly("hold with the sale", "{1}", "release");
  }

  @Test
  void aKeyThatSpringGivesBeforeTheCallersCommitNeedsNoHold() {
    shop.in(REQUIRED, () -> writes.generated(1, () -> shop.insert(1)));

    assertThat(rowsOf(shop)).containsExactly("{1} with the sale");
  }

  static class Deferring {
    @Bean
    static CacheManager deferring() {
      return new TransactionAwareCacheManagerProxy(new CaffeineCacheManager());
    }
  }

  @Test
  void aKeyThatADecoratorWouldKeepUntilAfterTheCallersCommitCommitsWithTheWrite() {
    try (Shop app = start(Writes.class, Deferring.class)) {
      app.in(REQUIRED, () -> app.context().getBean(Writes.class).generated(1, () -> app.insert(1)));

      assertThat(rowsOf(app)).containsExactly("{1} with the sale");
    }
  }

  @Test
  void aPlainGettersKeyCommitsWithTheWrite() {
    writes.byGetter(new Sale(1), () -> shop.insert(1));

    assertThat(rowsOf(shop)).containsExactly("{1} with the sale");
  }

  @Test
  void aConditionThatProvesFalseEvictsNothing() {
    writes.ifLarge(new Sale(1), () -> shop.insert(1));

    assertThat(rowsOf(shop)).containsExactly("hold with the sale", "release");
  }

  @Test
  void aConditionThatProvesFalseBeforeTheCallersCommitNeedsNoHold() {
    shop.in(REQUIRED, () -> writes.ifLarge(new Sale(1), () -> shop.insert(1)));

    assertThat(rowsOf(shop)).isEmpty();
  }

  @Test
  void aWriteThatIsRefusedAtItsCommitSendsNothing() {
    Work twice = () -> List.of(1, 1).forEach(shop::insert);

    assertThatThrownBy(() -> writes.generated(1, twice))
        .isInstanceOf(DataIntegrityViolationException.class);

    assertThat(rowsOf(shop)).isEmpty();
  }

  @Test
  void aWriteThatRollsBackLeavesItsOwnInstancesEntries() {
    shop.awaitRenewals();
    UUID before = shop.find(1L);

    assertThatThrownBy(() -> writes.generated(2, UnknownKeysTest::decline)).hasMessage("declined");

    assertThat(shop.find(1L)).isEqualTo(before);
    assertThat(rowsOf(shop)).isEmpty();
  }

  @Test
  void aWriteThatCommitsThoughItsMethodThrowsEvictsEveryKey() {
    Work sale =
        () -> {
          shop.insert(1);
          throw new ArithmeticException();
        };

    assertThatThrownBy(() -> writes.generated(1, sale)).isInstanceOf(ArithmeticException.class);

    assertThat(rowsOf(shop)).containsExactly("hold with the sale", "{}*", "release");
  }

  @Test
  void aWriteWhoseHookThrowsAfterTheCommitEvictsEveryKey() {
    Work sale =
        () -> {
          shop.insert(1);
          Hook.AFTER_COMMIT.add(UnknownKeysTest::decline);
        };

    assertThatThrownBy(() -> writes.generated(1, sale)).hasMessage("declined");

    assertThat(rowsOf(shop)).containsExactly("hold with the sale", "{}*", "release");
  }

  static class Seeder {
    @Autowired Writes writes;
    @Autowired DataSource source;

    @PostConstruct
    void seed() {
      writes.generated(1, () -> new JdbcTemplate(source).update("INSERT INTO sales VALUES (1)"));
    }
  }

  @Test
  void aWriteAsTheAppStartsEvictsEveryKey() {
    try (Shop starting = start(Writes.class, Seeder.class)) {
      assertThat(rowsOf(starting)).containsExactly("{}* with the sale");
    }
  }
}
