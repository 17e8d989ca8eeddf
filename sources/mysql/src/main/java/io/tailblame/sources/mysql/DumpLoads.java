package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Sees the loads of {@code mysqldump}'s dumps, which turn logging off if they come from a server
 * that has GTIDs. Such a dump opens with these lines, and sets the variable back at its end:
 *
 * <pre>
 * SET &#64;MYSQLDUMP_TEMP_LOG_BIN = &#64;&#64;SESSION.SQL_LOG_BIN;
 * SET &#64;&#64;SESSION.SQL_LOG_BIN= 0;
 * </pre>
 *
 * <p>MySQL's Performance Schema counts the second line, so a load's start ends the feed's epoch. It
 * also shows a session that has the first line's variable and logs nothing, so the next epoch can
 * wait for the load's end. MariaDB's dumps leave logging on.
 */
final class DumpLoads {
  /** The other columns hold the text of queries and the values of the app's variables. */
  static final List<String> RIGHTS =
      List.of(
          "SELECT (SCHEMA_NAME, DIGEST, COUNT_STAR) ON performance_schema.events_statements_summary_by_digest",
          "SELECT (THREAD_ID, VARIABLE_NAME) ON performance_schema.user_variables_by_thread",
          "SELECT ON performance_schema.variables_by_thread");

  /**
   * Without the schema, the server would print every digest, which takes a hundred times as long.
   */
  private static final String BEGUN =
      """
      SELECT SUM(COUNT_STAR) FROM performance_schema.events_statements_summary_by_digest
      WHERE SCHEMA_NAME %s AND DIGEST = STATEMENT_DIGEST('SET @@SESSION.SQL_LOG_BIN= 0')""";

  private static final String COUNTS =
      "SELECT COALESCE((%s), 0) + COALESCE((%s), 0)"
          .formatted(BEGUN.formatted("= DATABASE()"), BEGUN.formatted("IS NULL"));

  /** Reading every session's settings is slow, and would find agents that never log. */
  private static final String LOADERS =
      """
      SELECT marks.THREAD_ID FROM performance_schema.user_variables_by_thread marks
      STRAIGHT_JOIN performance_schema.variables_by_thread settings
        ON settings.THREAD_ID = marks.THREAD_ID AND settings.VARIABLE_NAME = 'sql_log_bin'
      WHERE marks.VARIABLE_NAME = 'MYSQLDUMP_TEMP_LOG_BIN' AND settings.VARIABLE_VALUE = 'OFF'
      """;

  private final Connection connection;
  private final boolean canBeSeen;

  DumpLoads(Connection connection) throws SQLException {
    this.connection = connection;
    canBeSeen =
        !MysqlPrimary.isMariaDb(connection)
            && Jdbc.ask(connection, "SELECT @@performance_schema").equals("1");
  }

  /** Returns whether the user has the {@link #RIGHTS} that this server calls for. */
  boolean hasRights() throws SQLException {
    try {
      var unusedCount = count();
      var unusedLoaders = loaders();
      return true;
    } catch (SQLException e) {
      if (!MysqlLogin.isDenial(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Returns how many loads have begun in this database, or in none. */
  String count() throws SQLException {
    return canBeSeen ? Jdbc.ask(connection, COUNTS) : "0";
  }

  /** Call it after {@link #count}, so that one or the other shows each load. */
  void requireNone() throws SQLException, Refusal {
    List<List<String>> loaders = loaders();
    if (!loaders.isEmpty()) {
      throw new Refusal(
          "a dump is being loaded with logging off, by the thread %s in performance_schema.threads"
              .formatted(loaders.get(0).get(0)));
    }
  }

  private List<List<String>> loaders() throws SQLException {
    return canBeSeen ? Jdbc.rows(connection, LOADERS) : List.of();
  }
}
