package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static io.tailblame.spring.cache.Shop.lasts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.springframework.transaction.annotation.Propagation.NOT_SUPPORTED;

import com.zaxxer.hikari.HikariDataSource;
import io.tailblame.Tailblame;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.SelfSigned;
import io.tailblame.spring.cache.Shop.Sales;
import jakarta.annotation.PostConstruct;
import jakarta.annotation.PreDestroy;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import javax.cache.annotation.CacheResult;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.Driver;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.jdbc.DataSourceBuilder;
import org.springframework.cache.annotation.CachingConfigurer;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.context.annotation.AdviceMode;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Primary;
import org.springframework.jdbc.core.ConnectionCallback;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.support.ResourceHolderSupport;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** The ways in which apps start, stop and set up their pools and managers, on PostgreSQL. */
@Timeout(120)
class AppSetupsTest {
  private static final String POOL = "spring.datasource.hikari.";
  private static final String WATCH = "tailblame.cacheable.caches.sales.watch.";

  private static ScratchPostgres postgres;
  private static Path certificate;

  @BeforeAll
  static void startDatabase() throws Exception {
    postgres = new ScratchPostgres();
    certificate = postgres.requireTls(new SelfSigned());
  }

  @AfterAll
  static void stopDatabase() {
    postgres.close();
  }

  @BeforeEach
  void makeTables() {
    postgres.sql("DROP SCHEMA IF EXISTS tailblame, \"Shop\" CASCADE; DROP TABLE IF EXISTS sales");
    postgres.sql(Shop.SCHEMA);
    postgres.sql(EvictionHistory.SCHEMA);
  }

  private static Shop start(Object... extras) {
    return Shop.start(postgres.url(), ScratchPostgres.USER, extras);
  }

  private static int count(String from) {
    return Integer.parseInt(postgres.sql("SELECT count(*) FROM " + from));
  }

  private static boolean isEvicted(String row) {
    return count("history WHERE key = '" + row + "'") > 0;
  }

  static class Seeder {
    @Autowired Sales sales;
    @Autowired DataSource source;

    private void insert(long id) {
      new JdbcTemplate(source).update("INSERT INTO sales VALUES (?)", id);
    }

    @PostConstruct
    void seed() {
      sales.write(0, () -> insert(0));
    }

    @PreDestroy
    void flush() {
      LongStream.rangeClosed(1, 50).forEach(id -> sales.writeLoosely(id, () -> insert(id)));
    }
  }

  @Test
  void aWriteAsTheAppStartsCommitsWithItsEviction() {
    start(Seeder.class).close();

    assertThat(count("history e JOIN sales s ON e.xid::xid = s.xmin WHERE key = 'sales::{0}'"))
        .isOne();
  }

  @Test
  void writesAsTheAppStopsAreSavedAndEvicted() {
    start(Seeder.class).close();

    assertThat(count("sales WHERE id > 0")).isEqualTo(50);
    assertThat(isEvicted("loose::{50}")).isTrue();
  }

  private static void assertWritesEndAndEvict(Shop shop) {
    shop.sales().writeLoosely(1, () -> shop.insert(1));
    shop.transactions()
        .executeWithoutResult(
            status -> {
              shop.sell(2);
              status.setRollbackOnly();
            });

    eventually().until(() -> isEvicted("loose::{1}") && isEvicted("sales::{2}"));
  }

  /** The pool must have one connection. */
  private static void endSessionsOutsideThePool(Shop shop, String user) {
    postgres.sql(
        "SELECT count(pg_terminate_backend(pid, 30000)) FROM pg_stat_activity WHERE usename = '%s' AND pid <> %d"
            .formatted(user, shop.jdbc().queryForObject("SELECT pg_backend_pid()", Integer.class)));
  }

  @Test
  void evictionsNeedNoNewConnection() {
    postgres.sql("CREATE ROLE limited SUPERUSER LOGIN PASSWORD 'word'");
    try (Shop shop =
        Shop.start(
            postgres.url(),
            "limited",
            "spring.datasource.password=word",
            POOL + "maximum-pool-size=1")) {
      postgres.sql("ALTER ROLE limited NOLOGIN");
      endSessionsOutsideThePool(shop, "limited");

      assertWritesEndAndEvict(shop);
    }
  }

