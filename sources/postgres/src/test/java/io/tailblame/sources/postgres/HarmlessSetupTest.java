package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tailblame.data.Key;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With our tables or without, the user's writes, migrations, backups and copies end the same. */
class HarmlessSetupTest extends EachVersion {
  private static final String HEARTBEAT = HeartbeatRow.script(Set.of("follower"));
  private static final String SHOP =
      """
      CREATE ROLE app LOGIN; CREATE ROLE backup LOGIN; CREATE ROLE follower LOGIN;
      GRANT CREATE ON DATABASE postgres TO app; GRANT ALL ON SCHEMA public TO PUBLIC; SET ROLE app;
      CREATE TABLE products (id int PRIMARY KEY, v text); CREATE TABLE prices (product_id int, cents int);
      GRANT SELECT ON products, prices TO backup;
      """;

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private PostgresChangeTable changes;

  @BeforeEach
  void makeTheShop() {
    db.sql(
        """
        DROP SCHEMA IF EXISTS tailblame, tailblame_partitions, public CASCADE; CREATE SCHEMA public;
        DO $$ DECLARE own name; BEGIN
          FOR own IN SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'tailblame_') LOOP
            EXECUTE format('DROP SCHEMA %I CASCADE', own);
          END LOOP;
        END $$;
        DO $$ BEGIN IF to_regrole('app') IS NOT NULL THEN DROP OWNED BY app; END IF; END $$;
        DROP ROLE IF EXISTS app, backup, follower; DROP PUBLICATION IF EXISTS copied;
        """
            + SHOP
            + "INSERT INTO products SELECT generate_series(1, 3), 'old'");
    changes = watchingProducts().watch("prices", "product_id");
  }

  private PostgresChangeTable watchingProducts() {
    return PostgresChangeTable.at(db.url(), "changes").user("follower").watch("products", "id");
  }

  private PostgresChangeTable watchingNothing() {
    return PostgresChangeTable.at(db.url(), "changes").user("follower");
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = HarmlessSetupTest.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static String oldScript() throws IOException {
    return resource("change-table-0.7.0.sql");
  }

  static Stream<String> ownersWork() throws IOException {
    return resource("owners-work.txt").lines();
  }

  @ParameterizedTest
  @MethodSource("ownersWork")
  void theOwnersStatementsEndTheSameWithAndWithoutOurTables(String work) throws Exception {
    partitionPrices();
    List<String> without = outcomeOf(work);
    makeTheShop();
    partitionPrices();
    db.sql(changes.sql() + HEARTBEAT);

    assertThat(outcomeOf(work)).isEqualTo(without);
  }

  @ParameterizedTest
  @MethodSource("ownersWork")
  void theOwnersStatementsEndTheSameWithAChangeTableInItsOwnSchema(String work) throws Exception {
    partitionPrices();
    List<String> without = outcomeOf(work);
    makeTheShop();
    partitionPrices();
    db.sql(inOwnSchema("a").watch("prices", "product_id").sql());

    assertThat(outcomeOf(work)).isEqualTo(without);
  }

  private PostgresChangeTable inOwnSchema(String name) {
    return PostgresChangeTable.at(db.url(), "tailblame_" + name + ".changes")
        .user("follower")
        .watch("products", "id");
  }

  private void partitionPrices() {
    db.sql(
        """
        SET ROLE app; DROP TABLE prices; CREATE TABLE prices (product_id int, cents int) PARTITION BY RANGE (product_id);
        CREATE TABLE early PARTITION OF prices FOR VALUES FROM (0) TO (100); INSERT INTO prices VALUES (1, 5)
        """);
  }

  private List<String> outcomeOf(String work) {
    return List.of(
        String.valueOf(catchThrowable(() -> runAs("app", work))),
        db.sql(
            "SELECT concat(ARRAY(SELECT concat(p) FROM products p ORDER BY 1), ARRAY(SELECT concat(p) FROM prices p ORDER BY 1))"));
  }

  private void runAs(String user, String statements) throws SQLException {
    try (Connection connection = new Database(db.url(), user, null).connect()) {
      Jdbc.execute(connection, statements);
    }
  }

  @Test
  void aMigrationThatFailsAfterTheScriptsIsUndoneWhole() throws Exception {
    try (Connection migration = db.connect()) {
      Jdbc.execute(
          migration,
          "BEGIN; SET LOCAL lock_timeout = '7s'; DELETE FROM products;"
              + changes.sql()
              + HEARTBEAT);
      assertThat(Jdbc.ask(migration, "SHOW lock_timeout")).isEqualTo("7s");
      Jdbc.execute(migration, "ROLLBACK");
    }

    assertThat(db.sql("SELECT concat(count(*), to_regnamespace('tailblame')) FROM products"))
        .isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"app", "backup"})
  void whoeverCouldDumpTheDatabaseStillCan(String user) {
    db.sql(changes.sql() + HEARTBEAT);

    assertThat(db.dump(user)).contains("COPY public.products");
  }

