package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
        DROP SCHEMA IF EXISTS tailblame, public CASCADE; DROP PUBLICATION IF EXISTS p; DROP USER IF EXISTS cache;
        CREATE SCHEMA public; CREATE USER cache; GRANT USAGE ON SCHEMA public TO cache;
        CREATE TYPE mood AS ENUM ('old');
        CREATE TABLE "Items" (id int PRIMARY KEY, sku text, day date, moods mood[]) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF "Items" FOR VALUES FROM (0) TO (10)
        """);
    DATABASE.sql(watching("id").sql());
    DATABASE.sql(
        "CREATE PUBLICATION p FOR TABLE \"Items\", tailblame.debezium_probe WITH (publish_via_partition_root)");
  }

  private static String history(String key) throws Exception {
    ProbeTable table = watching(key).pipeline().probeTable();
    try (Connection connection = table.connect()) {
      int xid = table.write(connection, "", 0);
      table.check(connection);
      return table.view(connection, xid).history();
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
          day  | SELECT 1 | may spell otherwise
          sku  | ALTER TABLE "Items" REPLICA IDENTITY FULL | ALTER TABLE low REPLICA IDENTITY FULL
          id   | ALTER PUBLICATION p DROP TABLE "Items" | is not published whole
          id   | ALTER PUBLICATION p SET (publish = 'insert, update') | is not published whole
          id   | ALTER PUBLICATION p SET (publish_via_partition_root = false) | is not published whole
          id   | DROP TABLE "Items"; CREATE TABLE "Items" (id int PRIMARY KEY); CREATE TABLE heir () INHERITS ("Items") | inherit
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
}
