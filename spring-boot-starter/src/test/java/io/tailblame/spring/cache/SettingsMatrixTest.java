package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import jakarta.persistence.EntityManagerFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.PostCommitUpdateEventListener;
import org.hibernate.event.spi.PostUpdateEvent;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;

/**
 * One ordinary JPA app gives the same answers, and leaves the same rows, on plain Caffeine and on
 * tailblame, under each common setting of its pool, its driver and its transactions.
 */
@Timeout(value = 120, threadMode = ThreadMode.SEPARATE_THREAD)
class SettingsMatrixTest {
  private static final String POOL = "spring.datasource.hikari.";
  private static final String NO_AUTO_COMMIT = POOL + "auto-commit=false";
  private static final String TABLE =
      "CREATE TABLE products (id bigint PRIMARY KEY, name varchar(40))";

  private static ScratchPostgres postgres;
  private static ScratchMysql mariaDb;
  private static ScratchMysql mysql;

  /** Each setting has a thousand ids, so that its evictions are known from any other's. */
  private static long firstId;

  /** An instance of another app on each database, which only listens for evictions. */
  private static final Map<String, Shop> LISTENERS = new HashMap<>();

  static class Listener {
    @Cacheable(cacheNames = "products", key = "#p0")
    public UUID find(long id) {
      return UUID.randomUUID();
    }
  }

  @BeforeAll
  static void start() {
    postgres = new ScratchPostgres();
    postgres.sql(TABLE);
    listen("postgres", postgres.url(), ScratchPostgres.USER);
    mariaDb = new ScratchMysql(ScratchMysql.Flavour.MARIADB, "--binlog-format=ROW");
    mariaDb.sql(TABLE);
    listen("mariadb", mariaDb.url(), ScratchMysql.USER);
    if (ScratchMysql.Flavour.MYSQL.isInstalled()) {
      mysql = new ScratchMysql(ScratchMysql.Flavour.MYSQL);
      mysql.sql(TABLE);
      listen("mysql", mysql.url().replace("mariadb", "mysql"), ScratchMysql.USER);
    }
  }

  private static void listen(String database, String url, String user) {
    LISTENERS.put(
        database,
        Shop.start(
            url, user, Listener.class, "tailblame.cacheable.caches.products.max-staleness=1h"));
  }

  @AfterAll
  static void stop() {
    LISTENERS.values().forEach(Shop::close);
    postgres.close();
    Stream.of(mariaDb, mysql).filter(Objects::nonNull).forEach(ScratchMysql::close);
  }

  static Stream<Arguments> settings() {
    return Stream.of(
        arguments("postgres", "", List.of(POOL + "maximum-pool-size=1")),
        arguments("postgres", "autosave=always&cleanupSavepoints=true", List.of()),
        arguments(
            "postgres",
            "autosave=conservative&prepareThreshold=1&defaultRowFetchSize=1",
            List.of(NO_AUTO_COMMIT)),
        arguments(
            "postgres",
            "preferQueryMode=simple&readOnlyMode=always",
            List.of(POOL + "transaction-isolation=TRANSACTION_SERIALIZABLE")),
        arguments(
            "postgres",
            "stringtype=unspecified&reWriteBatchedInserts=true&prepareThreshold=0",
            List.of(
                NO_AUTO_COMMIT,
                "spring.jpa.properties.hibernate.connection.provider_disables_autocommit=true",
                "spring.transaction.default-timeout=60")),
        arguments(
            "mariadb",
            "createDatabaseIfNotExist=true&allowMultiQueries=true",
            List.of(NO_AUTO_COMMIT)),
        arguments(
            "mariadb",
            "useServerPrepStmts=true&defaultFetchSize=1&sessionVariables=sql_mode=ANSI,sql_safe_updates=1",
            List.of(POOL + "transaction-isolation=TRANSACTION_READ_COMMITTED")),
        arguments("mysql", "useCursorFetch=true&defaultFetchSize=100", List.of()),
        arguments(
            "mysql",
            "useServerPrepStmts=true&cachePrepStmts=true&rewriteBatchedStatements=true&useLocalSessionState=true&elideSetAutoCommits=true&useLocalTransactionState=true&serverTimezone=UTC&characterEncoding=latin1",
            List.of(NO_AUTO_COMMIT)));
  }

