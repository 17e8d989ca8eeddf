package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says when a slot may move up, so that the server can free its log, and how it may do so without
 * standing in for a synchronous standby. For one thread.
 *
 * <p>The usual way is to report a position as flushed, which is also how a standby acknowledges
 * commits. So where {@code synchronous_standby_names} could match the reader, nothing is reported.
 * The slot is then moved by SQL between two streams, which makes the server read some log again.
 *
 * <p>The setting may change just after it was read. Even then a report releases no commit, since
 * every transaction that could have committed before its position has ended.
 */
final class Confirmations {
  /** The slot stays at least this far behind, so that its next reader reaches every server. */
  private static final long REPORT_EVERY_NANOS = SECONDS.toNanos(5);

  private static final long NEW_STREAM_EVERY_NANOS = SECONDS.toNanos(15);

  /** Whether the reader could pass for a standby, a snapshot, and a new transaction. */
  private static final String LOOK =
      """
      SELECT strpos(names, '*') > 0 OR strpos(names, lower(?)) > 0,
        pg_current_snapshot(), pg_current_xact_id()
      FROM lower(current_setting('synchronous_standby_names')) names
      """;

  /** Where the slot is to move to, and whether that may be reported in the stream. */
  record Move(long lsn, boolean reportable) {}

  /** A position, and a transaction that is newer than every one that committed before it. */
  private record Target(long lsn, long newerXid, long takenNanos) {}

  private final Connection control;
  private final String applicationName;
  private @Nullable Target target;
  private long nextLookNanos = Clock.SYSTEM.nanos();

  Confirmations(Connection control, String applicationName) {
    this.control = control;
    this.applicationName = applicationName;
  }

  /** Returns a move if one is due, given where the last commit that was read ends. */
  Optional<Move> due(long readLsn) throws SQLException {
    long nowNanos = Clock.SYSTEM.nanos();
    if (nowNanos - nextLookNanos < 0) {
      return Optional.empty();
    }
    nextLookNanos = nowNanos + REPORT_EVERY_NANOS;
    List<String> seen = Jdbc.rows(control, LOOK, applicationName).get(0);
    Optional<Move> move = Optional.empty();
    if (target != null) {
      boolean reportable = seen.get(0).equals("f");
      if ((!reportable && nowNanos - target.takenNanos() < NEW_STREAM_EVERY_NANOS)
          || !Snapshot.parse(seen.get(1)).hasEndedAllUpTo(target.newerXid())) {
        return move;
      }
      move = Optional.of(new Move(target.lsn(), reportable));
    }
    target = new Target(readLsn, Long.parseLong(seen.get(2)), nowNanos);
    return move;
  }
}
