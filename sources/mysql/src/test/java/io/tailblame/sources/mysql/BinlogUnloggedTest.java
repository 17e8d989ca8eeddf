package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Changes that leave no event in the log, but leave a trace on the server. */
class BinlogUnloggedTest extends OnBinlog {
  @Test
  void writesThatAreReplicatedAndNotLoggedResetEveryReader() {
    try (ScratchMysql upstream = new ScratchMysql(flavour);
        ScratchMysql own =
            new ScratchMysql(flavour, "--binlog-format=ROW", "--log-slave-updates=0")) {
      upstream.sql("CREATE TABLE p (id INT PRIMARY KEY, v TEXT); INSERT INTO p VALUES (1, 'old')");
      own.follow(upstream);
      awaitValue(own, "old");
      MysqlBinlog binlog =
          MysqlBinlog.at(own.url() + "?assumePrimary=true")
              .user(ScratchMysql.USER)
              .watch("p", "id");
      Position before;
      try (OpenFeed feed = binlog.openFeed(Duration.ZERO)) {
        FeedReader reader = FeedReader.caughtUp(feed);
        upstream.sql("UPDATE p SET v = 'new'");
        awaitValue(own, "new");
        eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));

        own.sql("STOP REPLICA");
        var unused = reader.catchUp();
        before = reader.position();
      }

      upstream.sql("UPDATE p SET v = 'newer'");
      own.sql("START REPLICA");
      awaitValue(own, "newer");
      own.sql("STOP REPLICA");

      FeedReader returned = new FeedReader(open(binlog), before);
      assertThat(returned.catchUp()).contains(FeedReader.EVERYTHING);
      own.sql("DELETE FROM p");
      assertThat(returned.catchUp()).containsExactly("1");
    }
  }

  @Test
  void writesThatMariaDbReplicatesFromMysqlAndDoesNotLogResetTheFeed() {
    assumeOn(Flavour.MYSQL.name());
    String table = "CREATE TABLE p (id INT PRIMARY KEY, v TEXT) COLLATE utf8mb4_general_ci";
    try (ScratchMysql old =
            new ScratchMysql(
                flavour,
                "--character-set-server=utf8mb4",
                "--collation-server=utf8mb4_general_ci",
                "--binlog-checksum=NONE",
                "--gtid-mode=OFF",
                "--mysql-native-password=ON");
        ScratchMysql own = new ScratchMysql(Flavour.MARIADB, "--binlog-format=ROW")) {
      own.sql(table + "; CREATE USER follower");
      old.sql(
          table
              + "; CREATE USER copier IDENTIFIED WITH mysql_native_password BY '';"
              + " GRANT REPLICATION SLAVE ON *.* TO copier");
      String[] place = old.sql("SHOW BINARY LOG STATUS").split("\t", -1);
      own.sql(
          """
          CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %s, MASTER_USER = 'copier',
            MASTER_USE_GTID = no, MASTER_LOG_FILE = '%s', MASTER_LOG_POS = %s; START REPLICA"""
              .formatted(old.port(), place[0], place[1]));
      MysqlBinlog binlog = backendAt(own.url() + "?assumePrimary=true").binlog();
      own.sql(binlog.sql());
      FeedReader reader = FeedReader.caughtUp(open(binlog));

      old.sql("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci; INSERT INTO p VALUES (1, 'new')");
      awaitValue(own, "new");

      eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));
    }
  }

  /** The new log has one write of the old one's size, before any round can look. */
  @Test
  void aResetOfMysqlsLogThatHadToWaitHidesNoWrite() throws Exception {
    assumeOn(Flavour.MYSQL.name());
    String reset = "RESET BINARY LOGS AND GTIDS";
    String write = "UPDATE p SET v = '%s' WHERE id = 1";
    try (ScratchMysql own = new ScratchMysql(flavour, "--innodb-flush-log-at-trx-commit=0")) {
      own.sql("CREATE TABLE p (id INT PRIMARY KEY, v TEXT); INSERT INTO p VALUES (1, 'old')");
      own.sql("CREATE TABLE orders (n INT); INSERT INTO orders VALUES (1)");
      own.sql(reset + ";" + write.formatted("one"));
      Connection job = closing(own.connect());
      FeedReader reader =
          readerOf(MysqlBinlog.at(own.url()).user(ScratchMysql.USER).watch("p", "id"));
      var order = inBackground(() -> own.sql("UPDATE orders SET n = n + 1 + SLEEP(6)"));
      eventually()
          .until(() -> order.isDone() || own.sql("SHOW PROCESSLIST").contains("User sleep"));
      var written =
          inBackground(
              () -> catchThrowable(() -> Jdbc.execute(job, reset + ";" + write.formatted("two"))));
      eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));
      assumeTrue(own.sql("SELECT v FROM p").equals("one"), "the new epoch began too late");

      assertThat(written.join()).isNull();

      assertThat(reader.catchUp()).containsAnyOf("1", FeedReader.EVERYTHING);
    }
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
  }

  @Test
  void aLogThatMariaDbStartsAfreshWithNoCountResetsTheFeed() {
    assumeOn(Flavour.MARIADB.name());
    FeedReader reader = readerOf(binlog());

    assertThat(named(reader, "FLUSH MASTER; DELETE FROM p WHERE id = 2"))
        .contains(FeedReader.EVERYTHING);
  }

  @Test
  void theFeedStopsWhenMariaDbTurnsItsLogOff() throws IOException {
    assumeOn(Flavour.MARIADB.name());
    try (ScratchMysql own = new ScratchMysql(flavour, "--binlog-format=ROW")) {
      own.sql("CREATE TABLE p (id INT PRIMARY KEY)");
      OpenFeed feed = open(MysqlBinlog.at(own.url()).user(ScratchMysql.USER).watch("p", "id"));
      FeedReader.caughtUp(feed);
      // The server notes each new file under this name first.
      Files.createDirectory(Path.of(own.sql("SELECT @@log_bin_basename") + ".~rec~"));

      assertThatThrownBy(() -> own.sql("FLUSH BINARY LOGS"));

      eventually().until(() -> FeedReader.verdict(feed).contains("turned its binary log off"));
    }
  }

  private static void awaitValue(ScratchMysql server, String value) {
    eventually().ignoreExceptions().until(() -> server.sql("SELECT v FROM p").equals(value));
  }

  @Test
  void aViewThatADumpReplacesResetsTheFeed() {
    db.sql("CREATE VIEW catalog AS SELECT 1 AS id, 1 AS v");
    FeedReader reader = readerOf(binlog());

    assertThat(
            named(reader, "SET sql_log_bin = 0; CREATE OR REPLACE VIEW catalog AS SELECT * FROM p"))
        .contains(FeedReader.EVERYTHING);
    assertThat(named(reader, "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }

  @Test
  void aFunctionThatADumpMakesResetsTheFeed() {
    FeedReader reader = readerOf(binlog());

    assertThat(
            named(
                reader,
                "SET sql_log_bin = 0; CREATE FUNCTION tax() RETURNS INT DETERMINISTIC RETURN 7"))
        .contains(FeedReader.EVERYTHING);
  }

  @Test
  void aDumpOfRowsAloneResetsTheFeedByItsGtids() {
    assumeOn(Flavour.MYSQL.name());
    FeedReader reader = readerOf(binlog());

    assertThat(
            named(
                reader,
                """
                SET sql_log_bin = 0; SET GLOBAL gtid_purged = '+11111111-1111-1111-1111-111111111111:1-9';
                REPLACE INTO p VALUES (1, 'restored')"""))
        .contains(FeedReader.EVERYTHING);
    assertThat(named(reader, "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }
}
