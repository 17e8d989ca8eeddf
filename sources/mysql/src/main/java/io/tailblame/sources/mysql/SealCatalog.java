package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the server says of a change table and its watched tables, in one round. For one thread.
 *
 * <p>Triggers miss cascades, TRUNCATE and DDL. So a cascade that no other trigger covers is
 * refused, and the other two change the feed's epoch. Only an administrator may see all this, so
 * readers call a procedure that has its maker's rights.
 */
final class SealCatalog {
  private static final String FIX = ChangeTable.RUN_THE_SQL;
  private static final Set<Integer> MISSING = Set.of(1146, 1305);

  /** InnoDB gives a table or a partition a new id whenever it is emptied or rebuilt. */
  private static final String PROCEDURE =
      """
      CREATE PROCEDURE %1$s_catalog() SQL SECURITY DEFINER
      BEGIN
        SELECT 'losses', '', losses FROM %1$s_head;
        SET @tailblame_ids = REPLACE('%2$s',
          '.INNODB_SYS_TABLES', IF(VERSION() LIKE '%%MariaDB%%', '.INNODB_SYS_TABLES', '.INNODB_TABLES'));
        PREPARE ids FROM @tailblame_ids;
        EXECUTE ids;
        DEALLOCATE PREPARE ids;
      %3$sEND""";

  private static final String IDS =
      """
      SELECT 'id', SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '/', -1), '#', 1), NAME, TABLE_ID, SPACE
          FROM information_schema.INNODB_SYS_TABLES
          WHERE REPLACE(SUBSTRING_INDEX(NAME, '/', 1), '@002d', '-') = DATABASE()
            AND SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '/', -1), '#', 1) IN ('%s')""";

  private static final String TRIGGERS =
      """
        SELECT 'trigger', '%1$s', TRIGGER_NAME, ACTION_TIMING, EVENT_MANIPULATION, ACTION_STATEMENT,
          CONCAT(CREATED)
        FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = DATABASE() AND EVENT_OBJECT_TABLE = '%1$s';
      """;

  private static final String DEFINITION =
      """
        SELECT 'table', '%1$s', CONCAT(CREATE_TIME)
        FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s';
        SELECT 'column', '%1$s', LOWER(COLUMN_NAME), DATA_TYPE, COLLATION_NAME, GENERATION_EXPRESSION
        FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s';
        SELECT 'cascade', '%1$s', CONSTRAINT_NAME, REFERENCED_TABLE_NAME, UNIQUE_CONSTRAINT_SCHEMA = DATABASE()
        FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s'
          AND NOT (UPDATE_RULE IN ('RESTRICT', 'NO ACTION') AND DELETE_RULE IN ('RESTRICT', 'NO ACTION'));
        SELECT 'reference', '%1$s', CONSTRAINT_NAME, LOWER(COLUMN_NAME), LOWER(REFERENCED_COLUMN_NAME)
        FROM information_schema.KEY_COLUMN_USAGE WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s'
          AND REFERENCED_COLUMN_NAME IS NOT NULL;
      """;

  private static final String COUNTS =
      "SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_create_view'%s)";

  /** Every session prints these alike. */
  private static final Pattern KEY_TYPES =
      Pattern.compile(
          "(tiny|small|medium|big)?int|decimal|(var)?(char|binary)|.*text|enum|uuid|date|year");

  /** The clock and chance, as MariaDB prints them in a virtual column. */
  private static final Pattern UNSTEADY =
      Pattern.compile(
          "\\b(current_timestamp|cur(date|time)|sysdate|utc_\\w+|rand(om_bytes)?|uuid(_short|_v\\d)?|sys_guid)\\(|unix_timestamp\\(\\)");

  private final SealSchema schema;

  /** Each begins with its kind and its table. */
  private final List<List<String>> rows = new ArrayList<>();

  private SealCatalog(Connection connection, SealSchema schema) throws SQLException {
    this.schema = schema;
    try (Statement call = connection.createStatement()) {
      for (boolean more = call.execute("CALL " + schema.table() + "_catalog()");
          more;
          more = call.getMoreResults()) {
        rows.addAll(Jdbc.rows(call.getResultSet()));
      }
    }
  }

  static String procedure(SealSchema schema) {
    String tables = String.join("', '", tablesOf(schema));
    String queries =
        TRIGGERS.formatted(schema.table())
            + schema.watched().keySet().stream()
                .map((TRIGGERS + DEFINITION)::formatted)
                .collect(joining());
    return PROCEDURE.formatted(schema.table(), IDS.formatted(tables).replace("'", "''"), queries);
  }

  private static List<String> tablesOf(SealSchema schema) {
    Stream<String> own = Stream.of("", "_batches", "_head").map(schema.table()::concat);
    return Stream.concat(own, schema.watched().keySet().stream()).toList();
  }

  /** Is {@link MysqlLogin#refusal}, with the fix for a missing table, procedure or right. */
  static Refusal refusal(SQLException error) throws SQLException {
    Refusal refusal = MysqlLogin.refusal(error);
    return String.valueOf(error.getSQLState()).startsWith("42")
        ? new Refusal(refusal.getMessage() + "; as an administrator, " + FIX)
        : refusal;
  }

