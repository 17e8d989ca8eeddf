package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds a replica that an administrator has written to, which {@code read_only} allows. Such a
 * write has a GTID of the replica's own. Any thread may call it.
 *
 * <p>Most replicas have a few such GTIDs from their set-up. So these count against a replica only
 * if they have changed since this source first saw them.
 */
final class StrayWrites {
  private static final String OWN_GTIDS =
      """
      CONCAT('' /*!80000 , GTID_SUBTRACT(@@global.gtid_executed,
          GTID_SUBTRACT(@@global.gtid_executed, CONCAT(@@server_uuid, ':1-9223372036854775806'))) */
        /*M! , REGEXP_REPLACE(@@gtid_binlog_state, CONCAT('[0-9]+-(?!', @@server_id, '-)[0-9]+-[0-9]+|,'), '') */)""";

  /** A connection runs this first. It shows a heartbeat only while {@link #ARE_AS_NOTED} holds. */
  static final String NOTE = "SET @tailblame_own = BINARY " + OWN_GTIDS;

  static final String ARE_AS_NOTED = "@tailblame_own = BINARY " + OWN_GTIDS;

  private static final String STRAY =
      "it has writes of its own, with GTIDs that its primary lacks; rebuild it or, if those changed"
          + " no row, restart this server";

  private final MysqlPrimary primary;

  /** By server, since a URL may be a balancer's. */
  private final Map<String, String> first = new ConcurrentHashMap<>();

  StrayWrites(MysqlPrimary primary) {
    this.primary = primary;
  }

  /** Takes a connection that has run {@link #NOTE}. */
  void requireNone(Connection replica) throws SQLException, Refusal {
    String own = Jdbc.ask(replica, "SELECT CONVERT(@tailblame_own USING ascii)");
    String server =
        Jdbc.ask(replica, "SELECT CONCAT(@@server_id /*!80000 , ' ', @@server_uuid */)");
    if (!own.equals(first.computeIfAbsent(server, unused -> own))
        && !own.isEmpty()
        && !primaryHas(own)) {
      throw new Refusal(STRAY);
    }
  }

  /** It does if the replica has been the primary meanwhile. */
  private boolean primaryHas(String gtids) throws SQLException, Refusal {
    try (Connection connection = primary.connect().connection) {
      String test =
          MysqlPrimary.isMariaDb(connection)
              ? "SELECT FIND_IN_SET(?, CONCAT(@@gtid_binlog_state, ',', @@gtid_slave_pos)) > 0"
              : "SELECT GTID_SUBSET(?, @@global.gtid_executed)";
      return Jdbc.rows(connection, test, gtids).equals(List.of(List.of("1")));
    }
  }
}
