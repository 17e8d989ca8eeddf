package io.tailblame.sources.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedStatementTest {
  private final LoggedStatement statements = new LoggedStatement("shop", Set.of("products"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          NONE    | shop  | BEGIN
          NONE    | shop  | ROLLBACK TO `products`
          NONE    | shop  | /* deploy */ create table _products_new (id int)
          NONE    | shop  | GRANT SELECT ON products TO cache
          NONE    | other | ALTER TABLE products ADD n INT
          NONE    | other | DROP DATABASE other
          NONE    | shop  | CREATE DATABASE IF NOT EXISTS `shop`
          NONE    | mysql | INSERT INTO mysql.rds_heartbeat2(id, value) values (1,2) ON DUPLICATE KEY UPDATE value = 2
          NONE    | shop  | SET STATEMENT max_statement_time=60 FOR flush table
          NONE    | shop  | ALTER TABLE orders RENAME COLUMN a TO b
          NONE    | other | CREATE TABLE rights (what ENUM('select', 'view'), view INT)
          DEFINES | shop  | SET STATEMENT lock_wait_timeout = 1, sql_mode = '' FOR TRUNCATE products
          DEFINES | shop  | ALTER TABLE orders RENAME COLUMN a TO b, RENAME TO prices
          DEFINES | shop  | DROP TABLE /* it's old */ products, `it's`
          WRITES  | other | CREATE TABLE t (a TEXT COMMENT 'it\\'s') SELECT f() AS 'b'
          DEFINES | shop  | /*!40000 ALTER TABLE `Products` DISABLE KEYS */
          DEFINES | shop  | ALTER TABLE parts EXCHANGE PARTITION one WITH TABLE products
          DEFINES | shop  | RENAME TABLE next_prices TO prices
          DEFINES | other | truncate `shop`.products
          DEFINES | other | DROP SCHEMA shop
          DEFINES | other | CREATE OR REPLACE DATABASE shop
          DEFINES | other | CREATE ALGORITHM=UNDEFINED VIEW v AS SELECT 1
          WRITES  | other | UPDATE anything SET n = 1
          WRITES  | other | ANALYZE DELETE FROM t
          WRITES  | other | ANALYZE UPDATE t SET n = 1
          WRITES  | other | ANALYZE FORMAT=JSON INSERT INTO t VALUES (1)
          WRITES  | other | BEGIN NOT ATOMIC DELETE FROM t; END
          WRITES  | other | CREATE TEMPORARY TABLE t AS SELECT f()
          WRITES  | other | /* COMMIT */ DELETE FROM t
          WRITES  | other | SET STATEMENT max_statement_time = 1 FOR DELETE FROM t
          WRITES  | other | /* never closed
          """)
  void aStatementIsJudgedByItsWords(LoggedStatement.Effect effect, String database, String sql) {
    assertThat(statements.effectOf(database, sql)).isEqualTo(effect);
  }

  @Test
  void noTextFailsTheJudge() {
    Fuzzer.ofText("/*!1 ALTER*/ -- a\n#b\nTABLE products", "XA COMMIT X'78',X'',1")
        .splicing("/*", "*/", "select", "create table", "values (")
        .run(
            input -> {
              String sql = new String(input, UTF_8);
              var unused = LoggedStatement.xaEndIn(sql);
              assertThat(statements.effectOf("shop", sql)).isNotNull();
            });
  }
}
