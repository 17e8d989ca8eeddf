package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a process's {@link Heartbeat} to a MySQL primary. For one thread. */
record MysqlHeartbeat(MysqlPrimary.Reached primary) implements Heartbeat.Writer {
  static final String TABLE = "tailblame__heartbeat";

  private static final String SCRIPT =
      """
      CREATE TABLE IF NOT EXISTS %s (
        id BIGINT PRIMARY KEY,
        nanos BIGINT NOT NULL,
        written_at DATETIME NOT NULL
      ) ENGINE = InnoDB;
      """
          .formatted(TABLE);

  private static final String SWEEP =
      "DELETE FROM " + TABLE + " WHERE written_at < NOW() - INTERVAL 1 DAY";

  private static final String WRITE =
      "INSERT INTO %s VALUES (%s, %s, NOW()) ON DUPLICATE KEY UPDATE nanos = %3$s, written_at = NOW()";

  static String script(@Nullable String user) {
    return SCRIPT + MysqlText.grants(user, List.of("SELECT, INSERT, UPDATE, DELETE ON " + TABLE));
  }

  /** Returns the query for the time that a replica shows. */
  static String query(Heartbeat heartbeat) {
    return "SELECT nanos FROM " + TABLE + " h" + where(heartbeat);
  }

  /** A replica that takes writes may hold some that the primary never had, so it shows no time. */
  static String where(Heartbeat heartbeat) {
    return " WHERE h.id = " + heartbeat.id() + " AND " + MysqlPrimary.READ_ONLY;
  }

  /** Connects, and throws if the replica could show a heartbeat without an earlier write. */
  static Connection connectToReplica(MysqlLogin login) throws SQLException, Refusal {
    Connection connection = login.connect();
    try {
      if (!Jdbc.ask(connection, "SELECT " + MysqlPrimary.READ_ONLY).equals("1")) {
        throw new Refusal("it takes writes of its own; set read_only on it");
      }
      Map<String, String> order =
          MysqlLogin.variables(
              connection, "^((slave|replica)_(preserve|parallel)_|gtid_slave_pos)");
      boolean severalDomains = order.getOrDefault("gtid_slave_pos", "").contains(",");
      if ("OFF"
              .equals(
                  order.getOrDefault(
                      "replica_preserve_commit_order", order.get("slave_preserve_commit_order")))
          || (severalDomains && !"0".equals(order.get("slave_parallel_threads")))) {
        throw new Refusal(
            "it may commit out of its primary's order; turn replica_preserve_commit_order on, or in MariaDB use one GTID domain");
      }
      Map<String, String> filters =
          MysqlLogin.variables(connection, "^replicate_(wild_)?(do|ignore)_(db|table)$");
      if (!String.join("", filters.values()).isEmpty()) {
        throw new Refusal("it filters what it replicates; use a whole copy");
      }
      return connection;
    } catch (SQLException | Refusal e) {
      Jdbc.closeQuietly(connection);
      throw e;
    }
  }

  static MysqlHeartbeat open(MysqlPrimary primary) throws SQLException, Refusal {
    MysqlPrimary.Reached reached = primary.connect();
    try {
      Jdbc.execute(reached.connection, SWEEP);
      return new MysqlHeartbeat(reached);
    } catch (SQLException e) {
      Jdbc.closeQuietly(reached.connection);
      throw SealCatalog.refusal(e);
    }
  }

  @Override
  public Connection connection() {
    return primary.connection;
  }

  @Override
  public String write(long id, long nanos) throws SQLException, Refusal, InterruptedException {
    if (primary.checkMoved(Job.NO_FRESH_READ)) {
      throw new Refusal("new connections now reach another primary");
    }
    Jdbc.execute(primary.connection, WRITE.formatted(TABLE, id, nanos));
    return "";
  }
}