  static boolean isInstalled(Connection connection, SealSchema schema) throws SQLException {
    try {
      return schema.triggers().stream().allMatch(new SealCatalog(connection, schema)::has);
    } catch (SQLException e) {
      if (MISSING.contains(e.getErrorCode())) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Checks that every write to a watched table is logged. Returns text that changes with whatever
   * changes values and fires no trigger.
   */
  static String check(Connection connection, SealSchema schema) throws SQLException, Refusal {
    SealCatalog catalog = new SealCatalog(connection, schema);
    catalog.requireSound();
    // MySQL keeps no trace of a table that is renamed and renamed back, and neither server does of
    // a
    // partition that is exchanged twice. Only their counts of all such statements show those. A
    // view that is replaced shows in the same way.
    boolean partitioned =
        catalog.rows.stream().anyMatch(row -> row.get(0).equals("id") && row.get(2).contains("#"));
    boolean hidesSwaps = partitioned || !MysqlPrimary.isMariaDb(connection);
    catalog.rows.addAll(
        Jdbc.rows(
            connection,
            COUNTS.formatted(hidesSwaps ? ", 'Com_alter_table', 'Com_rename_table'" : "")));
    return catalog.rows.stream().map(List::toString).sorted().collect(joining());
  }

  private void requireSound() throws Refusal {
    for (SealSchema.Trigger trigger : schema.triggers()) {
      if (!has(trigger)) {
        throw new Refusal(
            "the table " + trigger.table() + " or a trigger on it is missing or outdated; " + FIX);
      }
    }
    for (String table : tablesOf(schema)) {
      if (rowsOf("id", table).isEmpty()) {
        throw new Refusal(
            table
                + " must be an InnoDB table, in a database whose name has only ASCII letters, digits, _ and -");
      }
    }
    if (rowsOf("losses", "").isEmpty()) {
      throw new Refusal(schema.table() + "_head is empty; " + FIX);
    }
    for (Map.Entry<String, WatchedKey> each : schema.watched().entrySet()) {
      requireOneSpelling(each.getKey(), each.getValue());
      requireSteadyColumns(each.getKey());
      requireCascadesCovered(each.getKey(), each.getValue());
    }
  }

  private boolean has(SealSchema.Trigger trigger) {
    List<String> wanted = List.of(trigger.name(), "AFTER", trigger.event());
    return rowsOf("trigger", trigger.table()).stream()
        .anyMatch(
            row ->
                row.subList(0, 3).equals(wanted)
                    && squeezed(row.get(3)).equals(squeezed(trigger.body())));
  }

  /** A migration's file may be indented, or saved with other line ends. */
  private static String squeezed(String body) {
    return body.replaceAll("\\s+", " ");
  }

  private void requireOneSpelling(String table, WatchedKey key) throws Refusal {
    for (List<String> column : rowsOf("column", table)) {
      if (!key.columns().contains(column.get(0))) {
        continue;
      }
      String name = table + "." + column.get(0);
      if (!KEY_TYPES.matcher(column.get(1)).matches()) {
        throw new Refusal(
            name
                + " is a "
                + column.get(1)
                + "; a key's column must be a whole number, text, bytes or a date");
      }
      if (!key.exact() && column.get(2).matches(".*_(ci|ai_cs)")) {
        throw new Refusal(
            ("%s has the collation %s, which finds sku17 for SKU17, but a change names one spelling."
                    + " Give it a _bin collation or, if lookups spell keys just as rows do, write exact before its key in watch")
                .formatted(name, column.get(2)));
      }
    }
  }

  private void requireSteadyColumns(String table) throws Refusal {
    for (List<String> column : rowsOf("column", table)) {
      if (UNSTEADY.matcher(column.get(3)).find()) {
        throw new Refusal(
            "the generated column "
                + table
                + "."
                + column.get(0)
                + " can change with no write; work it out in the app");
      }
    }
  }

  private void requireCascadesCovered(String table, WatchedKey key) throws Refusal {
    for (List<String> cascade : rowsOf("cascade", table)) {
      Map<String, String> references = new HashMap<>();
      rowsOf("reference", table).stream()
          .filter(row -> row.get(0).equals(cascade.get(0)))
          .forEach(row -> references.put(row.get(1), row.get(2)));
      WatchedKey parent = cascade.get(2).equals("1") ? schema.watched().get(cascade.get(1)) : null;
      if (parent == null || !parent.covers(key, references)) {
        throw new Refusal(
            ("the foreign key %s changes %s with no trigger; watch %s so that it names the same keys,"
                    + " or as \"*\", or make the foreign key RESTRICT")
                .formatted(cascade.get(0), table, cascade.get(1)));
      }
    }
  }

  /** Returns the rest of each row of this kind and table. */
  private List<List<String>> rowsOf(String kind, String table) {
    return rows.stream()
        .filter(row -> row.get(0).equals(kind) && row.get(1).equalsIgnoreCase(table))
        .map(row -> row.subList(2, row.size()))
        .toList();
  }
}
