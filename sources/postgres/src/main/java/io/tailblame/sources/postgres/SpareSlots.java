package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Keeps a server that stands in for the relays to the slots and senders that nobody else needs.
 * Standbys, backups and relays come first. For the feed's thread.
 */
final class SpareSlots {
  /** A base backup takes two senders, and a standby may connect at the same time. */
  private static final int LEAST_FREE = 3;

  private static final long LOOK_EVERY_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_NANOS = SECONDS.toNanos(30);

  private static final String USE =
      """
      SELECT name, setting, CASE name WHEN 'max_wal_senders'
        THEN (SELECT count(*) FROM pg_stat_replication) ELSE (SELECT count(*) FROM pg_replication_slots) END
      FROM pg_settings WHERE name IN ('max_wal_senders', 'max_replication_slots')
      """;

  private long lookedNanos = Clock.SYSTEM.nanos();
  private long retryNanos = lookedNanos;

  /**
   * Waits, if there was no room last time, so that a full server is not logged in to each second.
   */
  void awaitTurn() throws InterruptedException {
    NANOSECONDS.sleep(retryNanos - Clock.SYSTEM.nanos());
  }

  /** Refuses unless a quarter would still be free. */
  void requireRoomToStart(Connection control) throws SQLException, Refusal {
    require(control, 4, 2);
  }

  /** Refuses once less than an eighth is free, so that the caller gives its own up. */
  void requireRoomToStay(Connection control) throws SQLException, Refusal {
    if (Clock.SYSTEM.nanos() - lookedNanos >= LOOK_EVERY_NANOS) {
      require(control, 8, 0);
    }
  }

  private void require(Connection control, int part, int more) throws SQLException, Refusal {
    lookedNanos = Clock.SYSTEM.nanos();
    for (List<String> row : Jdbc.rows(control, USE)) {
      int most = Integer.parseInt(row.get(1));
      if (most - Integer.parseInt(row.get(2)) < Math.max(LEAST_FREE, most / part) + more) {
        retryNanos = lookedNanos + RETRY_NANOS;
        throw new Refusal(
            "PostgreSQL has no slot or sender to spare for a stand-in; raise max_replication_slots"
                + " and max_wal_senders, or write stand_ins: never");
      }
    }
  }
}
