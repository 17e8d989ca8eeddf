package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.PostgresReloads;
import io.tailblame.sources.testkit.PostgresMigrations;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProbeTableTest {
  @AutoClose private static final ScratchPostgres DATABASE = new ScratchPostgres();

  private static DebeziumFeed watching(String key) {
    return DebeziumFeed.of(KafkaCluster.at("127.0.0.1:1"), "shop", DATABASE.url(), "cache")
        .watch("Items", key);
  }

  @BeforeEach
  void makeATableThatCanBeFollowed() {
    DATABASE.sql(
        """
        DROP SCHEMA IF EXISTS tailblame, public CASCADE; DROP PUBLICATION IF EXISTS p, q; DROP USER IF EXISTS cache;
        CREATE SCHEMA public; CREATE USER cache; GRANT USAGE ON SCHEMA public TO cache;
        CREATE TYPE mood AS ENUM ('old');
        CREATE TABLE "Items" (id int PRIMARY KEY, sku text, day date, moods mood[]) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF "Items" FOR VALUES FROM (0) TO (10);
        """
            + PostgresMigrations.COUNT_NOW);
    DATABASE.sql(watching("id").sql());
    DATABASE.sql(
        "CREATE PUBLICATION p FOR TABLE \"Items\", tailblame.debezium_probe WITH (publish_via_partition_root)");
  }

  private static String history(String key) throws Exception {
    return history(watching(key));
  }

  private static String history(DebeziumFeed feed) throws Exception {
    DatabaseView view = view(feed);
    return view.history() + view.surroundings();
  }

  private static DatabaseView view(DebeziumFeed feed) throws Exception {
    ProbeTable table = feed.pipeline().probeTable();
    try (Connection connection = table.connect()) {
      int xid = table.write(connection, "", 0);
      table.check(connection);
      return table.view(connection, new PostgresReloads(), xid);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id   | DROP TABLE "Items" | does not exist
          code | SELECT 1 | has no column code
          code | ALTER TABLE "Items" ADD code text GENERATED ALWAYS AS (lower(sku)) STORED, REPLICA IDENTITY FULL; ALTER TABLE low REPLICA IDENTITY FULL | generated column code
          day  | SELECT 1 | may spell otherwise
          sku  | ALTER TABLE "Items" REPLICA IDENTITY FULL | ALTER TABLE low REPLICA IDENTITY USING INDEX
          id   | ALTER PUBLICATION p DROP TABLE "Items" | is not published whole
          id   | ALTER PUBLICATION p SET (publish = 'insert, update') | is not published whole
          id   | ALTER PUBLICATION p SET (publish_via_partition_root = false) | is not published whole
          id   | DROP TABLE "Items"; CREATE TABLE "Items" (id int PRIMARY KEY); CREATE TABLE heir () INHERITS ("Items") | inherit
          id   | CREATE UNLOGGED TABLE bulk PARTITION OF "Items" DEFAULT | bulk, which is unlogged
          id   | CREATE PUBLICATION q FOR ALL TABLES WITH (publish_via_partition_root); ALTER PUBLICATION p DROP TABLE "Items" | is not published whole in p
          id   | ALTER PUBLICATION p SET TABLE "Items" WHERE (id > 1), tailblame.debezium_probe | is not published whole
          id   | DROP SCHEMA tailblame CASCADE | tailblame sql
          id   | DELETE FROM tailblame.debezium_probe | tailblame sql
          """)
  void aTableWhoseEventsMayMissAKeyIsRefusedWithTheFix(String key, String change, String words) {
    DATABASE.sql(change);
    assertThatThrownBy(() -> history(key)).isInstanceOf(Refusal.class).hasMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE low",
        "ALTER TYPE mood RENAME VALUE 'old' TO 'new'",
        "CREATE POLICY hidden ON low USING (false)",
        "CREATE OR REPLACE VIEW listed AS SELECT id + 1 AS id FROM low",
        "ALTER TABLE \"Items\" ADD colour text DEFAULT 'red'",
        "ALTER TABLE \"Items\" RENAME sku TO code",
        "ALTER TABLE \"Items\" DETACH PARTITION low",
        "ALTER PUBLICATION p DROP TABLE \"Items\"; ALTER PUBLICATION p ADD TABLE \"Items\""
      })
  void aChangeThatLogsNoEventStartsAnotherHistory(String change) throws Exception {
    DATABASE.sql("CREATE VIEW listed AS SELECT id FROM low");
    String before = history("id");
    DATABASE.sql(change);
    assertThat(history("id")).isNotEqualTo(before);
  }

  @Test
  void writesAndVacuumsKeepTheHistoryButARestartDoesNot() throws Exception {
    String before = history("id");
    DATABASE.sql("INSERT INTO low VALUES (1)");
    DATABASE.sql("VACUUM (FREEZE, ANALYZE)");
    assertThat(history("id")).isEqualTo(before);

    DATABASE.restart();
    assertThat(history("id")).isNotEqualTo(before);
  }

  @Test
  void aSchemaThatLeavesThePublicationAndComesBackStartsAnotherHistory() throws Exception {
    DATABASE.sql("ALTER PUBLICATION p SET TABLES IN SCHEMA public, tailblame");
    String before = history("id");
    DATABASE.sql("ALTER PUBLICATION p DROP TABLES IN SCHEMA public");
    assertThatThrownBy(() -> history("id")).hasMessageContaining("is not published whole");
    DATABASE.sql("ALTER PUBLICATION p ADD TABLES IN SCHEMA public");

    assertThat(history("id")).isNotEqualTo(before);
  }

  @Test
  void anotherConnectorsPublicationIsIgnoredOnceOursIsNamed() throws Exception {
    DATABASE.sql("CREATE PUBLICATION q FOR TABLE tailblame.debezium_probe");

    assertThatThrownBy(() -> history("id")).hasMessageContaining("the feed's publication");
    assertThat(history(watching("id").publication("p"))).isNotEmpty();
  }

  @Test
  void aLoginGetsPastTheJvmsCacheOfItsName() throws Exception {
    String url = DATABASE.url().replace("127.0.0.1", "localhost");
    var table = new ProbeTable(url, "cache", null, new TreeMap<>(), null, DatabaseUrlTest::resolve);
    try (Connection connection = table.connect()) {
      assertThat(connection.getMetaData().getURL()).contains("//LOCALHOST:");
    }
  }

  @Test
  void aProbeWaitsForNoLockOnTheUsersTables() throws Exception {
    DATABASE.sql("CREATE PUBLICATION q FOR ALL TABLES WITH (publish_via_partition_root)");
    String before = history("id");
    try (Connection migration = DATABASE.connect()) {
      Jdbc.execute(migration, "BEGIN; LOCK \"Items\"");

      assertThat(history("id")).isEqualTo(before);
    }
  }

  @Test
  void aProbeThatMeetsALockOnItsOwnTableLeavesNoSessionWaiting() throws Exception {
    try (Connection upkeep = DATABASE.connect()) {
      Jdbc.execute(upkeep, "BEGIN; LOCK tailblame.debezium_probe");

      assertThatThrownBy(() -> history("id")).isInstanceOf(SQLException.class);
      eventually()
          .until(
              () -> DATABASE.sql("SELECT count(*) FROM pg_locks WHERE NOT granted"), "0"::equals);
    }
  }

  @Test
  void theScriptEndsNoTransactionAndLeavesTheOwnerAbleToDump() {
    DATABASE.sql(
        "DROP SCHEMA tailblame CASCADE; CREATE USER backup; GRANT USAGE ON SCHEMA public TO backup;"
            + "GRANT SELECT ON ALL TABLES IN SCHEMA public TO backup");
    DATABASE.sql("BEGIN; DROP TABLE low;" + watching("id").sql() + "ROLLBACK");
    DATABASE.sql(watching("id").sql());

    assertThat(DATABASE.dump("backup")).contains("COPY public.low");
  }

  @Test
  void aDumpOfRowsAloneLoadsThoughItHasTheProbesRow() {
    DATABASE.sql("INSERT INTO low VALUES (1)");
    DATABASE.client(ScratchPostgres.USER, "pg_dump --data-only -Fc -f rows postgres");
    DATABASE.sql("TRUNCATE low");
    DATABASE.client(ScratchPostgres.USER, "pg_restore --single-transaction -d postgres rows");

    assertThat(DATABASE.sql("SELECT id FROM low")).isEqualTo("1");
  }

  @Test
  void aDumpThatDisablesTriggersLoadsAndPutsTheCountBackOnlyInANewHistory() throws Exception {
    DATABASE.client(
        ScratchPostgres.USER,
        "pg_dump --data-only --disable-triggers -t tailblame.debezium_probe -f rows postgres");
    String before = view(watching("id")).history();

    DATABASE.client(ScratchPostgres.USER, "psql -q -1 -v ON_ERROR_STOP=1 -f rows postgres");

    assertThat(DATABASE.sql("SELECT beat FROM tailblame.debezium_probe")).isEqualTo("0");
    assertThat(view(watching("id")).history()).isNotEqualTo(before);
  }

  @Test
  void aPrimaryKeyThatMovesOffTheCachesKeyStopsTheFeed() throws Exception {
    DATABASE.sql(
        "CREATE TABLE offers (sku text PRIMARY KEY, id int NOT NULL); ALTER PUBLICATION p ADD TABLE offers");
    DebeziumPipeline pipeline = watching("id").watch("offers", "sku").pipeline();
    try (var prober =
        new TableProber(
            pipeline.probeTable(), new DebeziumReader(pipeline, List.of(), "", () -> 0))) {
      prober.send(0);
      DATABASE.sql("ALTER TABLE offers DROP CONSTRAINT offers_pkey, ADD PRIMARY KEY (id)");

      assertThatThrownBy(() -> prober.send(0)).hasMessageContaining("old value of sku");
    }
  }

  @Test
  void probesLeaveNoPreparedStatementInAPoolersSession() throws Exception {
    ProbeTable table = watching("id").pipeline().probeTable();
    try (Connection connection = table.connect()) {
      for (int probe = 0; probe < 10; probe++) {
        table.write(connection, "", 0);
      }

      assertThat(Jdbc.ask(connection, "SELECT count(*) FROM pg_prepared_statements"))
          .isEqualTo("0");
    }
  }

  @Test
  void probesStopFillingTheLogOnceNoneHasComeBackForHalfAMinute() throws Exception {
    DebeziumPipeline pipeline = watching("id").pipeline();
    AtomicLong nanos = new AtomicLong(Clock.SYSTEM.nanos());
    try (var prober =
        new TableProber(
            pipeline.probeTable(), new DebeziumReader(pipeline, List.of(), "", nanos::get))) {
      for (int round = 0; round < 5; round++) {
        prober.send(nanos.get() + SECONDS.toNanos(100));
        nanos.addAndGet(SECONDS.toNanos(20));
      }
    }

    assertThat(DATABASE.sql("SELECT beat FROM tailblame.debezium_probe")).isEqualTo("2");
  }

  /** A new reading would wait for a write to each watched table. */
  @Test
  void aNewFunctionStartsAnEpochButEndsNoReading() throws Exception {
    DatabaseView before = view(watching("id"));
    DATABASE.sql("CREATE FUNCTION report() RETURNS int RETURN 1");
    DatabaseView after = view(watching("id"));

    assertThat(after.history()).isEqualTo(before.history());
    assertThat(after.surroundings()).isNotEqualTo(before.surroundings());
  }

  @Test
  void aSlotThatIsMadeAgainBetweenTwoProbesLosesChanges() throws Exception {
    String make = "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')";
    String drop = "SELECT pg_drop_replication_slot('debezium')";
    DebeziumPipeline pipeline = watching("id").pipeline();
    DATABASE.sql(make);
    try (var prober =
        new TableProber(
            pipeline.probeTable(), new DebeziumReader(pipeline, List.of(), "", () -> 0))) {
      prober.send(0);
      prober.send(0);
      DATABASE.sql(drop);
      DATABASE.sql(make);

      assertThatThrownBy(() -> prober.send(0)).isInstanceOf(LostChanges.class);
    } finally {
      DATABASE.sql(drop);
    }
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeValues")
  void aMigrationAroundTheTableStartsAnotherHistory(String migration) throws Exception {
    DATABASE.sql(PostgresMigrations.SCHEMA + "ALTER PUBLICATION p ADD TABLE goods");
    DebeziumFeed feed = watching("id").watch("goods", "id");
    String before = history(feed);
    DATABASE.sql(migration);

    assertThat(history(feed)).isNotEqualTo(before);
  }
}
