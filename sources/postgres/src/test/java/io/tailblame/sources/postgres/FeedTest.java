package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
  @AutoClose private static final ScratchPostgres DB = new ScratchPostgres();
  private final PostgresBackend backend = Shop.reset(DB);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO p VALUES (4, 'new')                                     | [4]
          UPDATE p SET v = 'new' WHERE id < 3                                 | [1, 2]
          DELETE FROM p WHERE id = 2                                          | [2]
          UPDATE p SET id = 9 WHERE id = 1                                    | [1, 9]
          SET synchronous_commit = off; UPDATE p SET v = 'new' WHERE id = 3   | [3]
          BEGIN; DELETE FROM p; ROLLBACK                                      | []
          BEGIN; SAVEPOINT s; DELETE FROM p WHERE id = 1; RELEASE s; COMMIT   | [1]
          ANALYZE p; CREATE TABLE other AS SELECT 1                           | []
          TRUNCATE p                                                          | [(everything)]
          """)
  void namesWhatChanged(String statements, String keys) {
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      DB.sql(statements);
      assertThat(reader.catchUp()).hasToString(keys);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE p ALTER v TYPE text USING 'new'",
        "CREATE TABLE q (LIKE p INCLUDING ALL); ALTER TABLE p RENAME TO r;"
            + " ALTER TABLE q RENAME TO p; ALTER PUBLICATION tailblame ADD TABLE p",
        "BEGIN; ALTER PUBLICATION tailblame DROP TABLE p; COMMIT; BEGIN; DELETE FROM p; COMMIT;"
            + " ALTER PUBLICATION tailblame ADD TABLE p"
      })
  void aChangeThatIsNotInTheStreamStartsAfresh(String statements) {
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      DB.sql(statements);
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void aLongTransactionHoldsUpNothingAndIsNamedWhenItCommits() throws SQLException {
    try (OpenFeed feed = backend.openFeed();
        Connection slow = DB.connect();
        Statement statement = slow.createStatement()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      statement.execute("BEGIN; DELETE FROM p WHERE id = 1");
      DB.sql("DELETE FROM p WHERE id = 2");
      assertThat(reader.catchUp()).containsExactly("2");
      statement.execute("COMMIT");
      assertThat(reader.catchUp()).containsExactly("1");
    }
  }

  @Test
  void followsJoinsPartitionsAndTablesWithNoKey() {
    DB.sql(
        """
        CREATE TABLE "Prices" ("Of" int, cents int) PARTITION BY RANGE ("Of");
        CREATE TABLE low PARTITION OF "Prices" FOR VALUES FROM (0) TO (100);
        ALTER TABLE low REPLICA IDENTITY FULL; INSERT INTO low VALUES (1, 5);
        CREATE TABLE tax (rate int); ALTER PUBLICATION tailblame ADD TABLE "Prices", tax
        """);
    backend
        .query(
            "SELECT id, cents * rate FROM p JOIN \"Prices\" ON \"Of\" = id, tax WHERE id = ANY(?)")
        .watch("public.\"Prices\"", "\"Of\"")
        .watch("tax", PostgresBackend.EVERY_KEY);
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      DB.sql("UPDATE \"Prices\" SET \"Of\" = 2");
      assertThat(reader.catchUp()).containsExactly("1", "2");
      DB.sql("INSERT INTO tax VALUES (2)");
      assertThat(reader.catchUp()).containsExactly(EVERYTHING);
    }
  }

  @Test
  void aReaderCanMoveBetweenRelaysEvenInsideATransaction() {
    try (OpenFeed one = backend.openFeed();
        OpenFeed two = backend.openFeed()) {
      FeedReader.caughtUp(two);
      Position before = FeedReader.caughtUp(one).position();
      DB.sql("INSERT INTO p SELECT i FROM generate_series(4, 20003) i");
      FeedReader.caughtUp(one);
      Changes part = one.changesSince(before).join();
      assertThat(part.more()).isTrue();
      assertThat(part.keys()).hasSizeBetween(Changes.MAX_KEYS, Changes.MAX_KEYS + 200);
      assertThat(new FeedReader(two, part.to()).catchUp())
          .hasSize(20000 - part.keys().size())
          .doesNotContain(EVERYTHING)
          .doesNotContainAnyElementsOf(part.keys().stream().map(Object::toString).toList());
    }
  }

  @Test
  void aNewRelayCannotVouchForWhatCameBeforeIt() {
    Position before;
    try (OpenFeed first = backend.openFeed()) {
      before = FeedReader.caughtUp(first).position();
    }
    eventually().until(() -> DB.sql("SELECT count(*) FROM pg_replication_slots").equals("0"));
    DB.sql("DELETE FROM p");
    try (OpenFeed second = backend.openFeed()) {
      assertThat(new FeedReader(second, before).catchUp()).contains(EVERYTHING);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DROP PUBLICATION tailblame                                 | run CREATE PUBLICATION
          ALTER PUBLICATION tailblame DROP TABLE p                   | ADD TABLE p
          ALTER PUBLICATION tailblame SET (publish = 'insert')       | would hide changes
          ALTER PUBLICATION tailblame SET TABLE p WHERE (id > 1)     | row filter
          ALTER TABLE p REPLICA IDENTITY NOTHING                     | REPLICA IDENTITY FULL
          ALTER TABLE p DROP CONSTRAINT p_pkey, ADD n serial PRIMARY KEY | REPLICA IDENTITY FULL
          CREATE TABLE child () INHERITS (p)                         | ADD TABLE child
          ALTER PUBLICATION tailblame DROP TABLE p; ALTER TABLE p SET UNLOGGED | ordinary logged
          ALTER TABLE p ALTER id TYPE numeric                        | has type numeric
          """)
  void aSetUpThatWouldHideChangesIsRefusedAtAnyTime(String statements, String words) {
    assumeTrue(
        !words.equals("row filter") || DB.sql("SHOW server_version_num").compareTo("15") > 0);
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader.caughtUp(feed);
      DB.sql(statements);
      FeedReader.awaitRefusal(feed, words);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id, (SELECT n FROM hidden) FROM p WHERE id = ANY(?) | reads other, which is not
          SELECT id, v FROM p WHERE id = ANY(?) AND to_date(v, 'Y') > now()  | calls now()
          SELECT id, v FROM p, today WHERE id = ANY(?) AND v = day   | uses CURRENT_DATE
          SELECT id, "Most (n)"() FROM p WHERE id = ANY(?)           | calls Most (n)()
          SELECT id + 1, v FROM p WHERE id + 1 = ANY(?)              | whose id may not be the key
          SELECT v, id FROM p WHERE v = ANY(?)                       | watch it as p: v
          """)
  void aQueryThatTheStreamDoesNotCoverIsRefused(String query, String words) {
    DB.sql(
        """
        CREATE TABLE other (n int); CREATE VIEW hidden AS SELECT n FROM other;
        CREATE VIEW today AS SELECT current_date::text AS day;
        CREATE FUNCTION "Most (n)"() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(n) FROM other'
        """);
    try (OpenFeed feed = backend.query(query).openFeed()) {
      FeedReader.awaitRefusal(feed, words);
    }
  }

  /** Debezium would send a message to a topic of its own, and wait for that to be made. */
  @Test
  void anotherReaderOfTheLogGetsNothingOfOurs() {
    try (ScratchPostgres db = new ScratchPostgres()) {
      PostgresBackend shop = Shop.reset(db);
      db.sql("SELECT pg_create_logical_replication_slot('theirs', 'test_decoding')");
      try (OpenFeed feed = shop.openFeed()) {
        FeedReader.caughtUp(feed);
      }

      assertThat(
              db.sql(
                  "SELECT count(*) FROM pg_logical_slot_get_changes('theirs', NULL, NULL) WHERE data !~ '^(BEGIN|COMMIT)'"))
          .isEqualTo("0");
    }
  }

  @Test
  void aCommitThatIsNotFlushedYetIsInTheNextRound() throws Exception {
    try (ScratchPostgres db = new ScratchPostgres();
        SteppedRelay relay = new SteppedRelay(db.url())) {
      Shop.reset(db);
      Shop.set(db, "wal_writer_delay", "10s");
      Position before = relay.connect().log.head();
      db.sql("SET synchronous_commit = off; DELETE FROM p WHERE id = 2");

      assertThat(relay.round().log.read(before).keys()).containsExactly(Key.of("2"));
    }
  }

  @Test
  void transactionIdsWrapRound() {
    long wrap = 1L << 32;
    Snapshot snapshot = Snapshot.parse((wrap - 2) + ":" + (wrap + 5) + ":" + (wrap - 2));
    assertThat(snapshot.sees(-1)).isTrue();
    assertThat(snapshot.sees(4)).isTrue();
    assertThat(snapshot.sees(-2)).isFalse();
    assertThat(snapshot.sees(5)).isFalse();
  }

  @Test
  void aSlotThatAnOpenTransactionMakesKeepTooMuchLogIsGivenUp() throws SQLException {
    try (ScratchPostgres small = new ScratchPostgres();
        OpenFeed feed = Shop.reset(small).openFeed();
        Connection forgotten = small.connect()) {
      Shop.set(small, "max_wal_size", "32MB");
      FeedReader reader = FeedReader.caughtUp(feed);
      var sweeper =
          new SlotSweeper.Host(
              new Database(small.url(), ScratchPostgres.USER, null), Long.MAX_VALUE);
      Jdbc.execute(forgotten, "BEGIN; DELETE FROM p WHERE id = 1");
      sweeper.sweep(0);
      assertThat(reader.catchUp()).isEmpty();

      small.sql(
          "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM generate_series(1, 18)");
      sweeper.sweep(0);

      eventually()
          .until(
              () -> small.sql(Shop.SLOTS + " WHERE pg_current_wal_lsn() - restart_lsn > 1e8"),
              "0"::equals);
      Jdbc.execute(forgotten, "COMMIT");
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }
}
