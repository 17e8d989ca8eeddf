package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Asks a server what it replicates from others. */
final class Replication {
  static final String FILTERS = "it filters what it replicates; rebuild it as a whole copy";

  /**
   * REPLICATION CLIENT shows the filters too. But it also shows a primary that follows its own
   * standby as a replica, which is then refused, so the set-up does not grant it.
   */
  static final String MYSQL_RIGHT = "SELECT ON performance_schema.replication_applier_filters";

  static final String MARIADB_RIGHT = "SLAVE MONITOR ON *.*";

  private static final String MYSQL_FILTERS =
      "SELECT FILTER_NAME, FILTER_RULE FROM performance_schema.replication_applier_filters";

  /** Hosted replicas leave out some of the server's own tables. */
  private static final Pattern SERVERS_OWN =
      Pattern.compile(
          "((mysql|sys|information_schema|performance_schema|innodb_memcache)(\\.[^,]*)?(,|$))*");

  /** Something that a channel shows, by its name in small letters. */
  private record Fact(String name, String value) {
    Fact {
      name = name.toLowerCase(Locale.ROOT);
    }

    boolean isRunningThread() {
      return name.matches(".*_(io|sql)_running") && value.equals("Yes");
    }

    boolean isFilter() {
      return name.matches("replicate_(wild_)?ignore_(db|table)")
          ? !SERVERS_OWN.matcher(value.replace("\\", "")).matches()
          : name.matches("replicate_.*(db|table|domain_ids)") && !value.isEmpty();
    }
  }

  private Replication() {}

  /** Returns whether the user can see the server receive or apply another's writes. */
  static boolean isRunning(Connection connection) throws SQLException {
    List<Fact> status = status(connection);
    return status != null && status.stream().anyMatch(Fact::isRunningThread);
  }

  /** Throws unless a replica shows that it applies all of its primary's writes as they are. */
  static void requireNoFilter(Connection connection) throws SQLException, Refusal {
    boolean mariaDb = MysqlPrimary.isMariaDb(connection);
    List<Fact> facts = mariaDb ? null : filtersOfMysql(connection);
    if (facts == null) {
      facts = status(connection);
    }
    if (facts == null) {
      throw new Refusal(
          "it does not show whether it is a whole copy; grant the user "
              + (mariaDb
                  ? MARIADB_RIGHT
                  : MYSQL_RIGHT + ", or REPLICATION CLIENT if performance_schema is off"));
    }
    if (facts.stream().anyMatch(Fact::isFilter)) {
      throw new Refusal(FILTERS);
    }
  }

  /** Returns null if the user may not ask, or if the server keeps that table empty. */
  private static @Nullable List<Fact> filtersOfMysql(Connection connection) throws SQLException {
    String seen =
        """
        SELECT 1 FROM information_schema.COLUMNS WHERE @@performance_schema AND TABLE_SCHEMA = 'performance_schema'
          AND TABLE_NAME = 'replication_applier_filters' AND PRIVILEGES LIKE '%select%'
        """;
    return Jdbc.rows(connection, seen).isEmpty()
        ? null
        : Jdbc.rows(connection, MYSQL_FILTERS).stream()
            .map(row -> new Fact(row.get(0), row.get(1)))
            .toList();
  }

  /** Returns each column of each channel's status, or null if the user may not ask. */
  private static @Nullable List<Fact> status(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet channels =
          statement.executeQuery(
              MysqlPrimary.isMariaDb(connection)
                  ? "SHOW ALL REPLICAS STATUS"
                  : "SHOW REPLICA STATUS");
      List<Fact> facts = new ArrayList<>();
      for (List<String> channel : Jdbc.rows(channels)) {
        for (int i = 0; i < channel.size(); i++) {
          facts.add(new Fact(channels.getMetaData().getColumnLabel(i + 1), channel.get(i)));
        }
      }
      return facts;
    } catch (SQLException e) {
      if ("42000".equals(e.getSQLState())) {
        return null;
      }
      throw e;
    }
  }
}
