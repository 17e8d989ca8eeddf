package io.tailblame.sources.mysql;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
 *
 * <p>That line is not counted if the Performance Schema or its digests are off, or if its table of
 * digests is full. A dump also locks and alters each table as it writes there. So unless digests
 * are seen to count, every {@code LOCK TABLES} and {@code ALTER TABLE} is taken for a load.
 */
final class DumpLoads {
  /** The other columns hold the text of queries and the values of the app's variables. */
  static final List<String> RIGHTS =
      List.of(
          "SELECT (SCHEMA_NAME, DIGEST, COUNT_STAR) ON performance_schema.events_statements_summary_by_digest",
          "SELECT (THREAD_ID, VARIABLE_NAME) ON performance_schema.user_variables_by_thread",
          "SELECT ON performance_schema.variables_by_thread");

  private static final String COUNT_OF =
      """
      SELECT COALESCE(SUM(COUNT_STAR), 0) FROM performance_schema.events_statements_summary_by_digest
      WHERE DIGEST = STATEMENT_DIGEST('%s')""";

  private static final String BEGUN = COUNT_OF.formatted("SET @@SESSION.SQL_LOG_BIN= 0");

  /**
   * The count in every database has the server print each digest, which can take 25 ms. A load
   * reaches this database only by beginning in it or by a change of database, and these two
   * statements show those at a fiftieth of the cost.
   */
  private static final String BEGUN_HERE = BEGUN + " AND SCHEMA_NAME = DATABASE()";

  private static final String MOVES = "Com_change_db";
  private static final String LOCKS = "Com_lock_tables";
  private static final String ALTERS = "Com_alter_table";
  private static final String UNCOUNTED = "Performance_schema_digest_lost";
  private static final String STATUS =
      "SHOW GLOBAL STATUS WHERE Variable_name IN ('%s', '%s', '%s', '%s')"
          .formatted(MOVES, LOCKS, ALTERS, UNCOUNTED);

  /** A statement of the same kind as a dump's, which shows whether digests count those. */
  private static final String PROBE = "SET @tailblame_probe = 0";

  private static final String PROBES = COUNT_OF.formatted(PROBE) + " AND SCHEMA_NAME = DATABASE()";

  /** Takes the counts of locks and alterations only if digests may have missed a load. */
  private record Signs(String begunHere, @Nullable String moves, @Nullable String locks) {}

  /** Where apps change database all the time, counting takes about 2% of a core. */
  private static final int PAUSE_PER_COUNT = 50;

  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(700);

  /** The count is part of the epoch, so readers must come to agree on other databases' loads. */
  private static final long COUNT_LASTS_NANOS = SECONDS.toNanos(10);

  /** Reading every session's settings is slow, and would find agents that never log. */
  private static final String LOADERS =
      """
      SELECT marks.THREAD_ID FROM performance_schema.user_variables_by_thread marks
      STRAIGHT_JOIN performance_schema.variables_by_thread settings
        ON settings.THREAD_ID = marks.THREAD_ID AND settings.VARIABLE_NAME = 'sql_log_bin'
      WHERE marks.VARIABLE_NAME = 'MYSQLDUMP_TEMP_LOG_BIN' AND settings.VARIABLE_VALUE = 'OFF'
      """;

  private final Connection connection;
  private final boolean isMysql;
  private final boolean hasSchema;
  private boolean digestsCount;
  private String count = "0";
  private Signs signs = new Signs("", null, null);
  private long countedNanos;
  private long pauseNanos;
  private volatile long checkedNanos = Long.MAX_VALUE;

  DumpLoads(Connection connection) throws SQLException {
    this.connection = connection;
    isMysql = !MysqlPrimary.isMariaDb(connection);
    hasSchema = isMysql && Jdbc.ask(connection, "SELECT @@performance_schema").equals("1");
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

  /** Returns how many loads have begun. */
  String count() throws SQLException {
    if (isMysql) {
      checkedNanos = Clock.SYSTEM.nanos();
      digestsCount = hasSchema && countsProbe();
      signs = readSigns();
      countedNanos = Clock.SYSTEM.nanos();
      count = ask(BEGUN) + (signs.locks() == null ? "" : " " + signs.locks());
      long tookNanos = Clock.SYSTEM.nanos() - countedNanos;
      pauseNanos = Math.min(PAUSE_PER_COUNT * tookNanos, LONGEST_PAUSE_NANOS);
    }
    return count;
  }

  /** Returns a count with every load that had reached this database by {@link #checkedNanos}. */
  String recentCount() throws SQLException {
    if (isMysql) {
      long nowNanos = Clock.SYSTEM.nanos();
      long ageNanos = nowNanos - countedNanos;
      if (ageNanos < COUNT_LASTS_NANOS && readSigns().equals(signs)) {
        checkedNanos = nowNanos;
      } else if (ageNanos >= pauseNanos) {
        return count();
      }
    }
    return count;
  }

  /** Any thread may call it. */
  long checkedNanos() {
    return checkedNanos;
  }

  private Signs readSigns() throws SQLException {
    String begunHere = ask(BEGUN_HERE);
    Map<String, String> status = new HashMap<>();
    Jdbc.rows(connection, STATUS).forEach(row -> status.put(row.get(0), row.get(1)));
    boolean seesAll = digestsCount && "0".equals(status.get(UNCOUNTED));
    return new Signs(
        begunHere,
        status.get(MOVES),
        seesAll ? null : status.get(LOCKS) + " " + status.get(ALTERS));
  }

  private boolean countsProbe() throws SQLException {
    String before = ask(PROBES);
    Jdbc.execute(connection, PROBE);
    return !ask(PROBES).equals(before);
  }

  private String ask(String ofDigests) throws SQLException {
    return hasSchema ? Jdbc.ask(connection, ofDigests) : "0";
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
    return hasSchema ? Jdbc.rows(connection, LOADERS) : List.of();
  }
}
