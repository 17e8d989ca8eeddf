package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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

  /** Something without which a heartbeat would prove nothing about a replica's other rows. */
  private record ReplicaNeed(String test, String otherwise) {}

  /**
   * Only MariaDB runs a comment that starts with M, and only MySQL one that starts with its
   * version.
   */
  private static final List<ReplicaNeed> NEEDS =
      List.of(
          new ReplicaNeed(
              MysqlPrimary.READ_ONLY, "it takes writes of its own; set read_only on it"),
          new ReplicaNeed(
              """
              TRUE /*!80026 AND (@@replica_preserve_commit_order OR @@replica_parallel_workers < 2) */
              /*M! AND (@@slave_parallel_threads = 0 OR @@gtid_slave_pos NOT LIKE '%,%') */""",
              "it may commit out of its primary's order; turn replica_preserve_commit_order on, or in MariaDB use one GTID domain"),
          new ReplicaNeed(
              """
              TRUE /*M! AND CONCAT_WS('', @@replicate_do_db, @@replicate_ignore_db, @@replicate_do_table,
                @@replicate_ignore_table, @@replicate_wild_do_table, @@replicate_wild_ignore_table) = '' */""",
              "it filters what it replicates; rebuild it as a whole copy"));

  static String script(@Nullable String user) {
    return SCRIPT + MysqlText.grants(user, List.of("SELECT, INSERT, UPDATE, DELETE ON " + TABLE));
  }

  /** Returns the query for the time that a replica shows. */
  static String query(Heartbeat heartbeat) {
    return "SELECT nanos FROM " + TABLE + " h" + where(heartbeat);
  }

  /** A replica's settings can change while it runs, so each reading of the row checks them. */
  static String where(Heartbeat heartbeat) {
    return " WHERE h.id = "
        + heartbeat.id()
        + NEEDS.stream().map(need -> " AND (" + need.test() + ")").collect(joining());
  }

  /** Connects, and throws with the reason if the replica will show no heartbeat. */
  static Connection connectToReplica(MysqlLogin login) throws SQLException, Refusal {
    Connection connection = login.connect();
    try {
      for (ReplicaNeed need : NEEDS) {
        if (!Jdbc.ask(connection, "SELECT " + need.test()).equals("1")) {
          throw new Refusal(need.otherwise());
        }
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