  @ParameterizedTest
  @MethodSource("settings")
  void anAppEndsTheSameAndItsEvictionsAreHeard(
      String database, String options, List<String> properties) {
    Shop listening = LISTENERS.get(database);
    assumeTrue(listening != null);
    firstId += 1000;
    List<Object> onCaffeine = run(listening, options, properties, false);
    Listener listener = listening.context().getBean(Listener.class);
    Supplier<List<UUID>> held =
        () -> LongStream.of(1, 2, 3, 5).mapToObj(i -> listener.find(firstId + i)).toList();
    List<UUID> before = held.get();

    assertThat(run(listening, options, properties, true)).isEqualTo(onCaffeine);

    eventually().untilAsserted(() -> assertThat(held.get()).doesNotContainAnyElementsOf(before));
  }

  /** Some of the driver's releases end any savepoint that is made inside their own. */
  @Test
  void theDriversOwnSavepointsAreOffOnlyWhileTailblameHasTheConnection() throws SQLException {
    try (Connection apps =
        DriverManager.getConnection(
            postgres.url() + "?autosave=always", ScratchPostgres.USER, "")) {
      PGConnection driver = apps.unwrap(PGConnection.class);
      try (Connection ours = KnownSettings.borrow(apps)) {
        assertThat(ours.unwrap(PGConnection.class).getAutosave()).isEqualTo(AutoSave.NEVER);
      }

      assertThat(driver.getAutosave()).isEqualTo(AutoSave.ALWAYS);
      assertThat(apps.isClosed()).isFalse();
    }
  }

  /** Returns each answer or exception, and then the rows. */
  private static List<Object> run(
      Shop beside, String options, List<String> properties, boolean served) {
    JdbcTemplate rows = beside.jdbc();
    rows.update("DELETE FROM products");
    LongStream.rangeClosed(1, 5)
        .forEach(i -> rows.update("INSERT INTO products VALUES (?, 'old')", firstId + i));
    HikariDataSource pool = (HikariDataSource) beside.source();
    String[] arguments =
        Stream.concat(
                properties.stream(),
                Stream.of(
                    "tailblame.cacheable.enabled=" + served,
                    "tailblame.cacheable.caches.watched.enabled=false",
                    "tailblame.cacheable.caches.menu.enabled=true"))
            .map("--"::concat)
            .toArray(String[]::new);
    List<Object> answers = new ArrayList<>();
    try (var app =
        CacheableTest.startInstance(
            pool.getJdbcUrl() + "?" + options, pool.getUsername(), arguments)) {
      for (Callable<Object> step : stepsOf(app)) {
        try {
          answers.add(step.call());
        } catch (Exception e) {
          answers.add(e.getClass());
        }
      }
    }
    answers.add(rows.queryForList("SELECT name FROM products ORDER BY id", String.class));
    assertThat(answers.get(answers.size() - 1))
        .isEqualTo(List.of("new", "put", "checked", "old", "late"));
    return answers;
  }

  private static List<Callable<Object>> stepsOf(ConfigurableApplicationContext app) {
    Catalog.Products products = app.getBean(Catalog.Products.class);
    Cache cache = app.getBean(CacheManager.class).getCache("products");
    evictAfterCommits(app, cache, firstId + 5);
    Catalog.Product saved = new Catalog.Product();
    saved.id = firstId + 2;
    saved.name = "put";
    Callable<Object> readAll =
        () -> LongStream.of(1, 4, 5).mapToObj(i -> products.find(firstId + i).name()).toList();
    return List.of(
        readAll,
        Executors.callable(() -> products.rename(firstId + 1, "new")),
        () -> products.save(saved).name,
        () -> products.renameAndThrow(firstId + 3, "checked"),
        Executors.callable(
            () ->
                products.writing(
                    () -> {
                      products.rename(firstId + 4, "undone");
                      throw new UnsupportedOperationException();
                    })),
        Executors.callable(() -> products.renameSlowly(firstId + 5, "late", () -> {})),
        Executors.callable(() -> products.rename(-1, "absent")),
        readAll);
  }

  /** Hibernate runs such a listener after the database's commit, and before Spring's hooks. */
  private static void evictAfterCommits(ConfigurableApplicationContext app, Cache cache, long id) {
    MethodInterceptor listener =
        call -> {
          if (call.getArguments().length > 0
              && call.getArguments()[0] instanceof PostUpdateEvent update
              && update.getId().equals(id)) {
            cache.evict(id);
          }
          return call.getMethod().getReturnType() == boolean.class ? true : null;
        };
    app.getBean(EntityManagerFactory.class)
        .unwrap(SessionFactoryImplementor.class)
        .getEventListenerRegistry()
        .appendListeners(
            EventType.POST_COMMIT_UPDATE,
            ProxyFactory.getProxy(PostCommitUpdateEventListener.class, listener));
  }
}
