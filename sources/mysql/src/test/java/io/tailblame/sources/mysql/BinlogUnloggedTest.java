package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
        if (flavour == Flavour.MARIADB) {
          assertThat(FeedReader.verdict(feed)).contains("turn log_slave_updates on");
        } else {
          FeedReader reader = FeedReader.caughtUp(feed);
          upstream.sql("UPDATE p SET v = 'new'");
          awaitValue(own, "new");
          eventually().until(() -> reader.catchUp().contains(FeedReader.EVERYTHING));
        }
        own.sql("STOP REPLICA");
        before = FeedReader.caughtUp(feed).position();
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
