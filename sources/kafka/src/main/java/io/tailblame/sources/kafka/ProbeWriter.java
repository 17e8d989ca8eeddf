package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Writes one process's probes to one database, for all the feeds that follow it. Every feed reads
 * every probe, so probes of their own would cost the square of their number. Any thread may call
 * it.
 */
final class ProbeWriter {
  private static final long EVERY_NANOS = MILLISECONDS.toNanos(90);

  final String name = Probes.newName();
  private long latestNanos = Probes.NEVER;
  private int latestXid;

  /** Writes a probe unless another feed just has, and returns that probe's transaction. */
  synchronized int writeIfDue(
      ProbeTable table, Connection connection, boolean trial, long roundNanos)
      throws SQLException, Refusal {
    boolean due =
        roundNanos - latestNanos > EVERY_NANOS || (trial && !ProbeTable.isTrial(latestNanos));
    return due ? write(table, connection, trial) : latestXid;
  }

  /**
   * It first logs in, since an open connection stays with an old primary once the address moves.
   */
  synchronized int write(ProbeTable table, Connection connection, boolean trial)
      throws SQLException, Refusal {
    long nanos = ProbeTable.stamp(Clock.SYSTEM.nanos(), trial);
    try (Connection fresh = table.connect()) {
      if (!DatabaseIdentity.serverOf(fresh).equals(DatabaseIdentity.serverOf(connection))) {
        throw new Refusal("new connections now reach another primary");
      }
    }
    latestXid = table.write(connection, name, nanos);
    latestNanos = nanos;
    return latestXid;
  }
}
