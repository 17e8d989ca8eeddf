package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static org.springframework.transaction.annotation.Propagation.REQUIRED;
import static org.springframework.transaction.annotation.Propagation.REQUIRES_NEW;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getResource;
import static org.springframework.transaction.support.TransactionSynchronizationManager.registerSynchronization;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.spring.cache.Shop.Work;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.DataSourceUtils;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.support.TransactionSynchronization;

/** Each way to write has the same outcome and rows with tailblame as with Caffeine, and evicts. */
@Timeout(value = 120, threadMode = ThreadMode.SEPARATE_THREAD)
@TestInstance(PER_CLASS)
class BesideCaffeineTest {
  private ScratchPostgres postgres;
  private ScratchMysql mariaDb;
  private Pair onPostgres;
  private Pair onMariaDb;
  private long lastId;

  private record Pair(Shop caffeine, Shop tailblame) {
    Pair(String url, String user) {
      this(Shop.start(url, user, Shop.ON_CAFFEINE), Shop.start(url, user));
    }
  }

  interface Steps {
    void take(Shop shop, long id) throws Exception;
  }

  /** A way to write a sale. If it is atomic, an eviction must commit with the sale. */
  record Write(String name, boolean atomic, Steps steps) {
    @Override
    public String toString() {
      return name;
    }
  }

  enum Hook {
    BEFORE_COMMIT,
    BEFORE_COMPLETION,
    AFTER_COMMIT,
    AFTER_COMPLETION;

    void add(Work work) {
      registerSynchronization(
          new TransactionSynchronization() {
            @Override
            public void beforeCommit(boolean readOnly) {
              reach(BEFORE_COMMIT);
            }

            @Override
            public void beforeCompletion() {
              reach(BEFORE_COMPLETION);
            }

            @Override
            public void afterCommit() {
              reach(AFTER_COMMIT);
            }

            @Override
            public void afterCompletion(int status) {
              reach(AFTER_COMPLETION);
            }

            private void reach(Hook reached) {
              if (reached == Hook.this) {
                work.run();
              }
            }
          });
    }
  }

  @BeforeAll
  void start() {
    postgres = new ScratchPostgres();
    postgres.sql(Shop.SCHEMA);
    postgres.sql("ALTER TABLE sales ADD xid xid8 DEFAULT pg_current_xact_id()");
    postgres.sql("CREATE ROLE tenant; GRANT ALL ON sales TO tenant");
    postgres.sql(EvictionHistory.SCHEMA);
    onPostgres = new Pair(postgres.url(), ScratchPostgres.USER);
    mariaDb = new ScratchMysql(ScratchMysql.Flavour.MARIADB, "--binlog-format=ROW");
    mariaDb.sql(Shop.SCHEMA + "; CREATE DATABASE tenant");
    onMariaDb = new Pair(mariaDb.url(), ScratchMysql.USER);
  }

  @AfterAll
  void stop() {
    for (Pair pair : List.of(onPostgres, onMariaDb)) {
      pair.caffeine().close();
      pair.tailblame().close();
    }
    postgres.close();
    mariaDb.close();
  }

  private static void decline() {
    throw new UnsupportedOperationException("declined");
  }

  private static Work all(Work... steps) {
    return () -> Stream.of(steps).forEach(Work::run);
  }

  private static Write inMethod(String name, boolean atomic, Steps body) {
    return new Write(name, atomic, (shop, id) -> shop.sales().write(id, () -> body.take(shop, id)));
  }