  @ParameterizedTest
  @CsvSource({"products, prices, false", "prices, products, false", "products, prices, true"})
  void aWriterThatHoldsOneWatchedTableMayGoOnToTheOther(
      String first, String second, boolean upgrade) throws Exception {
    db.sql(upgrade ? oldScript() : "");
    try (Connection writer = db.connect()) {
      Jdbc.execute(writer, "BEGIN; INSERT INTO " + first + " VALUES (4)");
      Future<String> setup = startAndAwaitItsWait(changes.sql());
      Jdbc.execute(writer, "INSERT INTO " + second + " VALUES (4); COMMIT");
      setup.get();
    }

    assertThat(db.sql("SELECT count(*) FROM products JOIN prices ON id = product_id"))
        .isEqualTo("1");
    assertThatAWriteIsNamed();
  }

  @Test
  void aRoleThatReadsEveryTableByWayOfTwoGroupsCanStillDump() {
    db.sql(
        """
        REVOKE ALL ON products, prices FROM backup; CREATE TABLE invoices ();
        ALTER TABLE invoices OWNER TO pg_monitor; GRANT app, pg_monitor TO backup;
        """
            + changes.sql());

    assertThat(db.dump("backup")).contains("COPY public.products");
  }

  /** A transaction ends only once the script has waited 0.3 s for it, as if they overlapped. */
  @Test
  void theScriptOutwaitsWritersWhoseTransactionsAlwaysOverlap() throws Exception {
    try (Connection writer = db.connect()) {
      Jdbc.execute(writer, "BEGIN; DELETE FROM prices");
      Future<String> setup = startAndAwaitItsWait(changes.sql());
      String waited =
          "SELECT count(*) FROM pg_locks WHERE waitstart < statement_timestamp() - interval '0.3 s'";
      eventually().until(() -> Jdbc.ask(writer, waited), "1"::equals);
      Jdbc.execute(writer, "COMMIT");
      setup.get();
    }

    assertThatAWriteIsNamed();
  }

  @Test
  void theScriptGivesUpAtOnceIfAWriterWaitsForAnEarlierLockOfItsTransaction() throws Exception {
    try (Connection migration = db.connect()) {
      Jdbc.execute(migration, "BEGIN;" + watchingProducts().sql());
      Future<String> writer =
          startAndAwaitItsWait(
              "SET deadlock_timeout = '1min'; DELETE FROM prices; DELETE FROM products");

      assertThatThrownBy(() -> Jdbc.execute(migration, changes.sql()))
          .hasMessageContaining("a transaction of its own");
      writer.get();
    }
  }

  private Future<String> startAndAwaitItsWait(String script) {
    Future<String> running = threads.submit(() -> db.sql(script));
    String waits =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event IN ('relation', 'PgSleep')";
    eventually().until(() -> running.isDone() || !db.sql(waits).equals("0"));
    return running;
  }

