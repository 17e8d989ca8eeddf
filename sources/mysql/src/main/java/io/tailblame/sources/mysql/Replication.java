package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Asks a server what it replicates from others. */
final class Replication {
  static final String FILTERS = "it filters what it replicates; rebuild it as a whole copy";

  /** REPLICATION CLIENT shows the filters too, but at a higher cost to the replica. */
  static final String MYSQL_RIGHT = "SELECT ON performance_schema.replication_applier_filters";

  static final String MARIADB_RIGHT = "SLAVE MONITOR ON *.*";

  private static final String MYSQL_FILTERS =
      "SELECT FILTER_NAME, FILTER_RULE FROM performance_schema.replication_applier_filters";

  /** With no performance_schema, that table is always empty. */
  private static final String SEES_MYSQL_FILTERS =
      """
      SELECT 1 FROM information_schema.COLUMNS WHERE @@performance_schema AND TABLE_SCHEMA = 'performance_schema'
        AND TABLE_NAME = 'replication_applier_filters' AND PRIVILEGES LIKE '%select%'
      """;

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
      if (value.isEmpty() || !name.startsWith("replicate_")) {
        return false;
      }
      return name.matches("replicate_(wild_)?ignore_(db|table)")
          ? !SERVERS_OWN.matcher(value.replace("\\", "")).matches()
          : name.matches(".*(db|table|domain_ids|server_ids)");
    }
  }

  private Replication() {}

  /** Returns whether the server receives or applies another's writes, if it shows the user that. */
  static Optional<Boolean> isRunning(Connection connection) throws SQLException {
    return Optional.ofNullable(status(connection))
        .map(status -> status.stream().anyMatch(Fact::isRunningThread));
  }

  /** Returns how far each of MariaDB's channels has committed, in its primary's log. */
  static String placesApplied(Connection connection) throws SQLException, Refusal {
    List<Fact> status = status(connection);
    if (status == null) {
      throw new Refusal(
          "the server replicates from another, and does not log those writes; turn log_slave_updates on, or grant the user "
              + MARIADB_RIGHT);
    }
    return status.stream()
        .filter(fact -> fact.name.matches("relay_master_log_file|exec_master_log_pos"))
        .toList()
        .toString();
  }

  /** Throws unless a replica shows that it applies all of its primary's writes as they are. */
  static void requireNoFilter(Connection connection) throws SQLException, Refusal {
    new Filters(connection).requireNone();
  }

  /** The filters of the replica at the end of one connection. For one thread at a time. */
  static final class Filters {
    private final Connection connection;
    private @Nullable Boolean seesTable;
    private long checkedBeat = Heartbeat.NEVER;

    Filters(Connection connection) {
      this.connection = connection;
    }

    /**
     * Throws unless the replica applied every write from before a heartbeat that it has shown. A
     * filter that was there for one of those writes is still there, so each heartbeat takes one
     * look.
     */
    void requireNoneBefore(long beat) throws SQLException, Refusal {
      if (beat > checkedBeat) {
        requireNone();
        checkedBeat = beat;
      }
    }

    private void requireNone() throws SQLException, Refusal {
      boolean mariaDb = MysqlPrimary.isMariaDb(connection);
      if (seesTable == null) {
        seesTable = !mariaDb && !Jdbc.rows(connection, SEES_MYSQL_FILTERS).isEmpty();
      }
      List<Fact> facts =
          seesTable
              ? Jdbc.rows(connection, MYSQL_FILTERS).stream()
                  .map(row -> new Fact(row.get(0), row.get(1)))
                  .toList()
              : status(connection);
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