  static List<Write> writes() {
    List<Write> writes = new ArrayList<>();
    for (Propagation scope : Propagation.values()) {
      writes.add(
          new Write("called in " + scope, true, (shop, id) -> shop.in(scope, () -> shop.sell(id))));
      writes.add(
          new Write(
              "called in " + scope + ", which then fails",
              true,
              (shop, id) -> shop.in(scope, all(() -> shop.sell(id), () -> decline()))));
      writes.add(
          inMethod(
              "writes in " + scope,
              scope != Propagation.NOT_SUPPORTED,
              (shop, id) -> shop.in(scope, () -> shop.insert(id))));
    }
    for (Hook hook : Hook.values()) {
      writes.add(
          new Write(
              "called " + hook,
              true,
              (shop, id) -> shop.in(REQUIRED, () -> hook.add(() -> shop.sell(id)))));
      writes.add(
          inMethod(
              "writes and evicts by hand " + hook,
              true,
              (shop, id) ->
                  hook.add(
                      () ->
                          shop.in(
                              REQUIRES_NEW,
                              all(() -> shop.insert(id), () -> shop.cache().evict(id))))));
    }
    writes.add(
        inMethod(
            "fails after an inner commit",
            true,
            (shop, id) -> {
              shop.in(REQUIRES_NEW, () -> shop.insert(id));
              decline();
            }));
    writes.add(
        inMethod(
            "catches a duplicate",
            true,
            (shop, id) -> {
              shop.insert(id);
              assertThat(catchThrowable(() -> shop.insert(id))).isNotNull();
            }));
    writes.add(
        new Write(
            "runs out of time after its last statement",
            true,
            (shop, id) ->
                shop.sales()
                    .write(
                        id,
                        () -> {
                          shop.insert(id);
                          ((ConnectionHolder) getResource(shop.source())).setTimeoutInMillis(-1);
                        })));
    writes.add(LATE_KEY);
    writes.add(
        inMethod(
            "fails after a write outside its transaction",
            false,
            (shop, id) -> {
              shop.in(Propagation.NOT_SUPPORTED, () -> shop.insert(id));
              decline();
            }));
    writes.add(
        new Write(
            "called in a scope that has given its connection back",
            false,
            (shop, id) ->
                shop.in(
                    Propagation.SUPPORTS,
                    all(
                        () -> shop.jdbc().execute("SELECT 1"),
                        () -> shop.in(REQUIRES_NEW, () -> {}),
                        () -> LOOSE.steps().take(shop, id)))));
    writes.add(LOOSE);
    return writes;
  }

  private static final Write PLAIN = new Write("plain", true, Shop::sell);
  private static final Write LOOSE =
      new Write(
          "has no transaction",
          false,
          (shop, id) -> shop.sales().writeLoosely(id, () -> shop.insert(id)));

  private static final Write LATE_KEY =
      new Write(
          "gets its key at the commit",
          false,
          (shop, id) ->
              shop.sales()
                  .create(
                      () -> {
                        Long[] key = {null};
                        shop.insert(id);
                        Hook.BEFORE_COMPLETION.add(() -> key[0] = id);
                        return key;
                      }));

  private record Outcome(Class<?> thrown, int rows) {}

  private Outcome outcomeOf(Write write, Shop shop) {
    long id = ++lastId;
    Throwable thrown = catchThrowable(() -> write.steps().take(shop, id));
    return new Outcome(
        thrown == null ? null : thrown.getClass(),
        shop.jdbc().queryForObject("SELECT count(*) FROM sales WHERE id = " + id, Integer.class));
  }

  private Outcome compare(Write write, Pair pair) {
    Outcome expected = outcomeOf(write, pair.caffeine());
    assertThat(outcomeOf(write, pair.tailblame())).as(write.name()).isEqualTo(expected);
    return expected;
  }

  private boolean lastSaleIsEvicted(boolean atomically) {
    return postgres
        .sql(
            "SELECT count(*) > 0 FROM history h, sales s WHERE id = %1$d AND key ~ '::\\{(%1$d}|}\\*)' AND h.xid %2$s s.xid"
                .formatted(lastId, atomically ? "=" : ">="))
        .equals("t");
  }

  @ParameterizedTest
  @MethodSource("writes")
  void aWriteEndsAsWithCaffeineAndIsEvicted(Write write) {
    compare(write, onMariaDb);
    if (compare(write, onPostgres).rows() == 0) {
      return;
    }
    if (write.atomic()) {
      assertThat(lastSaleIsEvicted(true)).isTrue();
    } else {
      eventually().until(() -> lastSaleIsEvicted(false));
    }
  }

  @Test
  void aWriteThatGetsItsKeyAtTheCommitCommitsWithAHold() {
    compare(LATE_KEY, onPostgres);

    assertThat(postgres.sql("SELECT key FROM history JOIN sales USING (xid) WHERE id = " + lastId))
        .startsWith("sales::" + Holds.HOLD);
  }

  @Test
  void aHoldHasCommittedBeforeAScopeThatSuspendsItsMethodsTransactionBegins() {
    Shop shop = onPostgres.tailblame();
    String holds = "history WHERE xid > '%s' AND starts_with(key, 'sales::" + Holds.HOLD + "')";
    // The first statement of the scope writes only if a hold is already there for all to see.
    String write = "INSERT INTO sales SELECT %s WHERE EXISTS (SELECT FROM " + holds + ")";
    String sql = write.formatted(++lastId, postgres.sql("SELECT pg_current_xact_id()"));

    shop.sales()
        .write(lastId, () -> shop.in(Propagation.NOT_SUPPORTED, () -> shop.jdbc().execute(sql)));

    eventually().until(() -> lastSaleIsEvicted(false));
  }