  @Test
  void evictionsUseThePoolsNewPassword() {
    postgres.sql("CREATE ROLE rotated SUPERUSER LOGIN PASSWORD 'old'");
    try (Shop shop =
        Shop.start(
            postgres.url(),
            "rotated",
            "spring.datasource.password=old",
            POOL + "maximum-pool-size=1")) {
      postgres.sql("ALTER ROLE rotated PASSWORD 'new'");
      HikariDataSource pool = (HikariDataSource) shop.source();
      pool.getHikariConfigMXBean().setPassword("new");
      pool.getHikariPoolMXBean().softEvictConnections();
      endSessionsOutsideThePool(shop, "rotated");

      assertWritesEndAndEvict(shop);
    }
  }

  @Test
  void theFeedDemandsTheTlsThatThePoolsPropertiesDo() {
    String feeds = "pg_stat_activity WHERE application_name = 'tailblame'";
    try (Shop shop =
        start(
            POOL + "data-source-properties.sslmode=verify-ca",
            POOL + "data-source-properties.sslrootcert=" + certificate)) {
      shop.sell(1);
      eventually().until(() -> count(feeds) > 0);
      postgres.sql("ALTER SYSTEM SET ssl = off");
      postgres.restart();

      eventually().during(Duration.ofSeconds(2)).until(() -> count(feeds) == 0);
    } finally {
      postgres.sql("ALTER SYSTEM SET ssl = on");
      postgres.restart();
    }
  }

  static class Countries extends AbstractRoutingDataSource {
    volatile String country = "uk";

    Countries() {
      setTargetDataSources(Map.of("de", pool(postgres.url().replaceFirst("postgres$", "de"))));
      setDefaultTargetDataSource(pool(postgres.url()));
    }

    private static DataSource pool(String url) {
      return DataSourceBuilder.create().url(url).username(ScratchPostgres.USER).build();
    }

    @Override
    protected Object determineCurrentLookupKey() {
      return country;
    }

    @PreDestroy
    void closePools() {
      ((HikariDataSource) getResolvedDefaultDataSource()).close();
      ((HikariDataSource) getResolvedDataSources().get("de")).close();
    }
  }

  @Test
  void aWriteThatIsRoutedToAnotherDatabaseCommitsAndNothingLasts() {
    postgres.sql("CREATE DATABASE de");
    try (Shop shop = start(Countries.class, WATCH + "sales=id")) {
      ((Countries) shop.source()).country = "de";
      shop.jdbc().execute(Shop.SCHEMA);

      shop.sell(1);

      assertThat(shop.jdbc().queryForList("SELECT id FROM sales", Long.class)).containsExactly(1L);
      letTheBoundPass();
      letTheBoundPass();
      assertThat(lasts(() -> shop.find(2L))).isFalse();
    }
  }

  static class ProxiedPool {
    @Bean
    DataSource pool() {
      return Countries.pool(postgres.url());
    }

    @Bean
    @Primary
    DataSource proxy(@Qualifier("pool") DataSource pool) {
      return new TransactionAwareDataSourceProxy(new LazyConnectionDataSourceProxy(pool));
    }
  }

  static class TransactionsOnThePool extends ProxiedPool {
    @Bean
    @Primary
    @Override
    DataSource proxy(@Qualifier("pool") DataSource pool) {
      return new DelegatingDataSource(new TransactionAwareDataSourceProxy(pool));
    }

    @Bean
    JdbcTransactionManager transactions(@Qualifier("pool") DataSource pool) {
      return new JdbcTransactionManager(pool);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {ProxiedPool.class, TransactionsOnThePool.class})
  void aPoolAndItsProxyAreOneDatabase(Class<?> setup) {
    try (Shop shop = start(setup)) {
      shop.sell(2);

      assertThat(count("history e JOIN sales s ON e.xid::xid = s.xmin")).isOne();
      shop.awaitRenewals();
    }
  }

  @Test
  void aWatchedTableIsTheOneInThePoolsSchema() {
    postgres.sql("CREATE SCHEMA \"Shop\"; CREATE TABLE \"Shop\".sales (LIKE sales)");

    start(POOL + "schema=Shop", WATCH + "sales=id").close();

    assertThat(count("pg_trigger WHERE tgrelid = '\"Shop\".sales'::regclass")).isPositive();
    assertThat(count("pg_trigger WHERE tgrelid = 'public.sales'::regclass")).isZero();
  }