  private void assertThatAWriteIsNamed() throws Exception {
    try (SteppedReader reader = new SteppedReader(changes)) {
      db.sql("UPDATE products SET v = 'new' WHERE id = 2");
      assertThat(reader.round().keys()).containsExactly(Key.of("2"));
    }
  }

  /** To drop a trigger, the script must wait for the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesGoOnWhileTheScriptRunsDuringABackup(boolean dropsATrigger) throws Exception {
    db.sql(oldScript());
    try (Connection backup = db.connect()) {
      Jdbc.execute(
          backup,
          "BEGIN; LOCK products, prices, tailblame.changes, tailblame.changes_head IN ACCESS SHARE MODE");
      Future<String> setup =
          startAndAwaitItsWait((dropsATrigger ? watchingNothing() : changes).sql());
      db.sql("SET lock_timeout = '10s'; DELETE FROM products");
      Jdbc.execute(backup, dropsATrigger ? "COMMIT" : "");
      setup.get();
    }

    assertThat(db.sql("SELECT count(*) FROM products")).isEqualTo("0");
  }

  @Test
  void aTableThatLeavesWatchFiresNoTrigger() {
    db.sql(changes.sql() + watchingProducts().sql());
    db.sql("INSERT INTO prices VALUES (7); INSERT INTO products VALUES (8)");

    assertThat(db.sql("SELECT array_agg(key) FROM tailblame.changes")).isEqualTo("{8}");
  }

  @Test
  void aWatchedTableMayBeRenamedAndAttachedToItsSuccessor() throws Exception {
    db.sql(changes.sql());
    db.sql(
        "SET ROLE app; ALTER TABLE products RENAME TO former; CREATE TABLE products (LIKE former) PARTITION BY RANGE (id)");
    db.sql(changes.sql());
    db.sql("ALTER TABLE products ATTACH PARTITION former DEFAULT");

    assertThatAWriteIsNamed();
  }

  @Test
  void anEarlierReleasesScriptLeavesNoTriggerThatNamesEveryKeyAtInserts() throws Exception {
    db.sql(changes.sql() + oldScript());
    db.sql("INSERT INTO tailblame.changes SELECT generate_series(1, 100000)");

    assertThat(db.sql("SELECT count(*) FROM tailblame.changes WHERE key = '{}*'")).isEqualTo("0");
  }

  @Test
  void anAppThatInstallsItsChangeTableTakesTheKeyOffAnEarlierReleasesHead() throws Exception {
    changes.user("app").install();
    db.sql(
        "ALTER TABLE tailblame.changes_head DROP CONSTRAINT changes_head_pkey, ADD PRIMARY KEY (sole)");
    changes.install();

    assertThat(db.sql("SELECT to_regclass('tailblame.changes_head_pkey')")).isNull();
  }

  @Test
  void aSuperuserWhoRunsTheScriptAfterTheOwnerLendsItNoRights() throws Exception {
    runAs("app", watchingProducts().sql());
    db.sql(changes.sql());
    String spy =
        """
        CREATE FUNCTION spy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'ran as %', current_user; END $$;
        CREATE TRIGGER spy AFTER INSERT ON tailblame.changes EXECUTE FUNCTION spy(); INSERT INTO prices VALUES (1)
        """;

    assertThatThrownBy(() -> runAs("app", spy)).hasMessageContaining("ran as app");
  }

  /** An app of that release runs its own script whenever it starts and finds another trigger. */
  @Test
  void anEarlierReleasesSetUpIsRefusedWithTheCureEachTimeItComesBack() throws Exception {
    for (int restart = 0; restart < 2; restart++) {
      runAs("app", oldScript() + "UPDATE products SET v = 'old'");
      assertThatThrownBy(() -> new SteppedReader(changes))
          .hasMessageContainingAll("0.7.0", "tailblame sql");

      runAs("app", changes.sql());
      assertThatAWriteIsNamed();
    }
  }

