package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.mysql.SealSchema.Trigger;
import io.tailblame.sources.support.sql.ChangeTable;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * A table through which writers name keys in the binary log. A writer inserts a row and deletes it
 * in one transaction, so the table stays empty and needs no trigger. This is for tailblame's own
 * modules. Immutable.
 *
 * <p>It has the name and columns of the {@link MysqlChangeTable} of the same name, and may be that
 * table. The change table's trigger then gives each row another id, so the delete finds nothing and
 * the rows stay for the change table's readers. So both kinds of reader hear both kinds of writer,
 * and no writer needs to know which the table is.
 */
public final class MysqlKeyTable {
  /**
   * A delete that finds nothing locks the gap around its id. A change table's rows never go in that
   * gap, since they are all below its permanent row.
   */
  private static final String ID = "(" + SealSchema.PERMANENT_ID + " + ?)";

  private final SealSchema schema;

  public MysqlKeyTable(String name) {
    schema = SealSchema.named(ChangeTable.checkName(name), new TreeMap<>());
  }

  /** Returns its name in the database. */
  public String table() {
    return schema.table();
  }

  /** Returns a table that exists only while a change table of this name does. */
  public String signOfChangeTable() {
    return table() + "_head";
  }

  public String createSql() {
    return "CREATE TABLE IF NOT EXISTS %s (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, cache_key LONGBLOB NOT NULL, logged_at BIGINT DEFAULT 0) ENGINE = InnoDB"
        .formatted(table());
  }

  /** Returns a script that makes the table, and lets this user write it. */
  public String sql(String writer) {
    return createSql()
        + ";\n"
        + MysqlText.grants(writer, List.of("SELECT, INSERT, DELETE ON " + table()));
  }

  /** Has a feed name the keys that writers insert. */
  public MysqlBinlog watchedBy(MysqlBinlog binlog) {
    return binlog.watch(table(), "cache_key");
  }

  /** Returns an id that no other writer is using. It leaves room above for AUTO_INCREMENT. */
  public static long newId() {
    return ThreadLocalRandom.current().nextLong(1L << 40, 1L << 47);
  }

  /**
   * Returns a statement whose parameters are the same {@link #newId} before each of this many keys.
   * Each key replaces the one before it, so that one lookup by the primary key deletes them all,
   * and no plan can scan other writers' rows.
   */
  public String insertSql(int keys) {
    return "REPLACE INTO %s (id, cache_key) VALUES %s"
        .formatted(
            table(),
            String.join(", ", Collections.nCopies(keys, "(" + ID + ", CONVERT(? USING utf8mb4))")));
  }

  /** Returns the statement that must follow in the same transaction. Its parameter is that id. */
  public String deleteSql() {
    return "DELETE FROM " + table() + " WHERE id = " + ID;
  }

  /** Returns a script that leaves only this table of a change table that watches no other. */
  public String sqlToDropTriggers() {
    // While the ids are replaced, no delete reaches the trigger that counts deleted rows.
    Stream<String> triggers =
        schema.triggers().stream()
            .sorted(Comparator.comparing(Trigger::timing))
            .map(trigger -> "DROP TRIGGER IF EXISTS " + trigger.name());
    Stream<String> procedures =
        Stream.concat(schema.procedures().stream(), Stream.of(SealCatalog.procedure(schema)))
            .map(procedure -> "DROP PROCEDURE IF EXISTS " + procedure.name());
    return Stream.concat(triggers, procedures).collect(joining(";\n", "", ";\n"))
        + "DROP TABLE IF EXISTS %s_batches, %s;\n".formatted(table(), signOfChangeTable());
  }
}
