package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;

/**
 * What a server says of itself to a new connection.
 *
 * @param rank {@link #WRITABLE}, {@link #NO_PRIMARY}, or between them for a primary that is
 *     read-only, because it has been fenced or just for this user
 * @param run names this run of the server. A restore or a failover always leads to another.
 * @param dateStyle the server's own, unless through a pooler
 * @param cluster the same for a primary and all its copies. It is empty if the user may not ask.
 * @param timeline rises at each promotion. It is 0 if it is not known. A standby's may lag.
 * @param lsn how far a primary has flushed its log
 * @param promotedLsn how far it had replayed the log when this run was promoted, or 0
 */
record Standing(
    int rank,
    String run,
    String dateStyle,
    String cluster,
    long timeline,
    long lsn,
    long promotedLsn) {
  static final int WRITABLE = 0;
  static final int NO_PRIMARY = 2;
  static final Standing UNREACHED = new Standing(NO_PRIMARY, "", "", "", 0, 0, 0);

  /** Stands for a server that runs, but refuses this user's login. It may be a primary. */
  static final Standing REFUSING = new Standing(NO_PRIMARY, "refusing", "", "", 0, 0, 0);

  private static final String SQL =
      """
      SELECT pg_is_in_recovery()::int + current_setting('transaction_read_only')::bool::int,
        extract(epoch FROM pg_postmaster_start_time()),
        CASE WHEN pg_backend_pid() = ? THEN current_setting('DateStyle') END,
      """;

  /** The control file's own timeline lags behind a promotion. */
  private static final String HISTORY =
      """
      (pg_control_system()).system_identifier,
      CASE WHEN pg_is_in_recovery() THEN to_hex((pg_control_checkpoint()).timeline_id)
        ELSE left(pg_walfile_name('0/1'), 8) END,
      CASE WHEN pg_is_in_recovery() THEN 0 ELSE pg_current_wal_flush_lsn() - '0/0' END,
      CASE WHEN pg_is_in_recovery() OR pg_last_wal_receive_lsn() IS NULL THEN 0
        ELSE coalesce(pg_last_wal_replay_lsn() - '0/0', 0) END
      """;

  static Standing of(Connection connection) throws SQLException {
    try {
      return read(connection, HISTORY);
    } catch (SQLException e) {
      if (Database.isPassing(e)) {
        throw e;
      }
      return read(connection, "'', '0', 0, 0"); // A hosted service may withhold those functions.
    }
  }

  private static Standing read(Connection connection, String history) throws SQLException {
    int process = connection.unwrap(PGConnection.class).getBackendPID();
    List<String> row = Jdbc.rows(connection, SQL + history, process).get(0);
    return new Standing(
        Integer.parseInt(row.get(0)),
        row.get(1),
        row.get(2),
        row.get(3),
        Long.parseLong(row.get(4), 16),
        Long.parseLong(row.get(5)),
        Long.parseLong(row.get(6)));
  }
}
