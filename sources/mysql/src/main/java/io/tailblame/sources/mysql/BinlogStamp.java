package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Reads the traces that a server keeps of changes that its binary log does not show.
 *
 * <p>The stamp is part of a feed's epoch. It comes from the server alone, so it also tells of what
 * happened while no reader ran.
 */
final class BinlogStamp {
  static final String CHANGED =
      "a watched table, a view or a function was altered or restored, the server replicated from another, or the binary log was reset";

  /**
   * A reset of the log uses its places again. A dump makes its views and functions last, with
   * logging off, and the user may not see their definitions. MariaDB's place in another's log can
   * be set back, so its starts of replication count too. Its GTIDs do not move in MySQL's log, so
   * while it replicates unlogged, its own status counts.
   */
  private static final String COUNTS =
      """
      SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_reset', 'Com_create_view', 'Com_create_function',
        'Com_start_slave', 'Com_start_all_slaves')
        /*M! OR Variable_name = 'Slaves_running' AND Value > 0 AND NOT @@log_slave_updates */""";

  /**
   * What the server has replicated and not logged. MySQL counts that as purged, along with its own
   * transactions whose files have expired.
   */
  private static final String REPLICATED =
      """
      SELECT CONCAT('' /*M! , IF(@@log_slave_updates, '', @@global.gtid_slave_pos) */
        /*!80026 , IF(@@log_replica_updates, '',
          GTID_SUBTRACT(@@global.gtid_purged, CONCAT(@@server_uuid, ':1-9223372036854775806'))) */)""";

  /** A dump makes each table anew. */
  private static final String MADE =
      "SELECT CONCAT(CREATE_TIME) FROM information_schema.TABLES" + BinlogCatalog.ONE_TABLE;

  private BinlogStamp() {}

  /** Returns whether a reset of the log has begun in this run, and so may still be waiting. */
  static boolean hasReset(Connection connection) throws SQLException {
    return !Jdbc.rows(connection, "SHOW GLOBAL STATUS LIKE 'Com_reset'").get(0).get(1).equals("0");
  }

  static String read(Connection connection, Set<String> tables) throws SQLException, Refusal {
    List<List<String>> counts = Jdbc.rows(connection, COUNTS);
    boolean replicatesUnlogged =
        counts.stream().anyMatch(row -> row.get(0).equals("Slaves_running"));
    String made = String.join(" UNION ALL ", Collections.nCopies(tables.size(), MADE));
    return counts
        + (replicatesUnlogged ? Replication.placesApplied(connection) : "")
        + Jdbc.rows(connection, REPLICATED + " UNION ALL " + made, tables.toArray());
  }
}
