package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import java.sql.Connection;
import java.util.HexFormat;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which keys each kind of write names. */
class BinlogKeysTest extends OnBinlog {
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          BOTH    # TINYINT                            # (-128), (127)
          BOTH    # TINYINT UNSIGNED                   # (0), (255)
          BOTH    # SMALLINT UNSIGNED                  # (65535)
          BOTH    # MEDIUMINT                          # (-8388608), (8388607)
          BOTH    # MEDIUMINT UNSIGNED                 # (16777215)
          BOTH    # INT UNSIGNED                       # (4294967295)
          BOTH    # INT(5) ZEROFILL                    # (7), (1234567)
          BOTH    # BIGINT                             # (-9223372036854775808)
          BOTH    # BIGINT UNSIGNED                    # (18446744073709551615)
          BOTH    # DECIMAL(30,11)                     # (-1234567890123.5), (0), (0.00000000001)
          BOTH    # DECIMAL(20)                        # (10000000000), (0)
          BOTH    # DECIMAL(6,2) ZEROFILL              # (1.5)
          BOTH    # DECIMAL(2,2)                       # (0.5), (-0.25)
          BOTH    # CHAR(9)                            # ('a  '), (''), ('né🙂')
          BOTH    # CHAR(200)                          # (REPEAT('é', 200))
          BOTH    # VARCHAR(300)                       # ('a  '), (REPEAT('x', 300))
          BOTH    # VARCHAR(9) CHARACTER SET latin1    # ('plain'), ('€é'), (x'81')
          BOTH    # VARCHAR(9) CHARACTER SET sjis      # ('plain'), ('表~')
          BOTH    # CHAR(9) CHARACTER SET utf16        # ('plain '), ('né')
          BOTH    # TEXT                               # ('text')
          BOTH    # BINARY(4)                          # ('a'), ('ab  ')
          BOTH    # VARBINARY(4)                       # (x'6100')
          BOTH    # LONGBLOB                           # (x'6100'), ('né')
          BOTH    # ENUM('a', 'it''s', 'b,é')          # ('a'), ('it''s'), ('b,é')
          BOTH    # DATE                               # ('2024-02-29'), ('0000-00-00'), ('0999-12-00')
          BOTH    # YEAR                               # (2024), (0)
          MARIADB # UUID                               # ('123e4567-e89b-12d3-a456-426614174000'), ('00112233-4455-4677-8899-aabbccdd0000')
          """)
  void aKeyIsSpeltAsAQueryGivesIt(String where, String type, String values) throws Exception {
    assumeOn(where);
    db.sql("CREATE TABLE t (before_it TEXT, k %s)".formatted(type));
    FeedReader reader = readerOf(watching("t", "exact k"));

    Set<String> named = named(reader, "SET sql_mode = ''; INSERT INTO t (k) VALUES " + values);

    try (Connection connection = db.connect()) {
      assertThat(named)
          .containsExactlyInAnyOrderElementsOf(
              Jdbc.rows(connection, "SELECT HEX(%s) FROM t".formatted(MysqlText.bytesOf("k")))
                  .stream()
                  .map(row -> Key.wrap(HexFormat.of().parseHex(row.get(0))).toString())
                  .toList());
    }
  }

  @Test
  void aKeyIsFoundAfterColumnsOfEveryOtherType() {
    db.sql(
        """
        CREATE TABLE t (a BIT(13), b FLOAT, c DOUBLE, d TIME(3), e TIME, f DATETIME(6), g TIMESTAMP(1) NULL, h SET('x', 'y'),
          i JSON, j POINT, l MEDIUMBLOB, m INT AS (k + 1) VIRTUAL, n INT INVISIBLE /*M! , o TEXT COMPRESSED, p VARCHAR(255) COMPRESSED, q INET6 */,
          k INT PRIMARY KEY)""");
    FeedReader reader = readerOf(watching("t", "k"));

    assertThat(
            named(
                reader,
                """
                SET sql_mode = '';
                INSERT INTO t (a, b, c, d, e, f, g, h, i, j, l /*M! , o, p, q */, k)
                VALUES (5, 1, 2, '-838:59:58.5', '-1:00', '0000-00-00', NOW(), 'x,y', '[1]', POINT(1, 2), REPEAT('x', 100000)
                  /*M! , REPEAT('x', 999), REPEAT('x', 255), '::1' */, 7);
                INSERT INTO t (k) VALUES (8)"""))
        .containsExactly("7", "8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          MYSQL   # CREATE TABLE t (a INT, INDEX ((a + 1))); ALTER TABLE t ADD k INT
          MYSQL   # SET sql_generate_invisible_primary_key = ON; CREATE TABLE t (a INT, k INT)
          MARIADB # CREATE TABLE t (a INT) WITH SYSTEM VERSIONING; SET system_versioning_alter_history = KEEP; ALTER TABLE t ADD k INT
          MARIADB # CREATE TABLE t (a INT, b TEXT, UNIQUE (b)); ALTER TABLE t ADD k INT
          BOTH    # CREATE TABLE t (a INT, b INT); ALTER TABLE t ADD k INT FIRST, DROP b
          BOTH    # CREATE TABLE t (a INT, k INT) PARTITION BY HASH (k) PARTITIONS 3
          """)
  void columnsThatTheServerHidesOrMovesDoNotShiftTheKey(String where, String table) {
    assumeOn(where);
    db.sql(table);
    FeedReader reader = readerOf(watching("t", "k"));

    assertThat(named(reader, "INSERT INTO t (a, k) VALUES (1, 7); UPDATE t SET k = 8"))
        .containsExactly("7", "8");
  }

  @Test
  void templatesNameKeysGroupsOrEverythingAndANullNamesNothing() {
    db.sql("CREATE TABLE t (a INT, b INT); CREATE TABLE g LIKE t; CREATE TABLE e LIKE t");
    MysqlBinlog binlog = watching("t", "$b:$a").watch("g", "{$a}*").watch("e", "*");
    db.sql(binlog.sql());
    FeedReader reader = readerOf(binlog);

    assertThat(named(reader, "INSERT INTO t VALUES (1, 2), (3, NULL); INSERT INTO g VALUES (4, 5)"))
        .containsExactly("2:1", "{4}*");
    assertThat(named(reader, "INSERT INTO e VALUES (1, 2)")).containsExactly("{}*");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          BOTH    # SET binlog_row_image = MINIMAL; UPDATE p SET id = 4 WHERE id = 1; UPDATE p SET v = 'new' WHERE id = 4
          BOTH    # SET binlog_row_image = NOBLOB; UPDATE p SET id = 4 WHERE id = 1
          BOTH    # UPDATE p SET id = 4, v = REPEAT('x', 20000000) WHERE id = 1
          BOTH    # FLUSH BINARY LOGS; DELETE FROM p WHERE id = 1; FLUSH BINARY LOGS; INSERT INTO p VALUES (4, '')
          BOTH    # SET GLOBAL binlog_checksum = NONE; DELETE FROM p WHERE id = 1; SET GLOBAL binlog_checksum = CRC32; INSERT INTO p VALUES (4, '')
          BOTH    # XA START 'x'; UPDATE p SET id = 4 WHERE id = 1; XA END 'x'; XA COMMIT 'x' ONE PHASE
          BOTH    # CREATE TABLE t (a INT); CREATE TRIGGER t AFTER INSERT ON t FOR EACH ROW SET @a = 1; UPDATE p SET id = 4 WHERE id = 1
          MYSQL   # SET binlog_transaction_compression = ON; BEGIN; DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (4, REPEAT('x', 20000000)); COMMIT
          MYSQL   # SET gtid_next = 'AUTOMATIC:tagged'; DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (4, '')
          MYSQL   # SET binlog_rows_query_log_events = ON; UPDATE p SET id = 4 WHERE id = 1
          MARIADB # SET GLOBAL log_bin_compress = ON, GLOBAL log_bin_compress_min_len = 10; CREATE TABLE unwatched (a INT); UPDATE p SET id = 4 WHERE id = 1; SET GLOBAL log_bin_compress = OFF
          MARIADB # SET skip_replication = 1, gtid_domain_id = 7; UPDATE p SET id = 4 WHERE id = 1
          """)
  void aWriteNamesJustItsKeysHoweverItIsLogged(String where, String script) {
    assumeOn(where);

    assertThat(named(readerOf(binlog()), script)).containsExactly("1", "4");
  }

  @Test
  void aPartialUpdateOfJsonNamesJustItsKeys() {
    assumeOn("MYSQL");
    db.sql(
        """
        CREATE TABLE t (a JSON, b JSON, k INT PRIMARY KEY);
        INSERT INTO t SELECT JSON_OBJECT('n', 1, 's', REPEAT('x', 900)), '[]', id FROM p""");

    assertThat(
            named(
                readerOf(watching("t", "k")),
                "SET binlog_row_value_options = PARTIAL_JSON; UPDATE t SET a = JSON_SET(a, '$.n', 2), k = k + 10 WHERE k < 3"))
        .containsExactly("1", "11", "12", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET binlog_format = STATEMENT; UPDATE p SET v = 'new'",
        "SET binlog_format = STATEMENT; /* app */ INSERT INTO t VALUES (1)",
        "SET binlog_format = STATEMENT; SELECT f()",
        "TRUNCATE p",
        "USE mysql; TRUNCATE shop.p",
        "ALTER TABLE p ADD first_column INT FIRST",
        "RENAME TABLE p TO away, t TO p; RENAME TABLE p TO t, away TO p",
        "CREATE VIEW over_it AS SELECT 1",
        "DROP TABLE p; CREATE TABLE p (id INT PRIMARY KEY, v LONGTEXT)"
      })
  void whatChangesRowsAndLogsNoKeysResetsTheFeedWhichThenGoesOn(String script) {
    db.sql(
        """
        CREATE TABLE t (a INT); CREATE TRIGGER t AFTER INSERT ON t FOR EACH ROW DELETE FROM p;
        DELIMITER //
        CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN DELETE FROM p; RETURN 1; END //""");
    FeedReader reader = readerOf(binlog());

    assertThat(named(reader, script)).contains(FeedReader.EVERYTHING);
    assertThat(named(reader, "INSERT INTO p (id) VALUES (9)")).containsExactly("9");
  }

  @Test
  void workOnOtherTablesNamesNothing() {
    FeedReader reader = readerOf(binlog());

    assertThat(
            named(
                reader,
                """
                CREATE TABLE t (a INT); INSERT INTO t VALUES (1); ALTER TABLE t ADD b INT; TRUNCATE t;
                CREATE TABLE copy AS SELECT * FROM t; DROP TABLE t; ANALYZE TABLE p; FLUSH PRIVILEGES;
                CREATE TEMPORARY TABLE scratch (a INT); INSERT INTO scratch VALUES (1); GRANT SELECT ON p TO follower;
                CREATE DATABASE other; USE other; CREATE TABLE p (id INT) ENGINE = MyISAM; INSERT INTO p VALUES (1);
                TRUNCATE p; DROP DATABASE other"""))
        .isEmpty();
  }

  @Test
  void aWriteThatIsLoggedWithoutItsKeyResetsTheFeed() {
    FeedReader reader = readerOf(watching("p", "exact v"));

    assertThat(named(reader, "SET binlog_row_image = MINIMAL; DELETE FROM p WHERE id = 1"))
        .containsExactly(FeedReader.EVERYTHING);
  }

  @Test
  void aCascadeIsNamedByItsParentsRow() {
    db.sql(
        """
        CREATE TABLE kid (p INT, n INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT INTO kid VALUES (1, 1), (2, 2)""");
    FeedReader reader = readerOf(watching("kid", "{$p}:$n").watch("p", "{$id}*"));

    assertThat(named(reader, "DELETE FROM p WHERE id = 1; UPDATE p SET id = 4 WHERE id = 2"))
        .containsExactly("{1}*", "{2}*", "{4}*");
  }

  @Test
  void aTransactionOfTooManyKeysResetsTheFeedAndALargeOneDoesNot() {
    db.sql(
        "CREATE TABLE digits (n INT); INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)");
    String insert =
        "INSERT INTO p (id) SELECT %s + ROW_NUMBER() OVER () FROM digits a, digits b, digits c, digits d, digits e, digits f WHERE f.n < %s";
    FeedReader reader = readerOf(binlog());

    assertThat(named(reader, insert.formatted(10, 1))).hasSize(100_000);
    assertThat(named(reader, insert.formatted(1_000_000, 3)))
        .containsExactly(FeedReader.EVERYTHING);
  }
}
