package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Writes a process's {@link Heartbeat} to a MySQL primary. For one thread.
 *
 * <p>The primary may have been restored, and be about to replay its binary log. That log inserts,
 * updates and deletes heartbeats too, and must find each row as it expects. So a process never
 * inserts the same id twice, but draws it from a range of its own.
 */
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

  /**
   * A grant that its user may not give is printed, and the script goes on. MariaDB can catch the
   * error, in a block whose semicolons no tool that splits scripts will see.
   */
  private static final String GRANT =
      """
      -- A replica shows its filters only to a user with this right.
      SET @tailblame_mariadb = VERSION() LIKE '%%MariaDB%%';
      SET @tailblame_grant = CONCAT('GRANT ', IF(@tailblame_mariadb, '%s', '%s'), ' TO ', %s);
      SET @tailblame_advice = CONCAT('SELECT ''No replica is read until an administrator has run: ', REPLACE(@tailblame_grant, '''', ''''''), ''' AS tailblame');
      SET @tailblame_step = IF(@tailblame_mariadb, 'DO 0', %s);
      PREPARE tailblame_step FROM @tailblame_step;
      EXECUTE tailblame_step;
      SET @tailblame_step = IF(@tailblame_mariadb, CONCAT('BEGIN NOT ATOMIC DECLARE EXIT HANDLER FOR 1044, 1045, 1227, 1698 ',
        @tailblame_advice, CHAR(59 USING ascii), @tailblame_grant, CHAR(59 USING ascii), ' END'), @tailblame_step);
      PREPARE tailblame_step FROM @tailblame_step;
      EXECUTE tailblame_step;
      """;

  /**
   * MySQL cannot catch it. A user who may read {@code mysql} sees every user's and role's rights.
   */
  private static final String MYSQL_CHOICE =
      """
      SET @tailblame_step = IF(EXISTS (SELECT 1 FROM information_schema.USER_PRIVILEGES
          WHERE IS_GRANTABLE = 'YES' AND PRIVILEGE_TYPE = 'SELECT' AND CAST(REPLACE(GRANTEE, CHAR(39 USING ascii), '') AS BINARY) IN (
            SELECT CAST(CURRENT_USER() AS BINARY)
            UNION SELECT CAST(CONCAT(ROLE_NAME, '@', ROLE_HOST) AS BINARY) FROM information_schema.ENABLED_ROLES)),
        @tailblame_grant, @tailblame_advice)""";

  /** The bits in which the ids of one process differ. */
  private static final long OWN_BITS = (1 << 20) - 1;

  /** The age of a row counts only from the server's start, and from the table's restoration. */
  private static final String SWEEP =
      """
      DELETE FROM %1$s WHERE NOW() - INTERVAL 1 DAY > GREATEST(written_at, FROM_UNIXTIME(%2$s),
        (SELECT CREATE_TIME FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = '%1$s'))
      """;

  /** The time is odd if the primary has several GTID domains, which a replica may not yet know. */
  private static final String UPDATE =
      "UPDATE %s h SET nanos = %s /*M! - (@@gtid_binlog_pos LIKE '%%,%%') */, written_at = NOW() WHERE %s AND NOT %s";

  private static final String INSERT = "INSERT INTO %s SELECT %s, %s, NOW() FROM DUAL WHERE NOT %s";

  /**
   * Lists the signs that a recovery may be under way. A heartbeat would take the GTID of a
   * transaction that is yet to be replayed, and MySQL would then skip that one in silence. Restored
   * files have logged nothing since the start, and a dump is loaded unlogged into a log that was
   * reset. Every replay begins with a BINLOG statement, and nothing shows that it has ended.
   */
  private static final String RECOVERY =
      """
      SHOW GLOBAL STATUS WHERE
        Variable_name = 'Com_binlog' AND Value > 0 /*!80000 AND @@gtid_mode <> 'OFF' */ /*M! AND @@gtid_strict_mode */
        OR Variable_name = 'Binlog_cache_use'
          AND (Value = 0 /*!80000 OR @@gtid_mode = 'ON' AND GTID_SUBSET(@@gtid_executed, @@gtid_purged) */ )
      """;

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
                @@replicate_ignore_table, @@replicate_wild_do_table, @@replicate_wild_ignore_table) = ''
                AND @@replicate_events_marked_for_skip = 'REPLICATE' */""",
              Replication.FILTERS),
          new ReplicaNeed(StrayWrites.ARE_AS_NOTED, "it is taking writes of its own"));

  static String script(@Nullable String user) {
    return SCRIPT
        + MysqlText.grants(user, List.of("SELECT, INSERT, UPDATE, DELETE ON " + TABLE))
        + GRANT.formatted(
            Replication.MARIADB_RIGHT,
            Replication.MYSQL_RIGHT,
            MysqlText.asString(MysqlText.account(user)),
            MysqlText.asString(MYSQL_CHOICE));
  }

  /**
   * Returns the query for the time that a replica shows. Its settings can change while it runs, so
   * each reading checks them.
   */
  static String query(Heartbeat heartbeat) {
    return "SELECT nanos FROM %s h WHERE %s%s /*M! AND (@@slave_parallel_threads = 0 OR nanos %% 2 = 0) */ ORDER BY nanos DESC LIMIT 1"
        .formatted(
            TABLE,
            isOf(heartbeat.id()),
            NEEDS.stream().map(need -> " AND (" + need.test() + ")").collect(joining()));
  }

  private static String isOf(long process) {
    return "h.id BETWEEN " + (process & ~OWN_BITS) + " AND " + (process | OWN_BITS);
  }

  /** Connects, and throws with the reason if the replica will show no heartbeat. */
  static Connection connectToReplica(MysqlLogin login, StrayWrites strays)
      throws SQLException, Refusal {
    Connection connection = login.connect();
    try {
      Jdbc.execute(connection, StrayWrites.NOTE);
      for (ReplicaNeed need : NEEDS) {
        if (!Jdbc.ask(connection, "SELECT " + need.test()).equals("1")) {
          throw new Refusal(need.otherwise());
        }
      }
      Replication.requireNoFilter(connection);
      strays.requireNone(connection);
      return connection;
    } catch (SQLException | Refusal e) {
      Jdbc.closeQuietly(connection);
      throw e;
    }
  }

  static MysqlHeartbeat open(MysqlPrimary primary) throws SQLException, Refusal {
    MysqlPrimary.Reached reached = primary.connect();
    try {
      requireNoRecovery(reached.connection);
      Jdbc.execute(reached.connection, SWEEP.formatted(TABLE, reached.startedSeconds()));
      return new MysqlHeartbeat(reached);
    } catch (SQLException e) {
      Jdbc.closeQuietly(reached.connection);
      throw SealCatalog.refusal(e);
    } catch (Refusal e) {
      Jdbc.closeQuietly(reached.connection);
      throw e;
    }
  }

  private static void requireNoRecovery(Connection connection) throws SQLException, Refusal {
    List<String> signs = Jdbc.rows(connection, RECOVERY).stream().map(row -> row.get(0)).toList();
    if (!signs.isEmpty()) {
      throw new Refusal(
          signs.contains("Com_binlog")
              ? "a binary log has been replayed on the primary; restart it once the recovery has ended"
              : "no client has written to the primary since it started, or its binary log was reset");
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
    requireNoRecovery(primary.connection);
    // The server would let a user with SUPER write while it is read-only.
    String update = UPDATE.formatted(TABLE, nanos & ~1L, isOf(id), MysqlPrimary.READ_ONLY);
    try (Statement statement = primary.connection.createStatement()) {
      if (statement.executeUpdate(update) == 0) {
        long rowId = id ^ ThreadLocalRandom.current().nextLong(OWN_BITS);
        statement.execute(INSERT.formatted(TABLE, rowId, Heartbeat.NEVER, MysqlPrimary.READ_ONLY));
        statement.execute(update);
      }
    }
    return "";
  }
}
