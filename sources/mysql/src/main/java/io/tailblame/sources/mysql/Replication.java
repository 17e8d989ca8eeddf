package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/** Asks a server what it replicates from others. */
final class Replication {
  static final String FILTERS = "it filters what it replicates; rebuild it as a whole copy";

  /** An expression for the name of the right to see a replica's status. */
  static final String RIGHT =
      "IF(VERSION() LIKE '%MariaDB%', 'SLAVE MONITOR', 'REPLICATION CLIENT')";

  private static final String HIDDEN =
      "it does not show whether it is a whole copy; grant the user REPLICATION CLIENT, or on MariaDB SLAVE MONITOR. MySQL must be 8.0.22 or later";

  /** Hosted replicas leave out some of the server's own tables. */
  private static final Pattern SERVERS_OWN =
      Pattern.compile(
          "((mysql|sys|information_schema|performance_schema|innodb_memcache)(\\.[^,]*)?(,|$))*");

  /**
   * Any user may wait for a position in the upstream's log. That gives null unless the applier is
   * running, on a log of that name. So this tries the server's own log's name, and the usual ones.
   */
  private static final String APPLIES =
      """
      SELECT COALESCE(MASTER_POS_WAIT(CONCAT(SUBSTRING_INDEX(@@log_bin_basename, '/', -1), '.0'), 0, 0.01),
        MASTER_POS_WAIT('binlog.0', 0, 0.01), MASTER_POS_WAIT('mysql-bin.0', 0, 0.01))
      """;

  private Replication() {}

  /** Returns whether the server is seen to receive or apply another's writes. */
  static boolean isRunning(Connection connection) throws SQLException {
    try {
      return shows(
          connection,
          (column, value) -> column.matches(".*_(IO|SQL)_Running") && value.equals("Yes"));
    } catch (Refusal hidden) {
      // MariaDB counts its appliers for any user, which MysqlPrimary reads.
      return !MysqlPrimary.isMariaDb(connection) && isSeenToApply(connection);
    }
  }

  private static boolean isSeenToApply(Connection connection) throws SQLException {
    try {
      return !Jdbc.ask(connection, APPLIES).isEmpty();
    } catch (SQLException e) {
      if (MysqlLogin.isFromServer(e)) {
        return false; // It has named channels, which a promoted replica may have too.
      }
      throw e;
    }
  }

  /** Throws unless a replica shows that it applies all of its primary's writes as they are. */
  static void requireNoFilter(Connection connection) throws SQLException, Refusal {
    if (shows(connection, Replication::isFilter)) {
      throw new Refusal(FILTERS);
    }
  }

  private static boolean isFilter(String column, String value) {
    return column.matches("Replicate_(Wild_)?Ignore_(DB|Table)")
        ? !SERVERS_OWN.matcher(value.replace("\\", "")).matches()
        : column.matches("Replicate_.*(DB|Table|Domain_Ids)") && !value.isEmpty();
  }

  /** Tests each column of each channel's status, or refuses if the user may not see them. */
  private static boolean shows(Connection connection, BiPredicate<String, String> test)
      throws SQLException, Refusal {
    try (Statement statement = connection.createStatement()) {
      ResultSet status =
          statement.executeQuery(
              MysqlPrimary.isMariaDb(connection)
                  ? "SHOW ALL REPLICAS STATUS"
                  : "SHOW REPLICA STATUS");
      for (List<String> channel : Jdbc.rows(status)) {
        for (int i = 0; i < channel.size(); i++) {
          if (test.test(status.getMetaData().getColumnLabel(i + 1), channel.get(i))) {
            return true;
          }
        }
      }
      return false;
    } catch (SQLException e) {
      if ("42000".equals(e.getSQLState())) {
        throw new Refusal(HIDDEN);
      }
      throw e;
    }
  }
}
