package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tailblame.data.Key;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchMysql;
import java.math.BigInteger;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowFetchTest extends EachFlavour {
  private static final String MISSPELT = "failed: the table spells this key in another way";

  private List<String> fetch(TableColumns table, Outcomes batch) {
    try (OpenSource source =
        backendAt(db.url()).user(ScratchMysql.USER).table(table).openSource()) {
      return batch.from(source);
    }
  }

  private List<String> fetchFromT(String... keys) {
    return fetch(TableColumns.column("t", "k", "v"), Outcomes.of(keys));
  }

  @Test
  void columnsOfEveryTypeGiveTheSameJsonOnBothServers() {
    db.sql(
        """
        SET time_zone = '+02:00';
        CREATE TABLE `order` (k INT PRIMARY KEY, `a b` VARCHAR(9) CHARACTER SET latin1, z INT(5) ZEROFILL,
          big BIGINT UNSIGNED, d DECIMAL(6, 2), f FLOAT, b BIT(1), yes BOOL, bin BLOB, j JSON, day DATE,
          dt DATETIME(3), ts TIMESTAMP NULL, t TIME, y YEAR, e ENUM('x'), nothing TEXT);
        INSERT INTO `order` VALUES (1, 'é"', 7, 18446744073709551615, 1.5, 0.1, 1, TRUE, x'ff00', '{"n": [1]}',
          '2024-02-29', '2024-03-31 02:30:00.25', '2024-01-01 02:00:00', '-30:00:00', 2024, 'x', NULL)
        """);
    String[] columns = "`a b`,z,big,d,f,b,yes,bin,j,day,dt,ts,t,y,e,nothing".split(",");

    assertThat(fetch(TableColumns.json("shop.order", "k", columns), Outcomes.of("1", "2")))
        .containsExactly(
            """
            {"a b":"é\\"","z":7,"big":18446744073709551615,"d":1.50,"f":0.1,"b":1,"yes":1,"bin":"/wA=",\
            "j":{"n": [1]},"day":"2024-02-29","dt":"2024-03-31T02:30:00.25","ts":"2024-01-01T00:00:00",\
            "t":"-30:00:00","y":2024,"e":"x","nothing":null}""",
            Outcomes.NOT_FOUND);
    for (String column : columns) {
      assertThat(fetch(TableColumns.column("order", "k", column), Outcomes.of("1")).get(0))
          .doesNotContain("failed", "lost");
    }
  }

  @Test
  void aConnectionThatTheServerHasJustClosedFailsNoFetch() {
    String sessions = "SELECT id FROM information_schema.processlist WHERE user = 'follower'";
    try (OpenSource source = backendAt(db.url()).connections(1).openSource()) {
      for (int round = 0; round < 3; round++) {
        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
        for (String id : db.sql(sessions).lines().toList()) {
          var unused = catchThrowable(() -> db.sql("KILL " + id)); // It may have ended.
          while (!db.sql(sessions + " AND id = " + id).isEmpty()) {
            Thread.onSpinWait();
          }
        }
      }
    }
  }

  @Test
  void aKeyThatTheCollationTakesForAnotherFailsWhateverItsBatch() {
    db.sql(
        "CREATE TABLE t (k VARCHAR(9) CHARACTER SET latin1 PRIMARY KEY, v TEXT); INSERT INTO t VALUES ('sku17', 'a'), ('é', 'b'), ('n', NULL)");

    assertThat(fetchFromT("SKU17")).containsExactly(MISSPELT);
    assertThat(fetchFromT("sku17", "SKU17", "sku17 ", "é", "' OR ''='\\", "n"))
        .containsExactly("a", MISSPELT, MISSPELT, "b", Outcomes.NOT_FOUND, Outcomes.NOT_FOUND);
    assertThat(fetchFromT("sku17", "три"))
        .containsExactly("a", "failed: the key's column cannot hold this key");
  }

  @Test
  void aKeyThatIsNoTimeHidesNoOtherRowOfItsBatch() {
    db.sql(
        "CREATE TABLE t (k TIME PRIMARY KEY, v TEXT); INSERT INTO t VALUES ('09:30:00', 'a'), ('-838:59:59', 'b')");

    assertThat(fetchFromT("09:30:00", "undefined", "25:61:00", "-838:59:59"))
        .containsExactly("a", Outcomes.NOT_FOUND, Outcomes.NOT_FOUND, "b");
  }

  @Test
  void aNumberIsFoundOnlyByItsOwnDigits() {
    db.sql(
        "CREATE TABLE t (k BIGINT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (7, 'a'), (9007199254740993, 'b')");

    assertThat(fetchFromT("7", "07", "7x", "8"))
        .containsExactly("a", MISSPELT, MISSPELT, Outcomes.NOT_FOUND);
    assertThat(fetchFromT("9007199254740992", "8")).containsOnly(Outcomes.NOT_FOUND);
    assertThat(fetchFromT("9007199254740993", "8")).containsExactly("b", Outcomes.NOT_FOUND);
  }

  @Test
  void aBinaryKeyIsFoundByItsBytes() {
    db.sql(
        "CREATE TABLE t (k VARBINARY(2) PRIMARY KEY, v TEXT); INSERT INTO t VALUES (x'ff27', 'a')");
    Outcomes batch = new Outcomes(List.of(Key.wrap(new byte[] {-1, '\''}), Key.of("b")));

    assertThat(fetch(TableColumns.column("t", "k", "v"), batch))
        .containsExactly("a", Outcomes.NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({"BIT(8), 65", "FLOAT, 0.1"})
  void aKeyColumnThatTextCannotMatchIsAnErrorAndNeverNotFound(String type, String key) {
    db.sql(
        "CREATE TABLE t (k %s PRIMARY KEY, v TEXT); INSERT INTO t VALUES (%s, 'a')"
            .formatted(type, key));

    assertThat(fetchFromT(key).get(0)).startsWith("failed: the key's column is a");
  }

  @ParameterizedTest
  @CsvSource({"utf8mb4, utf8mb4_unicode_ci", "utf8mb4, utf8mb4_bin", "latin1, latin1_swedish_ci"})
  void aViewMayJoinNumbersIntoItsKeyWhateverItsMakersCollation(String charset, String collation) {
    db.sql(
        "SET NAMES %s COLLATE %s; CREATE VIEW t AS SELECT CONCAT(id, ':', id * 2) AS k, v FROM p"
            .formatted(charset, collation));

    assertThat(fetchFromT("1:2")).containsExactly("old");
    assertThat(fetchFromT("1:2", "2:4", "3:3")).containsExactly("old", "old", Outcomes.NOT_FOUND);
    Outcomes withJunk =
        new Outcomes(List.of(Key.of("1:2"), Key.of("три"), Key.wrap(new byte[] {-1})));
    assertThat(fetch(TableColumns.column("t", "k", "v"), withJunk).get(0)).isEqualTo("old");
  }

  @Test
  void aViewMayBeReplacedByOneThatJoinsNumbersIntoItsKey() {
    db.sql(
        "CREATE TABLE named (k VARCHAR(9) PRIMARY KEY, v TEXT); CREATE VIEW t AS SELECT * FROM named");
    try (OpenSource source =
        backendAt(db.url())
            .user(ScratchMysql.USER)
            .table(TableColumns.column("t", "k", "v"))
            .openSource()) {
      var unused = Outcomes.of("1:2").from(source);
      db.sql(
          "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci; CREATE OR REPLACE VIEW t AS SELECT CONCAT(id, ':', id * 2) AS k, v FROM p");

      assertThat(Outcomes.of("1:2").from(source)).containsExactly("old");
    }
  }

  @Test
  void aViewThatGroupsMayJoinNumbersIntoItsKey() {
    db.sql(
        "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci; CREATE VIEW t AS SELECT CONCAT('p', id) AS k, MAX(v) AS v FROM p GROUP BY k");

    assertThat(fetchFromT("p1", "P2", "p9")).containsExactly("old", MISSPELT, Outcomes.NOT_FOUND);
  }

  @Test
  void aKeyWithSeveralRowsFailsAlone() {
    db.sql(
        "CREATE TABLE t (k INT, v TEXT); INSERT INTO t VALUES (1, 'a'), (1, 'a'), (1, 'b'), (2, 'c')");

    assertThat(fetchFromT("1", "2", "3"))
        .containsExactly(
            "failed: the table has several rows for this key", "c", Outcomes.NOT_FOUND);
  }

  @Test
  void aValueThatIsTooLargeFailsAlone() {
    db.sql("UPDATE p SET v = REPEAT('x', 17 << 20) WHERE id = 1");

    assertThat(fetch(ROWS, Outcomes.of("1", "2")))
        .containsExactly("failed: " + Job.TOO_LARGE, "old");
  }

  @Test
  void aBatchReadsOnlyItsOwnRows() {
    db.sql("INSERT INTO p SELECT id + (SELECT MAX(id) FROM p), v FROM p;".repeat(13));
    long before = rowsScanned();

    assertThat(fetch(ROWS, Outcomes.of("1", "20000", "24000"))).containsOnly("old");
    assertThat(rowsScanned() - before).isLessThan(10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          DECIMAL(20, 0) PRIMARY KEY   # 900000000000000000
          BIGINT UNSIGNED PRIMARY KEY  # 9223372036854775806
          INT PRIMARY KEY              # 1000000
          MEDIUMINT UNSIGNED UNIQUE    # 16000000
          VARCHAR(8) PRIMARY KEY       # 1000000
          VARBINARY(8) PRIMARY KEY     # 1000000
          VARCHAR(99), INDEX (k(6))    # 1000000
          """)
  void junkInABatchHidesNoRowAndCausesNoScan(String column, BigInteger base) {
    db.sql("INSERT INTO p SELECT id + (SELECT MAX(id) FROM p), v FROM p;".repeat(13));
    db.sql(
        "CREATE TABLE t (k %s, v INT); INSERT INTO t SELECT %s + CAST(id AS UNSIGNED), id FROM p; ANALYZE TABLE t"
            .formatted(column, base));
    Stream<String> good =
        Stream.of(1, 2, 3, 4).map(n -> base.add(BigInteger.valueOf(n)).toString());
    Stream<String> junk = Stream.of("-1", "1.5", "x", "99999999999", "9".repeat(70));
    long before = rowsScanned();

    List<String> answers = fetchFromT(Stream.concat(good, junk).toArray(String[]::new));
    assertThat(answers.subList(0, 4)).containsExactly("1", "2", "3", "4");
    assertThat(answers.subList(4, 9)).containsOnly(Outcomes.NOT_FOUND);
    assertThat(rowsScanned() - before).isLessThan(10_000);
  }

  /** The last step of an online schema change is such a rename. */
  @Test
  void aTableThatTheServerTakesForEmptyIsNotScanned() {
    db.sql(
        """
        CREATE TABLE copy (id BIGINT PRIMARY KEY, v TEXT) STATS_AUTO_RECALC = 0;
        INSERT INTO copy SELECT ROW_NUMBER() OVER (), 'copied' FROM p a, p b, p c, p d, p e, p f, p g, p h;
        FLUSH TABLES copy; RENAME TABLE p TO gone, copy TO p""");
    try (OpenSource source = backendAt(db.url()).openSource()) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("copied");
      long before = rowsScanned();

      assertThat(Outcomes.of("2", "30", "400", "5000", "6", "70", "800", "9", "10").from(source))
          .containsOnly("copied");
      assertThat(rowsScanned() - before).isLessThan(5000);
    }
  }

  @Test
  void aKeysIndexMayBeReplacedHiddenOrDroppedWithNoFailedLookup() {
    db.sql("ALTER TABLE p DROP PRIMARY KEY, ADD INDEX `a ``?` (id)");
    try (OpenSource source = backendAt(db.url()).openSource()) {
      for (String change :
          List.of(
              "FORCE",
              "DROP INDEX `a ``?`, ADD INDEX b (id)",
              "ALTER INDEX b /*!80000 INVISIBLE */ /*M! IGNORED */",
              "DROP INDEX b")) {
        db.sql("ALTER TABLE p " + change);

        assertThat(Outcomes.of("1").from(source)).as(change).containsExactly("old");
      }
    }
  }

  private long rowsScanned() {
    return db.sql("SHOW GLOBAL STATUS LIKE 'Handler_read%next'")
        .lines()
        .mapToLong(line -> Long.parseLong(line.split("\t", -1)[1]))
        .sum();
  }

  @Test
  void aKeyIsFoundAsSoonAsItsColumnHasBeenWidened() {
    try (OpenSource source = backendAt(db.url()).openSource()) {
      assertThat(Outcomes.of("5000000000").from(source)).containsExactly(Outcomes.NOT_FOUND);
      db.sql("ALTER TABLE p MODIFY id BIGINT; INSERT INTO p VALUES (5000000000, 'wide')");

      assertThat(Outcomes.of("5000000000").from(source)).containsExactly("wide");
    }
  }

  @Test
  void aTimeWithAZeroDayOrMonthIsGivenAsItIsStored() {
    db.sql(
        """
        SET sql_mode = ''; CREATE TABLE t (k INT PRIMARY KEY, v DATETIME(3));
        INSERT INTO t VALUES (1, '2024-05-00 10:00:00'), (2, '0000-00-00 00:00:00')
        """);

    assertThat(fetchFromT("1", "2")).containsExactly("2024-05-00T10:00:00", "0000-00-00T00:00:00");
  }

  @Test
  void aWrongNameIsAnErrorThatNamesItAndNeverNotFound() {
    assertThat(fetchFromT("1").get(0)).startsWith("failed").contains("shop.t");
    assertThat(fetch(TableColumns.json("p", "id", "typo"), Outcomes.of("9")).get(0))
        .startsWith("failed")
        .contains("typo");
    assertThatThrownBy(
            () -> backendAt(db.url()).table(TableColumns.json("p; DROP TABLE p", "id", "v")))
        .hasMessageContaining("one name");
    assertThatThrownBy(() -> MysqlBackend.at("jdbc:mysql://a,b/shop?password=secret"))
        .hasMessageContaining("one host")
        .hasMessageNotContaining("secret");
  }

  @Test
  void anUncommittedWriteIsNotReadWhateverTheServersDefault() throws Exception {
    db.sql("SET GLOBAL TRANSACTION ISOLATION LEVEL READ UNCOMMITTED");
    try (Connection writer = db.connect()) {
      Jdbc.execute(writer, "BEGIN; UPDATE p SET v = 'dirty'");

      assertThat(fetch(ROWS, Outcomes.of("1"))).containsExactly("old");
    } finally {
      db.sql("SET GLOBAL TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    }
  }

  @Test
  void aFetchKeepsNoLockThoughTheServerTurnsAutocommitOff() {
    db.sql("SET GLOBAL init_connect = 'SET autocommit = 0'");
    try (OpenSource source = backendAt(db.url()).openSource()) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("old");

      assertThat(db.sql("SET lock_wait_timeout = 5; ALTER TABLE p ADD w INT")).isEmpty();
    } finally {
      db.sql("SET GLOBAL init_connect = ''");
    }
  }

  @Test
  void theServerEndsAFetchThatWaitsForALock() throws Exception {
    try (Connection migration = db.connect();
        OpenSource source = backendAt(db.url()).openSource()) {
      Outcomes.of("1").from(source);
      Jdbc.execute(migration, "LOCK TABLES p WRITE");

      assertThat(Outcomes.of("1").lasting(Duration.ofSeconds(3)).faultsFrom(source))
          .containsExactly(Fault.OVERLOAD);
    }
  }
}
