package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import io.tailblame.sources.testkit.SelfSigned;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the feed refuses at its start, and how it says so. */
class BinlogCheckTest extends OnBinlog {
  private static final String PADDED_PARENT =
      """
      CREATE TABLE padded (id INT ZEROFILL PRIMARY KEY);
      CREATE TABLE t (k INT UNSIGNED, FOREIGN KEY (k) REFERENCES padded (id) ON DELETE CASCADE)""";

  @Test
  void oneMessageNamesEachMissingSettingAndRight() {
    try (ScratchMysql plain =
        new ScratchMysql(
            flavour,
            "--skip-log-bin",
            "--binlog-format=MIXED",
            flavour == Flavour.MYSQL ? "--gtid-mode=OFF" : "--skip-name-resolve")) {
      plain.sql(
          "CREATE TABLE p (id INT); CREATE TABLE t (id INT); CREATE USER follower; GRANT SELECT ON t TO follower");
      MysqlBinlog binlog = backendAt(plain.url()).binlog();

      String verdict = FeedReader.verdict(open(binlog));

      assertThat(verdict)
          .contains("log_bin", "binlog_format = ROW", "REPLICATION CLIENT", "REPLICATION SLAVE")
          .contains("the table p is missing, or the user lacks SELECT");
      assertThat(verdict.contains("gtid_mode = ON")).isEqualTo(flavour == Flavour.MYSQL);
      assertThatThrownBy(binlog::check).hasMessage(verdict);
    }
  }

