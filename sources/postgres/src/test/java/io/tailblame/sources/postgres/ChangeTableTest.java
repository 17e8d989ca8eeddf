package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.PostgresMigrations;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeTableTest extends EachVersion {
  private static final String ATTACH_AND_DETACH =
      """
      BEGIN; ALTER TABLE o ATTACH PARTITION sale FOR VALUES IN (1); COMMIT;
      BEGIN; ALTER TABLE o DETACH PARTITION sale; COMMIT;
      """;

  private PostgresChangeTable changes;

  @BeforeEach
  void makeTheTables() {
    changes = Shop.withChangeTable(db);
  }

  /** A server moves among three readers, which pause and restart, while five writers overlap. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void justTheCommittedKeysAreNamedWhateverTheOrderOfCommitsAndReaders(int seed) throws Exception {
    Random random = new Random(seed);
    List<Connection> writers = new ArrayList<>();
    List<Set<String>> pending = new ArrayList<>();
    List<SteppedReader> readers = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      writers.add(db.connect());
      writers.get(i).setAutoCommit(false);
      pending.add(new HashSet<>());
    }
    while (readers.size() < 3) {
      readers.add(new SteppedReader(changes));
    }
    Position server = readers.get(0).log.head();
    Set<String> committed = new HashSet<>();
    Set<String> named = new HashSet<>();
    for (int key = 10; key < 500; key++) {
      int w = random.nextInt(writers.size());
      int r = random.nextInt(readers.size());
      int choice = random.nextInt(40);
      String insert = "SAVEPOINT s; INSERT INTO p VALUES (" + key + ");";
      if (choice < 18) {
        Jdbc.execute(writers.get(w), insert);
        pending.get(w).add("" + key);
      } else if (choice < 20) {
        Jdbc.execute(writers.get(w), insert + "ROLLBACK TO s");
      } else if (choice < 27) {
        writers.get(w).commit();
        committed.addAll(pending.set(w, new HashSet<>()));
      } else if (choice < 29) {
        writers.get(w).rollback();
        pending.get(w).clear();
      } else if (choice < 30) {
        readers.set(r, new SteppedReader(changes)).close();
      } else if (choice < 35) {
        readers.get(r).round();
      } else {
        readers.get(r).round();
        Changes news = readers.get(r).log.read(server);
        assertThat(news.from()).isEqualTo(server);
        news.keys().forEach(each -> named.add(each.toString()));
        server = news.to();
        assertThat(named).isEqualTo(committed);
      }
    }
    writers.forEach(Jdbc::closeQuietly);
    readers.forEach(SteppedReader::close);
    assertThat(named).hasSizeGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      textBlock =
          """
          id         # UPDATE p SET id = 7 WHERE id = 1                     # 1 7
          $id:'\\$v  # UPDATE p SET v = NULL WHERE id = 1                   # 1:'\\old
          {$id}*     # DELETE FROM p WHERE id = 2                           # {2}*
          {$v}*      # INSERT INTO p VALUES (4, '{guid}'), (5, '}')         # {{guid}* {}*
          *          # INSERT INTO p VALUES (4)                             # {}*
          id         # SET session_replication_role = replica; DELETE FROM p # 1 2 3
          id         # INSERT INTO tailblame.changes VALUES ('é,"{'), ('NULL') # NULL é,"{
          id         # DELETE FROM tailblame.changes                        # {}*
          id         # SET ROLE pg_write_all_data; INSERT INTO p VALUES (5) # 5
          """)
  void aWriteIsNamedAsItsKeyIsSpelt(String key, String write, String named) throws Exception {
    db.sql(changes.watch("p", key).sql().replace("\n", "\r\n  "));
    try (SteppedReader reader = new SteppedReader(changes)) {
      db.sql(write);

      assertThat(reader.round().keys()).map(Key::toString).containsOnly(named.split(" "));
    }
  }

  @Test
  void cascadesAndWritesToAPartitionAreNamedAndANewPartitionResets() {
    db.sql(
        """
        CREATE TABLE "Of fers" (id int REFERENCES p ON DELETE CASCADE, "Sku" text) PARTITION BY LIST (id);
        CREATE TABLE first PARTITION OF "Of fers" FOR VALUES IN (1); CREATE TABLE second (LIKE first)
        """);
    db.sql(changes.watch("public.\"Of fers\"", "\"Sku\"").sql());
    try (OpenFeed feed = changes.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("INSERT INTO first VALUES (1, 'a')");
      assertThat(reader.catchUp()).containsExactly("a");
      db.sql("DELETE FROM p WHERE id = 1");
      assertThat(reader.catchUp()).containsExactly("1", "a");
      db.sql("ALTER TABLE \"Of fers\" ATTACH PARTITION second FOR VALUES IN (2)");
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void partitionsOfOtherTablesResetNothing() throws Exception {
    try (SteppedReader reader = readerOfPartitions()) {
      db.sql("CREATE TABLE other (id int) PARTITION BY LIST (id)");
      db.sql(ATTACH_AND_DETACH.replace("TABLE o ", "TABLE other "));

      assertThat(reader.round().from()).isNotNull();
    }
  }

  @Test
  void aPartitionedTableIsRefusedWithoutTheEventTriggerWhichTakesASuperuser() throws Exception {
    readerOfPartitions().close();
    db.sql("DROP SCHEMA tailblame_partitions CASCADE");
    assertThatThrownBy(() -> new SteppedReader(changes)).hasMessageContaining("as a superuser");

    db.sql(
        """
        DROP SCHEMA tailblame CASCADE; GRANT CREATE ON DATABASE postgres TO PUBLIC;
        ALTER TABLE p OWNER TO follower; ALTER TABLE o OWNER TO follower;
        ALTER TABLE usual OWNER TO follower
        """);
    assertThatThrownBy(changes::install).hasMessageContaining("run this SQL as a superuser");
    Shop.changeTableAt(db.url()).install();
  }

  /** The head row that goes back plays the machine, whose count of transactions has caught up. */
  @Test
  void aPositionFromBeforeTheMachineWentBackToASnapshotIsResetByEveryReader() throws Exception {
    String nextStamp = "UPDATE tailblame.changes_head SET stamped_at = 'epoch'";
    try (SteppedReader running = new SteppedReader(changes)) {
      String snapshot = db.sql("SELECT stamps FROM tailblame.changes_head");
      db.sql(nextStamp);
      running.round();
      Position undone = running.round().to();
      db.sql(nextStamp + ", stamps = '" + snapshot + "'");

      try (SteppedReader started = new SteppedReader(changes)) {
        assertThat(started.log.read(undone).reason()).contains("snapshot");
      }
      assertThat(running.round().reason()).contains("snapshot");
    }
  }

  @Test
  void aPartitionThatComesAndGoesBetweenTwoRoundsResetsAtOnce() throws Exception {
    try (SteppedReader reader = readerOfPartitions();
        Connection migration = db.connect()) {
      Jdbc.execute(migration, ATTACH_AND_DETACH + "BEGIN");

      assertThatThrownBy(reader::round).hasMessageContaining("altered");
    }
  }

  private SteppedReader readerOfPartitions() throws Exception {
    db.sql("CREATE TABLE o (id int) PARTITION BY LIST (id); CREATE TABLE sale AS SELECT 1 AS id");
    db.sql("CREATE TABLE usual PARTITION OF o FOR VALUES IN (2)");
    db.sql(changes.watch("o", "id").sql());
    return new SteppedReader(changes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE p",
        "ALTER TABLE p ALTER v TYPE text USING 'new'",
        "ALTER TABLE p RENAME v TO w",
        "UPDATE p SET v = 'new'; TRUNCATE tailblame.changes",
        "ALTER TABLE p DISABLE TRIGGER ALL; UPDATE p SET v = 'new';"
            + " ALTER TABLE p ENABLE ALWAYS TRIGGER tailblame_changes",
        "INSERT INTO tailblame.changes VALUES (repeat('k', 1025))"
      })
  void aChangeThatNamesNoUsableKeyResets(String change) {
    try (OpenFeed feed = changes.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql(change);
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SCHEMA public RENAME TO aside; ALTER SCHEMA aside RENAME TO public",
        "ALTER POLICY shown ON p USING (id > 1)",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
        "CREATE OR REPLACE VIEW outer_view AS SELECT id FROM inner_view WHERE id > 1"
      })
  void ddlAroundAWatchedTableStartsAnEpoch(String change) throws Exception {
    db.sql(
        """
        CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN moods AS mood[]; ALTER TABLE p ADD m moods;
        CREATE POLICY shown ON p USING (true);
        CREATE VIEW inner_view AS SELECT id FROM p; CREATE VIEW outer_view AS TABLE inner_view
        """);
    try (SteppedReader before = new SteppedReader(changes)) {
      db.sql(change);

      try (SteppedReader after = new SteppedReader(changes)) {
        assertThat(after.log.head().epoch()).isNotEqualTo(before.log.head().epoch());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeValues")
  void aMigrationThatChangesValuesEndsTheReading(String migration) throws Exception {
    try (SteppedReader reader = readerOfGoods()) {
      db.sql(migration);

      assertThatThrownBy(reader::round).hasMessageContaining("altered");
    }
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeNothing")
  void aMigrationThatChangesNoValueResetsNothing(String migration) throws Exception {
    try (SteppedReader reader = readerOfGoods()) {
      db.sql(migration);

      assertThat(reader.round().from()).isNotNull();
    }
  }

  @Test
  void aPolicyThatComesAndGoesWhileNoReaderRunsStartsAnEpoch() throws Exception {
    try (SteppedReader before = readerOfGoods()) {
      db.sql("CREATE POLICY mistake ON goods AS RESTRICTIVE USING (false)");
      String lingering = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'CREATE POLICY%'";
      eventually().until(() -> db.sql(lingering), "0"::equals);
      db.sql("DROP POLICY mistake ON goods");

      try (SteppedReader after = new SteppedReader(changes)) {
        assertThat(after.log.read(before.log.head()).from()).isNull();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a session that is never idle adds nothing to the statistics",
      withExceptions = AssertionError.class)
  void aPolicyThatComesAndGoesInABusySessionStartsAnEpoch() throws Exception {
    try (SteppedReader before = readerOfGoods();
        Connection busy = db.connect()) {
      Jdbc.execute(busy, "BEGIN; CREATE POLICY mistake ON goods USING (false); COMMIT AND CHAIN");
      Jdbc.execute(busy, "DROP POLICY mistake ON goods; COMMIT AND CHAIN");

      try (SteppedReader after = new SteppedReader(changes)) {
        assertThat(after.log.read(before.log.head()).from()).isNull();
      } finally {
        Jdbc.execute(busy, "COMMIT;" + PostgresMigrations.COUNT_NOW);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "the catalog ends as it began, and a separate feed's source takes no sum of it",
      withExceptions = AssertionError.class)
  void aTableThatHidesAWatchedOneWhileNoReaderRunsStartsAnEpoch() throws Exception {
    try (SteppedReader before = new SteppedReader(changes)) {
      db.sql("CREATE SCHEMA AUTHORIZATION follower CREATE TABLE p (id int, v text)");
      db.sql("DROP SCHEMA follower CASCADE");

      try (SteppedReader after = new SteppedReader(changes)) {
        assertThat(after.log.read(before.log.head()).from()).isNull();
      }
    }
  }

  @Test
  void writersKeepAnUnreadTableSmallAndItsReaderThenDropsEverything() throws Exception {
    db.sql(
        """
        CREATE PROCEDURE fill() LANGUAGE plpgsql AS $$BEGIN FOR n IN 1..2000 LOOP
          INSERT INTO p (id) SELECT generate_series(100 * n, 100 * n + 99);
          SET LOCAL synchronous_commit = off; COMMIT;
        END LOOP; END$$
        """);
    try (SteppedReader reader = new SteppedReader(changes)) {
      db.sql("UPDATE tailblame.changes_head SET stamped_at = now() - interval '2 minutes'");
      db.sql("CALL fill()");

      assertThat(Long.parseLong(db.sql("SELECT count(*) FROM tailblame.changes")))
          .isLessThan(100_000);
      assertThat(reader.round().keys()).contains(Wildcards.EVERYTHING);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"read committed", "repeatable read"})
  void writersThatNameKeysThemselvesKeepAnUnreadTableSmallToo(String isolation) throws Exception {
    assertThatAnUnreadTableStaysSmall(isolation);
  }

  @Test
  @ExpectedToFail(
      value = "a delete could fail a serializable transaction as it commits",
      withExceptions = AssertionError.class)
  void serializableWritersKeepAnUnreadTableSmall() throws Exception {
    assertThatAnUnreadTableStaysSmall("serializable");
  }

  private void assertThatAnUnreadTableStaysSmall(String isolation) throws Exception {
    try (SteppedReader reader = new SteppedReader(changes);
        Connection writer = db.connect()) {
      db.sql("UPDATE tailblame.changes_head SET stamped_at = now() - interval '20 minutes'");
      Jdbc.execute(writer, "SET default_transaction_isolation = '" + isolation + "'");
      for (int write = 0; write < 100; write++) {
        Jdbc.execute(writer, "INSERT INTO tailblame.changes SELECT generate_series(1, 2000)");
      }

      assertThat(Long.parseLong(db.sql("SELECT count(*) FROM tailblame.changes")))
          .isLessThan(150_000);
      assertThat(reader.round().keys()).contains(Wildcards.EVERYTHING);
    }
  }

  @Test
  void aNewReaderGoesOnFromWhereAllTheReadersStoppedTenMinutesAgo() throws Exception {
    PostgresChangeTable own =
        PostgresChangeTable.at(db.url(), "tailblame_outage.changes").user("follower");
    db.sql(own.watch("p", "id").sql());
    try {
      Position server;
      try (SteppedReader before = new SteppedReader(own.watch("p", "id"))) {
        server = before.round().to();
        db.sql("UPDATE tailblame_outage.changes_head SET mark = DEFAULT");
      }
      db.sql(
          """
          UPDATE tailblame_outage.changes_head
          SET stamped_at = now() - interval '10 minutes', marked_at = now() - interval '10 minutes';
          INSERT INTO p (id) SELECT generate_series(100, 30099)
          """);

      try (SteppedReader after = new SteppedReader(own.watch("p", "id"))) {
        after.round();
        assertThat(after.log.read(server).from()).isEqualTo(server);
        assertThat(db.sql("SELECT count(*) FROM tailblame_outage.changes WHERE key <> '{}*'"))
            .isEqualTo("30000");
      }
    } finally {
      db.sql(PostgresChangeTable.at(db.url(), "tailblame_outage.changes").user("follower").sql());
      db.sql("DROP SCHEMA tailblame_outage CASCADE");
    }
  }

  private SteppedReader readerOfGoods() throws Exception {
    db.sql(PostgresMigrations.SCHEMA + changes.watch("goods", "id").sql());
    return new SteppedReader(changes);
  }

  @Test
  void aFeedThatWasRefusedResetsThoughItsCatalogIsAsItWas() {
    try (OpenFeed feed = changes.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("CREATE SCHEMA AUTHORIZATION follower CREATE TABLE p (id int)");
      FeedReader.awaitRefusal(feed, "is missing");
      db.sql("DROP SCHEMA follower CASCADE");

      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void aWritersOwnSettingsDoNotRespellItsKey() throws Exception {
    db.sql("CREATE TABLE slots (day date, at timestamptz, span interval, tag bytea, x float8)");
    db.sql(changes.watch("slots", "$day|$at|$span|$tag|$x").sql());
    try (SteppedReader reader = new SteppedReader(changes)) {
      db.sql(
          """
          BEGIN; SET LOCAL DateStyle = German; SET LOCAL TimeZone = 'Asia/Tokyo';
          SET LOCAL IntervalStyle = iso_8601; SET LOCAL bytea_output = escape; SET LOCAL extra_float_digits = -14;
          INSERT INTO slots VALUES ('2024-02-01', '2024-02-01 10:00Z', '1 day', 'a', 1.25); COMMIT
          """);

      assertThat(reader.round().keys())
          .containsExactly(Key.of("2024-02-01|2024-02-01 10:00:00+00|1 day|\\x61|1.25"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "true::flag",
        "'a'::char(3)",
        "'a '::varchar",
        "'10.0.0.1'::inet",
        "'10.0.0.1'::cidr",
        "1.50",
        "ARRAY[1, 2]"
      })
  void aKeyIsSpeltAsItsCastToText(String value) throws Exception {
    db.sql("CREATE DOMAIN flag AS bool; CREATE TABLE typed AS SELECT " + value + " AS id");
    db.sql(changes.watch("typed", "id").sql());
    try (SteppedReader reader = new SteppedReader(changes)) {
      String cast = db.sql("DELETE FROM typed RETURNING id::text");

      assertThat(reader.round().keys()).containsExactly(Key.of(cast));
    }
  }

  @Test
  void aVirtualKeyIsRefusedByTheScriptAndTheFeed() {
    assumeTrue(version() >= 18);
    db.sql("ALTER TABLE p RENAME id TO n; ALTER TABLE p ADD id int GENERATED ALWAYS AS (n + 1)");

    assertThatThrownBy(() -> db.sql(changes.sql())).hasMessageContaining("make it STORED");
    assertThatThrownBy(() -> new SteppedReader(changes)).hasMessageContaining("make it STORED");
  }

  @Test
  void aNewDefaultSearchPathLeadsTheFeedToTheTableThatNewSessionsRead() {
    db.sql("CREATE SCHEMA green AUTHORIZATION follower CREATE TABLE p (id int)");
    try (OpenFeed feed = changes.openFeed()) {
      FeedReader.caughtUp(feed);
      db.sql("ALTER ROLE follower SET search_path = green");

      FeedReader.awaitRefusal(feed, "is missing");
    } finally {
      db.sql("DROP SCHEMA green CASCADE");
    }
  }

  @Test
  void whatAPoolersOtherClientSetsResetsNothing() throws Exception {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        SteppedReader reader =
            new SteppedReader(Shop.changeTableAt(pooler.url()).user("postgres"));
        Connection app = new Database(pooler.url(), "postgres", null).connect()) {
      Jdbc.execute(app, "SET search_path = nowhere; SET ROLE pg_monitor");
      db.sql("DELETE FROM p WHERE id = 1");

      assertThat(reader.round().keys()).containsExactly(Key.of("1"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{$v}:*", "p:{$v}*", "$v:*", "{$v}:{$id}*"})
  void aKeyWithAStarThatNamesNoGroupIsRefused(String key) {
    assertThatThrownBy(() -> changes.watch("p", key)).hasMessageContaining("{$sku}*");
  }

  @Test
  void aWriterThatStaysConnectedWhileTheKeysTypeChangesGoesOnWriting() throws Exception {
    try (Connection writer = db.connect()) {
      Jdbc.execute(writer, "UPDATE p SET v = 'new'");
      db.sql("ALTER TABLE p ALTER id TYPE bigint");
      try (SteppedReader reader = new SteppedReader(changes)) {
        Jdbc.execute(writer, "INSERT INTO p VALUES (5000000000); DELETE FROM p WHERE id = 1");

        assertThat(reader.round().keys()).map(Key::toString).containsOnly("5000000000", "1");
      }
    }
  }

  @Test
  void vacuumAndALostConnectionResetNothing() {
    try (OpenFeed feed = changes.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'follower'");
      db.sql("DELETE FROM p WHERE id = 1");
      db.sql("VACUUM (FREEZE, ANALYZE)");
      assertThat(reader.catchUp()).containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          DROP SCHEMA tailblame CASCADE                   # there is no table tailblame.changes; run
          REVOKE ALL ON tailblame.changes_head FROM follower # permission denied
          DROP TABLE p CASCADE                            # there is no table p
          ALTER TABLE p ENABLE TRIGGER ALL                # the trigger on p is missing
          CREATE TABLE child () INHERITS (p)              # the trigger on child is missing
          ALTER TABLE tailblame.changes ENABLE ROW LEVEL SECURITY # no row security
          """)
  void aSetUpThatCouldMissWritesIsRefusedWithTheCause(String damage, String words) {
    db.sql(damage);
    assertThatThrownBy(() -> new SteppedReader(changes)).hasMessageContaining(words);
  }

  @Test
  void aTriggerForAnotherColumnIsRefusedAndOneForNoColumnIsNeverMade() {
    assertThatThrownBy(() -> new SteppedReader(changes.watch("p", "v")))
        .hasMessageContaining("outdated");
    assertThatThrownBy(() -> db.sql(changes.watch("p", "typo").sql())).hasMessageContaining("typo");
    assertThatThrownBy(() -> changes.watch("p; DROP TABLE p", "id"))
        .hasMessageContaining("as in SQL");
    assertThatThrownBy(() -> changes.watch("p", "$id$$; SELECT")).hasMessageContaining("column");
    assertThat(db.sql("UPDATE p SET v = 'new' RETURNING v")).isEqualTo("new");
  }

  @Test
  void appsThatStartTogetherInstallTheTableOnce() throws Exception {
    db.sql("DROP SCHEMA tailblame CASCADE");
    Callable<PostgresChangeTable> start =
        () -> {
          PostgresChangeTable own = Shop.changeTableAt(db.url()).user("postgres");
          own.install();
          return own;
        };
    ExecutorService apps = Executors.newCachedThreadPool();
    for (var started : apps.invokeAll(List.of(start, start, start))) {
      changes = started.get();
    }
    apps.shutdown();
    try (SteppedReader reader = new SteppedReader(changes)) {
      db.sql(start.call().insertSql().replace("?", "'named'"));

      assertThat(reader.round().keys()).containsExactly(Key.of("named"));
    }
  }

  @Test
  void oldRowsAreDeletedWhichResetsOnlyAReaderThatMissedThem() throws Exception {
    try (SteppedReader awake = new SteppedReader(changes);
        SteppedReader paused = new SteppedReader(changes);
        Connection slow = db.connect()) {
      db.sql("INSERT INTO tailblame.changes SELECT generate_series(1, 45000)");
      assertThat(awake.round().keys()).hasSize(45_000);
      Jdbc.execute(slow, "BEGIN; INSERT INTO tailblame.changes VALUES ('slow')");
      eventually()
          .until(
              () -> {
                db.sql("UPDATE tailblame.changes_head SET marked_at = 'epoch'");
                assertThat(awake.round().from()).isNotNull();
                return db.sql("SELECT count(*) FROM tailblame.changes").equals("0");
              });
      Jdbc.execute(slow, "COMMIT");

      assertThat(awake.round().keys()).containsExactly(Key.of("slow"));
      assertThat(paused.round().reason()).contains("deleted meanwhile");
    }
  }

  @Test
  void aTransactionThatStaysOpenKeepsOnlyItsOwnRowsFromBeingDeleted() throws Exception {
    try (SteppedReader reader = new SteppedReader(changes);
        Connection slow = db.connect()) {
      List<Key> named = new ArrayList<>();
      Callable<Boolean> isEmpty =
          () -> {
            db.sql("UPDATE tailblame.changes_head SET marked_at = 'epoch'");
            named.addAll(reader.round().keys());
            return db.sql("SELECT count(*) FROM tailblame.changes").equals("0");
          };
      Jdbc.execute(slow, "BEGIN; INSERT INTO tailblame.changes VALUES ('slow')");
      db.sql("INSERT INTO tailblame.changes VALUES ('quick')");
      eventually().until(isEmpty);
      Jdbc.execute(slow, "COMMIT");
      eventually().until(isEmpty);

      assertThat(named).map(Key::toString).containsExactly("quick", "slow");
    }
  }

  @Test
  void moreKeysThanFitResetTheFeedWhichThenGoesOn() throws Exception {
    MemoryBudget budget = new MemoryBudget(8 << 20, 0);
    try (SteppedReader reader = new SteppedReader(changes, new Allowance(budget))) {
      db.sql("INSERT INTO tailblame.changes SELECT generate_series(1, 100000)");
      assertThat(reader.round().reason()).contains("room");
      db.sql("DELETE FROM p");
      assertThat(reader.round().keys()).hasSize(3);
      assertThat(budget.freeBytes()).isEqualTo(8 << 20);
    }
  }
}