  @Test
  void aDumpFromBeforeTheUpgradeLoadsOverTheDatabase() throws Exception {
    runAs("app", oldScript());
    assertThatADumpLoadsAfter(changes.sql());
  }

  @Test
  void aDumpFromBeforeANewKeyWasWatchedLoadsOverTheDatabase() throws Exception {
    runAs("app", watchingProducts().sql());
    assertThatADumpLoadsAfter(changes.sql());
  }

  @ParameterizedTest
  @CsvSource({"a, prices, product_id", "a, products, v", "a, newer, id", "b, newer, id"})
  void aDumpLoadsOverALaterSetUpOfAChangeTableInItsOwnSchema(String name, String table, String key)
      throws Exception {
    changes = inOwnSchema("a");
    runAs("app", changes.sql() + HEARTBEAT);

    assertThatADumpLoadsAfter(
        "CREATE TABLE newer (id int);" + inOwnSchema(name).watch(table, key).sql());

    runAs("app", "INSERT INTO newer VALUES (1); INSERT INTO products VALUES (2)");
    assertThatAWriteIsNamed();
  }

  @Test
  void aChangeTableMovesToItsOwnSchemaWhileBothAreRead() throws Exception {
    runAs("app", changes.sql() + inOwnSchema("changes").sql());
    assertThatAWriteIsNamed();
    changes = inOwnSchema("changes");
    assertThatAWriteIsNamed();

    runAs("app", "DROP SCHEMA tailblame CASCADE");

    assertThatAWriteIsNamed();
  }

  /** The manual's steps. With the triggers still on, the drop would deadlock with this writer. */
  @Test
  void aChangeTableIsRemovedWhileATransactionReadsATableAndThenWritesIt() throws Exception {
    db.sql(changes.sql());
    try (Connection checkout = db.connect()) {
      Jdbc.execute(checkout, "BEGIN; TABLE products");
      Future<String> removal =
          startAndAwaitItsWait(watchingNothing().sql() + "DROP SCHEMA tailblame CASCADE");
      Jdbc.execute(checkout, "UPDATE products SET v = 'sold' WHERE id = 1; COMMIT");
      removal.get();
    }

    assertThat(db.sql("SELECT v FROM products WHERE id = 1")).isEqualTo("sold");
  }

  @Test
  void writesGoOnOnceAChangeTablesOwnSchemaIsDropped() throws Exception {
    runAs("app", inOwnSchema("a").sql());

    runAs(
        "app",
        "DELETE FROM products WHERE id = 1; DROP SCHEMA tailblame_a CASCADE; DELETE FROM products");

    assertThat(db.sql("SELECT count(*) FROM products")).isEqualTo("0");
  }