  @Test
  void theFeedStartsByItselfOnceTheRightToReadTheLogIsGranted() throws Exception {
    db.sql("REVOKE REPLICATION SLAVE ON *.* FROM follower");
    OpenFeed feed = open(binlog());
    assertThat(FeedReader.verdict(feed)).contains("lacks REPLICATION SLAVE", "tailblame sql");
    assertThatThrownBy(binlog()::check).hasMessageContaining("lacks REPLICATION SLAVE");

    db.sql(binlog().sql());

    binlog().check();
    assertThat(named(FeedReader.caughtUp(feed), "DELETE FROM p WHERE id = 1")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          BOTH    # CREATE TABLE t (k INT, p INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)  # watch p so that
          BOTH    # CREATE TABLE t (k INT, p INT, FOREIGN KEY (p) REFERENCES p (id) ON UPDATE SET NULL) # watch p so that
          BOTH    # CREATE TABLE t (k INT PRIMARY KEY, up INT, CONSTRAINT `a``) b` FOREIGN KEY (up) REFERENCES t (k) ON DELETE CASCADE) # watch t so that
          BOTH    # CREATE TABLE t (k VARCHAR(9))                        # write exact
          MARIADB # CREATE TABLE t (k CHAR(9) COLLATE utf8mb4_thai_520_w2) # write exact
          MYSQL   # CREATE TABLE t (k CHAR(9) COLLATE utf8mb4_0900_as_cs)  # write exact
          BOTH    # CREATE TABLE t (k DATETIME)                          # must be a whole number
          BOTH    # CREATE TABLE t (a INT)                               # has no column k
          BOTH    # CREATE TABLE t (a INT, k INT AS (a) VIRTUAL)         # is virtual
          BOTH    # CREATE TABLE t (k INT) ENGINE = MyISAM               # must be an InnoDB table
          BOTH    # CREATE VIEW t AS SELECT id AS k FROM p               # watch the tables behind it
          BOTH    # CREATE TABLE t (a INT PRIMARY KEY, k INT); SET GLOBAL binlog_row_image = MINIMAL # binlog_row_image = FULL
          MARIADB # CREATE TABLE t (k INT, a DATE AS (CURDATE()))        # can change with no write
          MARIADB # SET GLOBAL mysql56_temporal_format = OFF; CREATE TABLE t (a TIME(3), k INT); SET GLOBAL mysql56_temporal_format = ON # ALTER TABLE t FORCE
          """)
  void aTableWhoseChangesTheLogWouldHideIsRefused(String where, String table, String fix) {
    assumeOn(where);
    db.sql(table);

    assertThat(FeedReader.verdict(open(watching("t", "k")))).contains(fix);
  }

  @Test
  void aCascadeFromAColumnThatPrintsAnotherWayIsRefused() {
    db.sql(PADDED_PARENT);
    MysqlBinlog both = watching("t", "k").watch("padded", "id");
    db.sql(both.sql());

    assertThat(FeedReader.verdict(open(both))).contains("columns that print alike");
  }

  @Test
  void aChangeTableRefusesSuchACascadeToo() {
    db.sql(PADDED_PARENT);
    db.sql(paddedChangeTable().sql());

    assertThat(verdictOnPaddedChangeTable()).contains("foreign key", "columns that print alike");
  }

  @Test
  void aChangeTableTakesACascadeBetweenColumnsThatArePaddedAlike() {
    db.sql(PADDED_PARENT.replace("INT UNSIGNED", "INT ZEROFILL"));
    db.sql(paddedChangeTable().sql());

    assertThat(verdictOnPaddedChangeTable()).isEqualTo(FeedReader.FOLLOWED);
  }

  @Test
  void aChangeTableOfTheLastReleaseRefusesSuchACascadeIfItsReaderSeesBothColumns() {
    db.sql(PADDED_PARENT);
    db.sql(paddedChangeTable().sql().replace(", COLUMN_TYPE\n", "\n"));
    db.sql("GRANT SELECT ON t TO follower; GRANT SELECT ON padded TO follower");

    assertThat(verdictOnPaddedChangeTable()).contains("foreign key", "columns that print alike");
  }

  @Test
  void aChangeTableOfTheLastReleaseStillTakesAnOrdinaryCascade() {
    db.sql(PADDED_PARENT.replace("ZEROFILL", "UNSIGNED"));
    db.sql(paddedChangeTable().sql().replace(", COLUMN_TYPE\n", "\n"));

    assertThat(verdictOnPaddedChangeTable()).isEqualTo(FeedReader.FOLLOWED);
  }

  private MysqlChangeTable paddedChangeTable() {
    return MysqlChangeTable.at(db.url(), "changes")
        .user("follower")
        .watch("t", "k")
        .watch("padded", "id");
  }

  private String verdictOnPaddedChangeTable() {
    return FeedReader.verdict(
        closing(Follower.start("changes", paddedChangeTable().sessions(Duration.ZERO))));
  }

  @Test
  void aCascadeThatIsAddedLaterStopsTheFeed() {
    db.sql("CREATE TABLE t (k INT, p INT, FOREIGN KEY (p) REFERENCES p (id))");
    OpenFeed feed = open(watching("t", "k"));
    FeedReader.caughtUp(feed);

    db.sql("ALTER TABLE t ADD FOREIGN KEY (k) REFERENCES p (id) ON DELETE CASCADE");

    FeedReader.awaitRefusal(feed, "watch p so that");
  }

  @Test
  void aServerThatFiltersItsLogIsRefused() {
    try (ScratchMysql filtering =
        new ScratchMysql(flavour, "--binlog-do-db=shop", "--binlog-format=ROW")) {
      filtering.sql("CREATE TABLE p (id INT)");
      MysqlBinlog binlog = backendAt(filtering.url()).user(ScratchMysql.USER).binlog();

      assertThatThrownBy(binlog::check).hasMessageStartingWith("binlog_do_db");
    }
  }

  @Test
  void theLogIsReadOverTlsFromAServerWhoseCertificateIsChecked(@TempDir Path files)
      throws Exception {
    Path certificate = files.resolve("certificate.pem");
    Path stranger = files.resolve("stranger.pem");
    Path key = files.resolve("key.pem");
    new SelfSigned().writePem(stranger, key);
    new SelfSigned().writePem(certificate, key);
    try (ScratchMysql secure =
        new ScratchMysql(
            flavour, "--ssl-cert=" + certificate, "--ssl-key=" + key, "--binlog-format=ROW")) {
      secure.sql("CREATE TABLE p (id INT); CREATE USER follower IDENTIFIED BY 'pw' REQUIRE SSL");
      String url = secure.url() + "?sslMode=verify-full&serverSslCert=";
      MysqlBinlog binlog = backendAt(url + certificate).password("pw").binlog();
      secure.sql(binlog.sql());
      FeedReader reader = readerOf(binlog);

      secure.sql("INSERT INTO p VALUES (7)");

      assertThat(reader.catchUp()).containsExactly("7");
      assertThat(FeedReader.verdict(open(backendAt(url + stranger).password("pw").binlog())))
          .containsIgnoringCase("cert");
    }
  }
}
