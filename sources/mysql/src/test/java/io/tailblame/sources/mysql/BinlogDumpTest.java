package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server that has GTIDs loads a dump of {@code mysqldump}'s with logging off. */
class BinlogDumpTest extends OnBinlog {
  /** These lines are as mysqldump 8.4 writes them. */
  private static final String OPENING =
      "SET @MYSQLDUMP_TEMP_LOG_BIN = @@SESSION.SQL_LOG_BIN; SET @@SESSION.SQL_LOG_BIN= 0;";

  private static final String CLOSING = "SET @@SESSION.SQL_LOG_BIN = @MYSQLDUMP_TEMP_LOG_BIN;";
  private static final String ROW = "REPLACE INTO p VALUES (1, 'restored');";
  private static final String FROM_ELSEWHERE = "USE mysql;" + OPENING + "USE shop;" + ROW + CLOSING;

  @BeforeEach
  void skipMariaDbWhoseDumpsAreLogged() {
    assumeOn(Flavour.MYSQL.name());
  }

  /** The loader stays connected, as one does that reads the dump with {@code source}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE p; CREATE TABLE p (id INT PRIMARY KEY, v LONGTEXT)",
        "SET @@GLOBAL.GTID_PURGED='+22222222-2222-2222-2222-222222222222:1-9'",
        "DO 'rows alone, and no GTIDs'"
      })
  void whatWasReadWhileADumpLoadedIsDropped(String firstStep) throws Exception {
    OpenFeed feed = open(binlog());
    Position before = FeedReader.caughtUp(feed).position();
    Connection loader = closing(db.connect());

    Jdbc.execute(loader, OPENING + firstStep);
    Thread.sleep(1500);
    FeedReader reader = new FeedReader(feed, requireNonNullElse(latest(feed), before));
    Jdbc.execute(loader, ROW + CLOSING);

    assertThat(reader.catchUp()).contains(FeedReader.EVERYTHING);
    assertThat(named(reader, "DELETE FROM p WHERE id = 1")).containsExactly("1");
  }

  @Test
  void aFeedThatStartsDuringALoadWaitsUntilTheLoaderHasGone() throws SQLException {
    OpenFeed feed;
    try (Connection loader = db.connect()) {
      Jdbc.execute(loader, OPENING);
      feed = open(binlog());

      assertThat(FeedReader.verdict(feed)).contains("a dump is being loaded");
    }
    assertThat(named(FeedReader.caughtUp(feed), "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }

  @Test
  void rowsThatWereLoadedWhileNoFeedRanResetItsReaders() {
    Position before;
    try (OpenFeed feed = binlog().openFeed(Duration.ZERO)) {
      before = FeedReader.caughtUp(feed).position();
    }
    db.sql(OPENING + ROW + CLOSING);

    assertThat(new FeedReader(open(binlog()), before).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void rowsThatALoaderBroughtFromAnotherDatabaseResetTheFeed() {
    FeedReader reader = readerOf(binlog());

    assertThat(named(reader, FROM_ELSEWHERE)).contains(FeedReader.EVERYTHING);
  }

  @Test
  void rowsThatALoaderBroughtFromAnotherDatabaseWhileNoFeedRanResetItsReaders() {
    Position before;
    try (OpenFeed feed = binlog().openFeed(Duration.ZERO)) {
      before = FeedReader.caughtUp(feed).position();
    }
    db.sql(FROM_ELSEWHERE);

    assertThat(new FeedReader(open(binlog()), before).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void anAppThatChangesDatabaseCostsNothing() {
    FeedReader reader = readerOf(binlog());

    assertThat(named(reader, "USE mysql; USE shop; DELETE FROM p WHERE id = 2"))
        .containsExactly("2");
  }

  @Test
  void anAgentThatKeepsItsOwnLoggingOffCostsNothing() throws SQLException {
    Jdbc.execute(closing(db.connect()), "SET sql_log_bin = 0");
    FeedReader reader = readerOf(binlog());

    assertThat(
            named(reader, "SET sql_log_bin = 0; SET sql_log_bin = 1; DELETE FROM p WHERE id = 2"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"events_statements_summary_by_digest", "user_variables_by_thread"})
  void aUserWhoCannotSeeLoadsIsToldTheCure(String table) {
    db.sql("REVOKE SELECT ON performance_schema." + table + " FROM follower");

    assertThat(FeedReader.verdict(open(binlog()))).contains("performance_schema", "tailblame sql");
    assertThatThrownBy(binlog()::check).hasMessageContaining("performance_schema");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-digests-size=5", "=OFF", "-consumer-statements-digest=OFF"})
  void aDumpIsSeenThoughNoDigestCountsIt(String setting) {
    try (ScratchMysql own = new ScratchMysql(flavour, "--performance-schema" + setting)) {
      own.sql(
          """
          CREATE TABLE p (id INT PRIMARY KEY, v TEXT); CREATE USER follower;
          GRANT SELECT, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO follower;
          SELECT 1 AS a; SELECT 1 AS b; SELECT 1 AS c; SELECT 1 AS d; SELECT 1 AS e""");
      FeedReader reader = readerOf(backendAt(own.url()).binlog());
      own.sql("INSERT INTO p VALUES (2, 'logged')");
      assertThat(reader.catchUp()).containsExactly("2");

      own.sql(OPENING + "LOCK TABLES p WRITE;" + ROW + "UNLOCK TABLES;" + CLOSING);
      assertThat(reader.catchUp()).contains(FeedReader.EVERYTHING);

      own.sql(OPENING + ROW + "ALTER TABLE p ENABLE KEYS;" + CLOSING);
      assertThat(reader.catchUp()).contains(FeedReader.EVERYTHING);
    }
  }

  @Test
  @ExpectedToFail(
      value = "nothing that the feed reads counts such a write",
      withExceptions = AssertionError.class)
  void aWriteOfAnotherLoaderThatTurnsLoggingOffIsSeen() {
    assertThat(named(readerOf(binlog()), "SET sql_log_bin = 0;" + ROW)).isNotEmpty();
  }

  @Test
  void aServerWithNoPerformanceSchemaIsFollowedWithNoRightToIt() {
    try (ScratchMysql own = new ScratchMysql(flavour, "--performance-schema=OFF")) {
      own.sql(
          """
          CREATE TABLE p (id INT PRIMARY KEY, v TEXT); CREATE USER follower;
          GRANT SELECT ON p TO follower; GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO follower""");
      FeedReader reader = readerOf(backendAt(own.url()).binlog());

      own.sql(ROW);

      assertThat(reader.catchUp()).containsExactly("1");
    }
  }
}
