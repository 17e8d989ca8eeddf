package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that makes a change table.
 *
 * <p>Rows commit out of the order of their ids, so no reader goes by id. Instead a reader
 * <i>seals</i>: under a lock on the head row, it moves the rows that have committed into a batch,
 * which names the batch before it. Every reader then sees the same batches. The seal runs inside
 * the database, so a paused reader holds nothing. It locks only committed rows, by their ids, so no
 * writer waits for it.
 *
 * @param watched how each table that has triggers spells its keys
 */
record SealSchema(String table, SortedMap<String, WatchedKey> watched) {
  /** A batch of the longest keys then stays under 4 MB, the least usual limit on a packet. */
  static final int BATCH_KEYS = 2000;

  /** One seal makes at most this many, so that a backlog holds the head row only briefly. */
  private static final int MOST_BATCHES = 10;

  private static final String END = ";;\n";

  private static final String TABLES =
      """
      -- A writer that no trigger covers needs INSERT on this table.
      CREATE TABLE IF NOT EXISTS %1$s (
        id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY,
        cache_key LONGBLOB NOT NULL
      ) ENGINE = InnoDB;;
      CREATE TABLE IF NOT EXISTS %1$s_batches (
        batch BIGINT PRIMARY KEY,
        previous BIGINT NOT NULL,
        key_count INT NOT NULL,
        cache_keys LONGBLOB NOT NULL
      ) ENGINE = InnoDB;;
      CREATE TABLE IF NOT EXISTS %1$s_head (
        sole TINYINT PRIMARY KEY,
        batch BIGINT NOT NULL,
        losses BIGINT NOT NULL
      ) ENGINE = InnoDB;;
      INSERT IGNORE INTO %1$s_head VALUES (1, 0, UNIX_TIMESTAMP());;
      """;

  /**
   * A batch's number is its time in microseconds, so a history that is undone shares none with the
   * next.
   */
  private static final String SEAL =
      """
      DROP PROCEDURE IF EXISTS %1$s_seal;;
      CREATE PROCEDURE %1$s_seal() SQL SECURITY DEFINER
      BEGIN
        DECLARE latest, next_batch BIGINT;
        DECLARE last_id BIGINT UNSIGNED DEFAULT 0;
        DECLARE taken, made INT DEFAULT 0;
        DECLARE ids LONGTEXT CHARACTER SET utf8mb4;
        DECLARE packed LONGBLOB;
        DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; SET @tailblame_sealing = NULL; RESIGNAL; END;
        SET SESSION group_concat_max_len = 4194304, @tailblame_sealing = 1;
        SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
        START TRANSACTION;
        SELECT batch INTO latest FROM %1$s_head WHERE sole = 1 FOR UPDATE;
        REPEAT
          SELECT COUNT(*), MAX(id), JSON_ARRAYAGG(id),
              GROUP_CONCAT(CHAR(LENGTH(k) DIV 256, LENGTH(k) MOD 256), k SEPARATOR '')
            INTO taken, last_id, ids, packed
            FROM (SELECT id, LEFT(cache_key, %2$s) AS k FROM %1$s WHERE id >= last_id ORDER BY id LIMIT %3$s) unsealed;
          IF taken > 0 THEN
            DELETE c FROM JSON_TABLE(ids, '$[*]' COLUMNS (id BIGINT UNSIGNED PATH '$')) sealed
              STRAIGHT_JOIN %1$s c FORCE INDEX (PRIMARY) ON c.id = sealed.id;
            SET next_batch = GREATEST(latest + 2, TIMESTAMPDIFF(MICROSECOND, '1970-01-01', UTC_TIMESTAMP(6)) DIV 2 * 2);
            INSERT INTO %1$s_batches VALUES (next_batch, latest, taken, packed);
            SET latest = next_batch, made = made + 1;
          END IF;
        UNTIL taken < %3$s OR made = %4$s END REPEAT;
        IF made > 0 THEN
          UPDATE %1$s_head SET batch = latest WHERE sole = 1;
          DELETE FROM %1$s_batches WHERE batch < latest - 60000000 ORDER BY batch LIMIT 100;
        END IF;
        COMMIT;
        SET @tailblame_sealing = NULL;
        SELECT latest, taken = %3$s;
      END;;
      """;

  /**
   * A trigger.
   *
   * @param event {@code INSERT}, {@code UPDATE} or {@code DELETE}
   */
  record Trigger(String name, String table, String event, String body) {}

  /**
   * Returns the triggers on the watched tables, and those that count changes which were lost
   * unread.
   */
  List<Trigger> triggers() {
    String lost =
        "BEGIN\n  IF @tailblame_sealing IS NULL THEN UPDATE %s_head SET losses = losses + 1 WHERE sole = 1; END IF;\nEND"
            .formatted(table);
    List<Trigger> triggers =
        new ArrayList<>(List.of(trigger(table, "UPDATE", lost), trigger(table, "DELETE", lost)));
    watched.forEach(
        (name, key) -> {
          String before = key.sql("OLD");
          String after = key.sql("NEW");
          triggers.add(trigger(name, "INSERT", logging(after)));
          triggers.add(trigger(name, "UPDATE", logging(before, "NULLIF(" + after + ", named)")));
          triggers.add(trigger(name, "DELETE", logging(before)));
        });
    return triggers;
  }

  private Trigger trigger(String on, String event, String body) {
    String name =
        "%s_%08x_%s"
            .formatted(
                table, (int) Key.of(on).hash(), event.substring(0, 3).toLowerCase(Locale.ROOT));
    return new Trigger(name, on, event, body);
  }

  /** An INSERT with a SELECT would take a lock that other writers wait for. */
  private String logging(String... keys) {
    String log =
        "  SET named = %s;\n  IF named IS NOT NULL THEN INSERT INTO %s (cache_key) VALUES (named); END IF;\n";
    return Stream.of(keys)
        .map(key -> log.formatted(key, table))
        .collect(joining("", "BEGIN\n  DECLARE named LONGBLOB;\n", "END"));
  }

  /** Returns the statements that make it all. Running them again does no harm. */
  List<String> statements() {
    String fixed =
        TABLES.formatted(table)
            + SEAL.formatted(table, Key.MAX_BYTES + 1, BATCH_KEYS, MOST_BATCHES);
    List<String> statements = new ArrayList<>(List.of(fixed.split(END)));
    statements.add("DROP PROCEDURE IF EXISTS " + table + "_catalog");
    statements.add(SealCatalog.procedure(this));
    for (Trigger each : triggers()) {
      statements.add("DROP TRIGGER IF EXISTS " + each.name);
      statements.add(
          "CREATE TRIGGER %s AFTER %s ON `%s` FOR EACH ROW\n%s"
              .formatted(each.name, each.event, each.table, each.body));
    }
    return statements;
  }

  /** Returns them as a script for the {@code mysql} client, with this reader's rights. */
  String script(@Nullable String reader) {
    List<String> rights =
        Stream.of(
                "SELECT ON %s_batches",
                "EXECUTE ON PROCEDURE %s_seal", "EXECUTE ON PROCEDURE %s_catalog")
            .map(right -> right.formatted(table))
            .toList();
    return "SET NAMES utf8mb4;\nDELIMITER ;;\n"
        + String.join(END, statements())
        + END
        + "DELIMITER ;\n"
        + MysqlText.grants(reader, rights);
  }
}
