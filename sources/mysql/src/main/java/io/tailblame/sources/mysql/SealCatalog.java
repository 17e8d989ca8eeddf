package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Where the rest of a column's row has its whole type. */
  private static final int DECLARED_TYPE = 4;

  private static final String HARMFUL =
      "the change table was set up by tailblame 0.7.0 or earlier, whose SQL can stop replicas and lose imported rows; as an administrator, "
          + FIX;

  /**
   * InnoDB gives a table or a partition a new id whenever it is emptied or rebuilt, and so it does
   * a file. To list the tables' ids, MySQL opens every table on the server. So the files' ids are
   * used there, if each table has a file of its own.
   */
  private static final String PROCEDURE =
      """
      BEGIN
        SELECT 'losses', '', COUNT(*), SUM(losses) FROM %1$s_head;
        SELECT 'procedure', ROUTINE_NAME, SECURITY_TYPE, ROUTINE_DEFINITION, CONCAT(CREATED) FROM information_schema.ROUTINES
        WHERE ROUTINE_SCHEMA = DATABASE() AND ROUTINE_NAME IN ('%1$s_seal', '%1$s_log');
        SELECT 'waiting', '', ID FROM information_schema.PROCESSLIST
        WHERE STATE LIKE 'Waiting for%%' AND LOWER(INFO) REGEXP '(^|[^[:alnum:]_])(view|rename|exchange)[[:space:]`]'
          AND LOWER(LEFT(INFO, 2000)) NOT REGEXP '^([[:space:](]|/[*][^*!]*[*]/)*(select|insert|update|delete|replace|load|with|call)';
        SELECT 'unlogged', '', ID FROM information_schema.PROCESSLIST WHERE IS_USED_LOCK(CONCAT('%1$s ', ID, IF(VERSION() LIKE '%%MariaDB%%', CONCAT(' ', DATABASE()), '')));
        SELECT 'busy', '', ID FROM information_schema.PROCESSLIST WHERE FIND_IN_SET(ID, (SELECT ROUTINE_COMMENT
          FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE() AND ROUTINE_NAME = '%1$s_catalog'));
        SET @tailblame_ids = '%2$s';
        IF VERSION() NOT LIKE '%%MariaDB%%' THEN
          SET @tailblame_files = REPLACE(REPLACE(@tailblame_ids, '.INNODB_SYS_TABLES', '.INNODB_TABLESPACES_BRIEF'), ' TABLE_ID,', '');
          SET @tailblame_count = CONCAT('SELECT COUNT(DISTINCT owner) INTO @tailblame_count FROM (', @tailblame_files, ') files');
          PREPARE ids FROM @tailblame_count;
          EXECUTE ids;
          SET @tailblame_ids = IF(@tailblame_count = %3$s, @tailblame_files, REPLACE(@tailblame_ids, '.INNODB_SYS_TABLES', '.INNODB_TABLES'));
        END IF;
        PREPARE ids FROM @tailblame_ids;
        EXECUTE ids;
        DEALLOCATE PREPARE ids;
      %4$sEND""";

  private static final String IDS =
      """
      SELECT 'id', SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '/', -1), '#', 1) AS owner, NAME, TABLE_ID, SPACE
          FROM information_schema.INNODB_SYS_TABLES
          WHERE REPLACE(SUBSTRING_INDEX(NAME, '/', 1), '@002d', '-') = DATABASE()
            AND SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '/', -1), '#', 1) IN ('%s')""";

  private static final String TRIGGERS =
      """
        SELECT 'trigger', '%1$s', TRIGGER_NAME, ACTION_TIMING, EVENT_MANIPULATION, ACTION_STATEMENT,
          SQL_MODE, CONCAT(CREATED)
        FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = DATABASE() AND EVENT_OBJECT_TABLE = '%1$s';
      """;

  private static final String DEFINITION =
      """
        SELECT 'table', '%1$s', CONCAT(CREATE_TIME)
        FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s';
        SELECT 'column', '%1$s', LOWER(COLUMN_NAME), DATA_TYPE, COLLATION_NAME, GENERATION_EXPRESSION, COLUMN_TYPE
        FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s';
        SELECT 'cascade', '%1$s', CONSTRAINT_NAME, REFERENCED_TABLE_NAME, UNIQUE_CONSTRAINT_SCHEMA = DATABASE()
        FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s'
          AND NOT (UPDATE_RULE IN ('RESTRICT', 'NO ACTION') AND DELETE_RULE IN ('RESTRICT', 'NO ACTION'));
        SELECT 'reference', '%1$s', CONSTRAINT_NAME, LOWER(COLUMN_NAME), LOWER(REFERENCED_COLUMN_NAME)
        FROM information_schema.KEY_COLUMN_USAGE WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s'
          AND REFERENCED_COLUMN_NAME IS NOT NULL;
      """;

  private static final String COUNTS =
      "SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_binlog', 'Com_create_view', 'Com_rename_table'%s)";

  private final SealSchema schema;
  private final boolean isMariaDb;

  /** Each begins with its kind and its table. */
  private final List<List<String>> rows = new ArrayList<>();

  private SealCatalog(Connection connection, SealSchema schema) throws SQLException {
    this.schema = schema;
    isMariaDb = MysqlPrimary.isMariaDb(connection);
    try (Statement call = connection.createStatement()) {
      for (boolean more = call.execute("CALL " + schema.table() + "_catalog()");
          more;
          more = call.getMoreResults()) {
        rows.addAll(Jdbc.rows(call.getResultSet()));
      }
    }
  }

  static SealSchema.Procedure procedure(SealSchema schema) {
    String tables = String.join("', '", tablesOf(schema));
    String queries =
        TRIGGERS.formatted(schema.table())
            + schema.watched().keySet().stream()
                .map((TRIGGERS + DEFINITION)::formatted)
                .collect(joining());
    String ids = IDS.formatted(tables).replace("'", "''");
    String body = PROCEDURE.formatted(schema.table(), ids, tablesOf(schema).size(), queries);
    return new SealSchema.Procedure(schema.table() + "_catalog", "", "DEFINER", body);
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
      new SealCatalog(connection, schema).requireInstalled();
      return true;
    } catch (Refusal e) {
      return false;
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
    catalog.requireSound(connection);
    catalog.requireAllLogged(connection);
    // MySQL keeps no trace of a table that is renamed and renamed back, and neither server does
    // of a partition that is exchanged twice. Only their counts of all such statements show those,
    // a view that is replaced, and rows that are replayed. A count rises as its statement starts,
    // so the procedure also
    // lists such statements while they wait for a lock.
    boolean partitioned =
        catalog.rows.stream().anyMatch(row -> row.get(0).equals("id") && row.get(2).contains("#"));
    boolean hidesSwaps = partitioned || !catalog.isMariaDb;
    catalog.rows.addAll(
        Jdbc.rows(connection, COUNTS.formatted(hidesSwaps ? ", 'Com_alter_table'" : "")));
    return catalog.rows.stream().map(List::toString).sorted().collect(joining());
  }

  private void requireInstalled() throws Refusal {
    if (rowsOf("losses", "").stream().anyMatch(row -> row.size() == 1)) {
      throw new Refusal(HARMFUL);
    }
    for (SealSchema.Trigger trigger : schema.triggers()) {
      if (!has(trigger)) {
        throw new Refusal(
            "the table " + trigger.table() + " or a trigger on it is missing or outdated; " + FIX);
      }
    }
    for (SealSchema.Procedure procedure : schema.procedures()) {
      if (rowsOf("procedure", procedure.name()).stream()
          .noneMatch(
              row ->
                  row.get(0).equals(procedure.security())
                      && isSame(row.get(1), procedure.body()))) {
        throw new Refusal("the procedure " + procedure.name() + " is missing or outdated; " + FIX);
      }
    }
    if (Integer.parseInt(rowsOf("losses", "").get(0).get(0)) < SealSetup.HEAD_ROWS) {
      throw new Refusal(schema.table() + "_head has lost rows; " + FIX);
    }
  }

  private void requireSound(Connection connection) throws SQLException, Refusal {
    requireInstalled();
    for (String table : tablesOf(schema)) {
      if (rowsOf("id", table).isEmpty()) {
        throw new Refusal(
            table
                + " must be an InnoDB table, in a database whose name has only ASCII letters, digits, _ and -");
      }
    }
    for (Map.Entry<String, WatchedKey> each : schema.watched().entrySet()) {
      requireFitColumns(each.getKey(), each.getValue());
      requireCascadesCovered(connection, each.getKey(), each.getValue());
    }
  }

  /** The recorded loss starts an epoch for every reader, once the writer has gone. */
  private void requireAllLogged(Connection connection) throws SQLException, Refusal {
    List<List<String>> unlogged = rowsOf("unlogged", "");
    if (!unlogged.isEmpty()) {
      Jdbc.execute(
          connection,
          "UPDATE "
              + schema.table()
              + "_head SET losses = losses + 1 WHERE sole = 1 AND NOT "
              + MysqlPrimary.READ_ONLY);
      throw new Refusal(
          ("connection %s has made writes that could not be logged, as a procedure does that began before the set-up;"
                  + " the feed goes on when that connection ends")
              .formatted(unlogged.get(0).get(0)));
    }
  }

  private boolean has(SealSchema.Trigger trigger) {
    List<String> wanted = List.of(trigger.name(), trigger.timing(), trigger.event());
    return rowsOf("trigger", trigger.table()).stream()
        .anyMatch(
            row ->
                row.subList(0, 3).equals(wanted)
                    && isSame(row.get(3), trigger.body())
                    && !row.get(4).contains("PAD_CHAR_TO_FULL_LENGTH"));
  }

  private boolean isSame(String body, String other) {
    return asRun(body).equals(asRun(other));
  }

  /** A migration's file may be indented, or saved with other line ends. */
  private String asRun(String body) {
    return body.replaceAll("/\\*M!(.*?)\\*/", isMariaDb ? "$1" : "").replaceAll("\\s+", " ");
  }

  private void requireFitColumns(String table, WatchedKey key) throws Refusal {
    if (!rowsOf("column", table).stream()
        .map(row -> row.get(0))
        .toList()
        .containsAll(key.columns())) {
      throw new Refusal(table + " has lost a column of its key; change watch, and " + FIX);
    }
    for (List<String> column : rowsOf("column", table)) {
      key.requireFit(table, column.get(0), column.get(1), column.get(2), column.get(3));
    }
  }

  private void requireCascadesCovered(Connection connection, String table, WatchedKey key)
      throws SQLException, Refusal {
    for (List<String> cascade : rowsOf("cascade", table)) {
      Map<String, String> own = spellingsIn(connection, table);
      Map<String, String> referred = spellingsIn(connection, cascade.get(1));
      Map<String, String> references = new HashMap<>();
      rowsOf("reference", table).stream()
          .filter(row -> row.get(0).equals(cascade.get(0)))
          .filter(row -> mayPrintAlike(own.get(row.get(1)), referred.get(row.get(2))))
          .forEach(row -> references.put(row.get(1), row.get(2)));
      WatchedKey parent = cascade.get(2).equals("1") ? schema.watched().get(cascade.get(1)) : null;
      if (parent == null || !parent.covers(key, references)) {
        throw new Refusal(
            ("the foreign key %s changes %s with no trigger; watch %s so that it names the same keys,"
                    + " from columns that print alike, or as \"*\", or make the foreign key RESTRICT")
                .formatted(cascade.get(0), table, cascade.get(1)));
      }
    }
  }

  /**
   * The procedure of release 0.9.0 shows no declared types. They are then known only for the
   * columns that the reader itself may see.
   */
  private Map<String, String> spellingsIn(Connection connection, String table) throws SQLException {
    List<List<String>> columns = rowsOf("column", table);
    if (columns.stream().anyMatch(row -> row.size() <= DECLARED_TYPE)) {
      return BinlogCatalog.spellingsIn(connection, table);
    }
    return columns.stream()
        .collect(
            toMap(
                row -> row.get(0),
                row -> LoggedColumn.spelling(row.get(1), row.get(DECLARED_TYPE)),
                (first, second) -> first));
  }

  private static boolean mayPrintAlike(@Nullable String spelling, @Nullable String other) {
    return spelling == null || other == null || spelling.equals(other);
  }

  /** Returns the rest of each row of this kind and table. */
  private List<List<String>> rowsOf(String kind, String table) {
    return rows.stream()
        .filter(row -> row.get(0).equals(kind) && row.get(1).equalsIgnoreCase(table))
        .map(row -> row.subList(2, row.size()))
        .toList();
  }
}