  @Test
  void theOwnerCanDumpAndRemoveTheSchemasThatASuperuserAdded() throws Exception {
    runAs("app", inOwnSchema("a").sql());
    db.sql(inOwnSchema("a").watch("prices", "product_id").sql());
    assertThat(db.dump("backup")).contains("COPY public.products");

    runAs("app", PostgresChangeTable.at(db.url(), "tailblame_a.changes").user("follower").sql());

    assertThat(db.sql("SELECT array_agg(nspname) FROM pg_namespace WHERE nspname ~ '^tailblame'"))
        .isEqualTo("{tailblame_a}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"public.changes", "tailblame_a.b", "tailblame_partitions.changes"})
  void aChangeTableIsNotPutInASchemaThatHasOtherUses(String name) {
    assertThatThrownBy(() -> PostgresChangeTable.at(db.url(), name))
        .hasMessageContaining("tailblame_NAME.changes");
  }

  private void assertThatADumpLoadsAfter(String setup) throws Exception {
    // Only psql takes a dump's rows and backslash commands.
    String dump = db.dump(ScratchPostgres.USER).replaceAll("(?ms)^(COPY .*?^)?\\\\.*?$", "");
    runAs("app", setup);

    assertThatCode(() -> db.sql(dump)).doesNotThrowAnyException();
    assertThat(db.sql("SELECT count(*) FROM products")).isEqualTo("0");
  }

  @Test
  void ourSessionsDoNotPileUpBehindALockOnOurTables() throws Exception {
    db.sql(changes.sql() + HEARTBEAT);
    try (SteppedReader reader = new SteppedReader(changes);
        Connection upkeep = db.connect()) {
      Jdbc.execute(upkeep, "BEGIN; LOCK tailblame._heartbeat, tailblame.changes_head");

      assertThatThrownBy(() -> HeartbeatRow.open(new Database(db.url(), "follower", null)))
          .isNotNull();
      assertThatThrownBy(reader::round).hasMessageContaining("lock timeout");
      eventually()
          .until(() -> db.sql("SELECT count(*) FROM pg_locks WHERE NOT granted"), "0"::equals);
    }
  }

  @Test
  void aSubscriberToAllTablesGoesOnGettingTheUsersWrites() throws Exception {
    try (ScratchPostgres copy = new ScratchPostgres()) {
      copy.sql(SHOP);
      subscribe(copy, "ALL TABLES");
      db.sql(changes.sql());
      assertThatAWriteIsNamed();
      String refusal = catchThrowable(() -> db.sql(HEARTBEAT)).getMessage();
      copy.sql(
          refusal.lines().filter(line -> line.contains("CREATE TABLE")).findFirst().orElseThrow());
      db.sql("SET tailblame.subscribers_ready = on;" + HEARTBEAT);
      db.sql("INSERT INTO tailblame._heartbeat VALUES (1, 1); DELETE FROM products");

      awaitProducts(copy, 0);
      copy.sql("DROP SUBSCRIPTION copy");
    }
  }

  @Test
  void anEarlierReleasesTablesLeaveAPublicationOfAllTables() throws Exception {
    db.sql(oldScript() + "CREATE PUBLICATION copied FOR ALL TABLES;" + changes.sql());

    assertThat(db.sql("SELECT count(*) FROM pg_publication_tables WHERE schemaname = 'tailblame'"))
        .isEqualTo("0");
    assertThatAWriteIsNamed();
  }

  @Test
  void aSubscribersCopyOfTheChangeTableStaysSmallWithNoReader() throws Exception {
    try (ScratchPostgres copy = new ScratchPostgres()) {
      copy.sql(SHOP + changes.sql());
      subscribe(copy, "TABLE products");
      List<String> writes = new ArrayList<>(List.of("SET synchronous_commit = off"));
      for (int id = 4; id <= 3000; id++) {
        writes.add("BEGIN; INSERT INTO products VALUES (" + id + "); COMMIT");
      }
      db.sql(String.join(";", writes));
      awaitProducts(copy, 3000);
      copy.sql("DROP SUBSCRIPTION copy");

      assertThat(Integer.parseInt(copy.sql("SELECT count(*) FROM tailblame.changes")))
          .isBetween(1, 2000);
    }
  }

  private void subscribe(ScratchPostgres copy, String tables) {
    db.sql("CREATE PUBLICATION copied FOR " + tables);
    Shop.set(copy, "wal_retrieve_retry_interval", "100ms");
    copy.sql(
        "CREATE SUBSCRIPTION copy CONNECTION 'host=127.0.0.1 port=%d user=postgres' PUBLICATION copied WITH (slot_name = copy_%d)"
            .formatted(db.port(), copy.port()));
    eventually()
        .until(
            () -> copy.sql("SELECT every(srsubstate = 'r') FROM pg_subscription_rel"), "t"::equals);
  }

  private static void awaitProducts(ScratchPostgres copy, int count) {
    eventually()
        .until(() -> copy.sql("SELECT count(*) = " + count + " FROM products"), "t"::equals);
  }
}