  @Test
  void aWatchingCacheHearsAnInstanceThatHasNoWatch() {
    try (Shop old = start();
        Shop watching = start(WATCH + "sales=id")) {
      watching.awaitRenewals();
      UUID before = watching.find(1L);

      old.sales().write(1, () -> {});

      letTheBoundPass();
      assertThat(watching.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a watch is the user's word for which tables a method reads",
      withExceptions = AssertionError.class)
  void aValueFromATableThatItsWatchOmitsIsNotRenewed() {
    postgres.sql("CREATE TABLE discounts AS SELECT 10 AS percent");
    try (Shop shop = start(WATCH + "sales=id")) {
      shop.awaitRenewals();
      Supplier<Integer> discount =
          () ->
              shop.sales()
                  .find(2L, () -> shop.jdbc().queryForObject("TABLE discounts", Integer.class));
      var unused = discount.get();

      postgres.sql("UPDATE discounts SET percent = 20");

      letTheBoundPass();
      assertThat(discount.get()).isEqualTo(20);
    }
  }

  @Test
  void aWriteInASchemaThatIsNewerThanTheAppIsSeen() {
    try (Shop shop = start(WATCH + "sales=id")) {
      shop.awaitRenewals();
      postgres.sql("CREATE SCHEMA \"Shop\" CREATE TABLE sales (id bigint)");
      ConnectionCallback<String> ofTenant =
          connection -> {
            connection.setSchema("Shop");
            return Jdbc.ask(connection, "SELECT count(*) FROM sales");
          };
      Supplier<String> sold = () -> shop.sales().find(2L, () -> shop.jdbc().execute(ofTenant));
      var unused = sold.get();

      postgres.sql("INSERT INTO \"Shop\".sales VALUES (2)");

      letTheBoundPass();
      assertThat(sold.get()).isEqualTo("1");
      postgres.sql("INSERT INTO \"Shop\".sales VALUES (2)");
      letTheBoundPass();
      assertThat(sold.get()).isEqualTo("2");

      postgres.sql("DROP SCHEMA \"Shop\" CASCADE");
      shop.awaitRenewals();
    }
  }

  @Test
  @SuppressWarnings("try")
  void whatASessionReadUncommittedEarlierIsNotRenewed() {
    try (Shop shop = start()) {
      shop.awaitRenewals();
      TransactionTemplate report = shop.transactions();
      report.setReadOnly(true);
      report.setIsolationLevel(Connection.TRANSACTION_READ_UNCOMMITTED);
      // This stands for a JPA session that is open for the request, and remembers what it read.
      TransactionSynchronizationManager.bindResource(this, new ResourceHolderSupport() {});
      try (var page = shop.context().getBean(Tailblame.class).openPage();
          var binding = page.bind()) {
        String remembered = report.execute(status -> "rolled back");
        var unused = shop.sales().find(2L, () -> remembered);
      } finally {
        TransactionSynchronizationManager.unbindResource(this);
      }

      letTheBoundPass();

      assertThat(shop.sales().find(2L, () -> "committed")).isEqualTo("committed");
      eventually().until(() -> lasts(() -> shop.find(3L)));
    }
  }

  @Test
  void aNamesakeCountsOnceTheLoginMayTakeARoleThatReadsIt() {
    postgres.sql(
        """
        CREATE ROLE switcher NOINHERIT SUPERUSER LOGIN PASSWORD 'word';
        CREATE ROLE tenant;
        CREATE SCHEMA "Shop" CREATE TABLE sales (id bigint) GRANT SELECT ON sales TO tenant
        """);
    try (Shop shop =
        Shop.start(
            postgres.url(), "switcher", "spring.datasource.password=word", WATCH + "sales=id")) {
      Namesakes namesakes = shop.context().getBean(AppChangeTables.class).watches.namesakes;
      postgres.sql("ALTER ROLE switcher NOSUPERUSER");
      eventually().until(() -> namesakes.ambiguousNameOf("sales") == null);

      postgres.sql("GRANT tenant TO switcher");

      eventually().until(() -> namesakes.ambiguousNameOf("sales") != null);
    }
  }

  static class Expiring extends CaffeineCacheManager {
    Expiring() {
      setCacheSpecification("expireAfterWrite=4s");
    }
  }

  @Test
  void noEntryOutlivesTheExpiryOfTheAppsOwnManager() {
    try (Shop shop = start(Expiring.class)) {
      shop.awaitRenewals();
      UUID before = shop.find(2L);

      letTheBoundPass();
      letTheBoundPass();

      assertThat(shop.find(2L)).isNotEqualTo(before);
    }
  }

  @Test
  void nothingLastsIfTheSpecTurnsCachingOffOrSoonEndsIdleEntries() {
    try (Shop off = start("spring.cache.caffeine.spec=maximumSize=0");
        Shop brief = start("spring.cache.caffeine.spec=expireAfterAccess=1s");
        Shop plain = start()) {
      plain.awaitRenewals();

      assertThat(List.of(lasts(() -> off.find(1L)), lasts(() -> brief.find(1L))))
          .containsOnly(false);
    }
  }

  static class Standard {
    @CacheResult(cacheName = "sales")
    public UUID find(long id) {
      return UUID.randomUUID();
    }
  }

  @Test
  void aWatchRenewsJCachesLoadsButNoIdThatItsColumnCannotSpell() {
    try (Shop shop = start(Standard.class, WATCH + "sales=id")) {
      shop.awaitRenewals();
      Standard standard = shop.context().getBean(Standard.class);
      UUID ofOrdinal = shop.find(DayOfWeek.MONDAY);
      UUID ofJCache = standard.find(2);

      letTheBoundPass();

      assertThat(
              List.of(
                  shop.find(DayOfWeek.MONDAY).equals(ofOrdinal), standard.find(2).equals(ofJCache)))
          .containsExactly(false, true);
    }
  }

  @Test
  void anIdIsRenewedOnlyIfItsColumnPrintsItAlike() throws SQLException {
    record Stored(Object id, String as) {}
    UUID uuid = new UUID(0xabc, 1);
    try (Connection connection = postgres.connect()) {
      for (Stored each :
          List.of(
              new Stored(17L, "17::bigint"),
              new Stored("17", "17"),
              new Stored("017", "17"),
              new Stored("sku", "'sku'::text"),
              new Stored("sku", "'sku'::char(5)"),
              new Stored("sku  ", "'sku'::char(5)"),
              new Stored(uuid, "'" + uuid + "'::uuid"),
              new Stored(uuid, "uuid_send('" + uuid + "')"),
              new Stored(uuid.toString().replace("abc", "ABC"), "'" + uuid + "'::uuid"),
              new Stored(DayOfWeek.MONDAY, "0::smallint"),
              new Stored(DayOfWeek.MONDAY, "'MONDAY'::varchar"),
              new Stored(true, "true"),
              new Stored(true, "'Y'::char(1)"),
              new Stored(new BigDecimal("1.5"), "1.5::numeric(4, 2)"),
              new Stored(new BigDecimal("1.50"), "1.5::numeric(4, 2)"),
              new Stored(1.0, "1::float8"),
              new Stored(LocalDate.EPOCH, "'1970-01-01'::date"),
              new Stored(LocalDate.EPOCH.atStartOfDay(), "'1970-01-01'::timestamp"))) {
        Jdbc.execute(
            connection, "DROP TABLE sales; CREATE TABLE sales AS SELECT " + each.as() + " AS id");
        String printed = Jdbc.ask(connection, "SELECT id::text FROM sales");

        assertThat(WatchedIds.of(connection, Map.of("sales", "id")).test(each.id()))
            .as(each.toString())
            .isEqualTo(printed.equals(each.id().toString()));
      }
    }
  }

  static class Configurer implements CachingConfigurer {
    @Bean
    @Override
    public CaffeineCacheManager cacheManager() {
      return new CaffeineCacheManager();
    }
  }

  @Test
  void aCachingConfigurersManagerIsServed() {
    try (Shop shop = start(Configurer.class, Standard.class)) {
      shop.awaitRenewals();
      Supplier<List<UUID>> lookups =
          () -> List.of(shop.find(1L), shop.context().getBean(Standard.class).find(2));
      List<UUID> before = lookups.get();

      postgres.sql("INSERT INTO tailblame.evictions VALUES ('sales::{}*')");

      letTheBoundPass();
      assertThat(lookups.get()).doesNotContainAnyElementsOf(before);
    }
  }

  @Test
  void nothingLastsWhileAWatchedTableMayBeAnother() {
    postgres.sql("CREATE TABLE twin (id int); CREATE SCHEMA jpas CREATE TABLE twin (id int)");
    try (Shop unsure = start(WATCH + "twin=id");
        Shop plain = start()) {
      plain.awaitRenewals();

      assertThat(Shop.lasts(() -> unsure.find(1L))).isFalse();
    }
  }

  @Test
  void anEvictionThroughAManagerThatIsLookedUpByItsClassEndsTheValue() {
    try (Shop shop = start(Configurer.class)) {
      shop.awaitRenewals();
      UUID before = shop.find(1L);

      shop.context().getBean(CaffeineCacheManager.class).getCache("sales").evict(1L);

      letTheBoundPass();
      assertThat(shop.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  void aWriterThatHasLostItsRightToEvictLeavesNoStaleValue() {
    postgres.sql(
        "CREATE ROLE demoted SUPERUSER LOGIN PASSWORD 'word'; GRANT ALL ON sales TO demoted");
    try (Shop reader = start();
        Shop writer = Shop.start(postgres.url(), "demoted", "spring.datasource.password=word")) {
      postgres.sql("ALTER ROLE demoted NOSUPERUSER");
      reader.awaitRenewals();
      UUID before = reader.find(1L);

      writer.sell(1);

      letTheBoundPass();
      assertThat(reader.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  void aWriterThatCrashesAsItsFirstEvictionIsRefusedLeavesNoStaleValue() {
    // A late feed could end one value by chance.
    for (int turn = 1; turn <= 3; turn++) {
      String role = "doomed" + turn;
      postgres.sql(
          "CREATE ROLE %1$s SUPERUSER LOGIN PASSWORD 'word'; GRANT ALL ON sales TO %1$s"
              .formatted(role));
      try (Shop reader = start();
          Shop writer =
              Shop.start(
                  postgres.url(),
                  role,
                  "spring.datasource.password=word",
                  POOL + "maximum-pool-size=1")) {
        reader.awaitRenewals();
        UUID before = reader.find(1L);
        // Only the write's own connection is left, so the writer is as silent after it as if dead.
        postgres.sql("ALTER ROLE " + role + " NOSUPERUSER NOLOGIN");
        endSessionsOutsideThePool(writer, role);

        writer
            .sales()
            .write(1, () -> writer.jdbc().update("INSERT INTO sales SELECT count(*) FROM sales"));
        letTheBoundPass();

        assertThat(reader.find(1L)).isNotEqualTo(before);
      }
    }
  }

  @Test
  void whatIsLoadedJustBeforeTheUnsentFlagFallsIsDroppedToo() throws SQLException {
    try (Shop reader = start()) {
      reader.awaitRenewals();
      UUID first = reader.find(1L);
      UUID last;
      try (Connection writer = postgres.connect()) {
        Jdbc.rows(
            writer, "SELECT pg_advisory_lock(?, ?)", AppPostgres.LOCKS, "evictions".hashCode());
        last = eventually().until(() -> reader.find(1L), it -> !it.equals(first));
      }
      UUID untouched = reader.find(2L);
      letTheBoundPass();

      assertThat(reader.find(1L)).isNotEqualTo(last);
      reader.awaitRenewals();
      assertThat(reader.find(2L)).isNotEqualTo(untouched);
    }
  }

  @Test
  @SuppressWarnings("try")
  void aReaderThatCouldNotLookForTheUnsentFlagKeepsNoValue() throws SQLException {
    try (Shop reader = start(POOL + "maximum-pool-size=1")) {
      reader.awaitRenewals();
      UUID before = reader.find(1L);

      try (Connection apps = reader.source().getConnection();
          Connection spare = reader.context().getBean(AppChangeTables.class).connections.spare()) {
        letTheBoundPass();
      }

      eventually().until(() -> lasts(() -> reader.find(2L)));
      assertThat(reader.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  void aWriteOutsideItsTransactionIsSeenThoughItCommitsSecondsAfterItsWriterIsCutOff() {
    postgres.sql("CREATE ROLE severed SUPERUSER LOGIN PASSWORD 'word'");
    try (Shop reader = start();
        Shop writer = Shop.start(postgres.url(), "severed", "spring.datasource.password=word")) {
      reader.awaitRenewals();
      Supplier<String> sold = () -> reader.sales().find(2L, () -> "" + count("sales"));
      List<String> early = new ArrayList<>();
      Shop.Work crashDuringASlowStatement =
          () -> {
            postgres.sql("ALTER ROLE severed NOLOGIN");
            postgres.sql(
                "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'severed'");
            letTheBoundPass();
            letTheBoundPass();
            // Nothing is stored from the writer's own thread.
            early.add(CompletableFuture.supplyAsync(sold).join());
            postgres.sql("INSERT INTO sales VALUES (2)");
            letTheBoundPass();
          };

      assertThatThrownBy(
              () ->
                  writer
                      .sales()
                      .write(2, () -> writer.in(NOT_SUPPORTED, crashDuringASlowStatement)))
          .isInstanceOf(RuntimeException.class);

      assertThat(early).containsExactly("0");
      assertThat(sold.get()).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2s", "1h"})
  void noEntryOutlivesItsTimeToLive(String bound) {
    try (Shop shop =
            start(
                "tailblame.cacheable.time-to-live=4s",
                "tailblame.cacheable.caches.sales.max-staleness=" + bound);
        Shop plain = start()) {
      plain.awaitRenewals();
      UUID before = shop.find(1L);

      letTheBoundPass();
      letTheBoundPass();

      assertThat(shop.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  void theAppsOwnPutAfterItsMissHitsAndEvictsOnOtherInstances() {
    try (Shop shop = start();
        Shop other = start()) {
      other.awaitRenewals();
      UUID before = other.find(1L);

      eventually()
          .until(
              () -> {
                boolean hit = shop.cache().get(1L) != null;
                if (!hit) {
                  shop.cache().put(1L, "loaded");
                }
                return hit;
              });
      letTheBoundPass();

      assertThat(other.find(1L)).isNotEqualTo(before);
    }
  }

  @Test
  void theAppsOwnPutEvictsAValueThatWasLoadedSinceItsMiss() {
    try (Shop shop = start()) {
      assertThat(shop.cache().get(1L)).isNull();
      UUID old = shop.find(1L);

      shop.cache().put(1L, UUID.randomUUID());

      assertThat(shop.find(1L)).isNotEqualTo(old);
    }
  }

  @Test
  void aWriteInASchemaThatTheAppChoosesForATenantIsSeen() {
    postgres.sql(
        "CREATE SCHEMA north CREATE TABLE stock (id int); CREATE SCHEMA south CREATE TABLE stock (id int)");
    try (Shop shop =
            start(POOL + "connection-init-sql=SET search_path = north", WATCH + "stock=id");
        Shop plain = start()) {
      plain.awaitRenewals();
      ConnectionCallback<String> ofSouth =
          connection -> {
            connection.setSchema("south");
            return Jdbc.ask(connection, "SELECT count(*) FROM stock");
          };
      Supplier<String> stock = () -> shop.sales().find(1L, () -> shop.jdbc().execute(ofSouth));
      assertThat(stock.get()).isEqualTo("0");

      postgres.sql("INSERT INTO south.stock VALUES (1)");
      letTheBoundPass();

      assertThat(stock.get()).isEqualTo("1");
    }
  }

  @Test
  void deploymentsInTwoSchemasThatShareAChangeTableEachSeeTheirWrites() {
    postgres.sql(
        "CREATE SCHEMA east CREATE TABLE sales (id int); CREATE SCHEMA west CREATE TABLE sales (id int)");
    Function<String, Shop> deploy =
        schema ->
            start(
                POOL + "connection-init-sql=SET search_path = " + schema,
                WATCH + "[" + schema + ".sales]=id");
    try (Shop east = deploy.apply("east");
        Shop west = deploy.apply("west")) {
      west.awaitRenewals();
      List<UUID> before = List.of(east.find(1L), west.find(1L));

      east.insert(1);
      west.insert(1);
      letTheBoundPass();

      assertThat(before).doesNotContain(east.find(1L), west.find(1L));
    } finally {
      postgres.sql("DROP SCHEMA east, west CASCADE");
    }
  }

  /** Stands for OpenTelemetry's driver. */
  public static class TracingDriver extends Driver {
    @Override
    public boolean acceptsURL(String url) {
      return url.startsWith("jdbc:otel:");
    }

    @Override
    public Connection connect(String url, Properties options) throws SQLException {
      return super.connect(url.replace("otel:", ""), options);
    }
  }

  @Test
  void aPoolMayUseATracingDriver() {
    try (Shop shop =
        Shop.start(
            postgres.url().replace("jdbc:", "jdbc:otel:"),
            ScratchPostgres.USER,
            "spring.datasource.driver-class-name=" + TracingDriver.class.getName())) {
      shop.sell(2);

      assertThat(count("history e JOIN sales s ON e.xid::xid = s.xmin")).isOne();
      shop.awaitRenewals();
    }
  }

  @EnableTransactionManagement(mode = AdviceMode.ASPECTJ)
  static class WovenTransactions {}

  @Test
  void nothingLastsIfAspectJBeginsTheTransactions() {
    try (Shop woven = start(WovenTransactions.class);
        Shop plain = start()) {
      plain.awaitRenewals();

      assertThat(lasts(() -> woven.find(1L))).isFalse();
    }
  }
}