  @Test
  void everyWriteEndsAsWithCaffeineWhileTheChangeTableIsGone() {
    postgres.sql("ALTER TABLE tailblame.evictions RENAME TO gone");
    mariaDb.sql("RENAME TABLE tailblame_evictions TO gone");
    try {
      for (Write write : writes()) {
        compare(write, onMariaDb);
        compare(write, onPostgres);
      }
      assertThat(compare(PLAIN, onPostgres)).isEqualTo(new Outcome(null, 1));
    } finally {
      postgres.sql("ALTER TABLE tailblame.gone RENAME TO evictions");
      mariaDb.sql("RENAME TABLE gone TO tailblame_evictions");
    }

    eventually().until(() -> lastSaleIsEvicted(false));
  }

  @Test
  void writesEndWhileTheChangeTableIsStillLocked() throws SQLException {
    try (Connection onePostgres = postgres.connect();
        Connection oneMariaDb = mariaDb.connect()) {
      Jdbc.execute(onePostgres, "BEGIN; LOCK tailblame.evictions");
      Jdbc.execute(oneMariaDb, "LOCK TABLES tailblame_evictions WRITE");

      for (Write write : List.of(LOOSE, PLAIN)) {
        compare(write, onMariaDb);
        compare(write, onPostgres);
      }
    }

    eventually().until(() -> lastSaleIsEvicted(false));
  }

  @Test
  void aDeadlockAtTheEvictionsRowIsNeverReportedAsACommit() throws Exception {
    Shop shop = onMariaDb.tailblame();
    long id = ++lastId;
    mariaDb.sql("CREATE TABLE ballast (id int)");
    try (Connection rival = mariaDb.connect()) {
      // InnoDB rolls back the smaller transaction.
      Jdbc.execute(rival, "BEGIN; INSERT INTO ballast SELECT seq FROM seq_1_to_1000");
      Jdbc.execute(rival, "SELECT * FROM tailblame_evictions FOR UPDATE");
      var crossing =
          new FutureTask<>(
              () -> Jdbc.rows(rival, "SELECT id FROM sales WHERE id = ? FOR UPDATE", id));
      Work sale = all(() -> shop.insert(id), () -> new Thread(crossing).start());

      assertThat(catchThrowable(() -> shop.sales().write(id, sale)))
          .isInstanceOf(ConcurrencyFailureException.class);
      assertThat(crossing.get()).isEmpty();
    }
  }

  @Test
  void aTransactionThatCanHaveNoSavepointStillCommits() {
    mariaDb.sql("CREATE TABLE notes (id int) ENGINE = Aria");
    Write write =
        inMethod(
            "uses Aria",
            false,
            (shop, id) -> {
              shop.insert(id);
              shop.jdbc().execute("INSERT INTO notes VALUES (1)");
            });

    assertThat(compare(write, onMariaDb)).isEqualTo(new Outcome(null, 1));
  }

  @Test
  void aTenantsRoleCarriesItsEvictionAndStillHoldsAtTheCommit() {
    postgres.sql(
        """
        CREATE TABLE checked (id int);
        GRANT ALL ON checked TO tenant;
        CREATE FUNCTION as_tenant() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN ASSERT current_user = ''tenant'' AND current_setting(''lock_timeout'') = ''0''; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER as_tenant AFTER INSERT ON checked INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION as_tenant()
        """);
    Write write =
        inMethod(
            "sets a role",
            true,
            (shop, id) -> {
              shop.jdbc().execute("SET LOCAL ROLE tenant; INSERT INTO checked VALUES (1)");
              shop.insert(id);
            });

    assertThat(compare(write, onPostgres)).isEqualTo(new Outcome(null, 1));
    assertThat(lastSaleIsEvicted(true)).isTrue();
  }

  @Test
  void aTenantsDatabaseCarriesItsEviction() {
    List<Long> inserts = new ArrayList<>();
    Write write =
        inMethod(
            "sets a catalog",
            true,
            (shop, id) -> {
              Connection connection = DataSourceUtils.getConnection(shop.source());
              shop.insert(id);
              long before = shop.carriedCount();
              connection.setCatalog("tenant");
              Hook.AFTER_COMPLETION.add(
                  () -> {
                    connection.setCatalog("shop");
                    inserts.add(shop.carriedCount() - before);
                  });
            });

    assertThat(compare(write, onMariaDb)).isEqualTo(new Outcome(null, 1));
    assertThat(inserts).containsExactly(0L, 1L);
  }
}
