package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * One replication slot's reading of the database's log.
 *
 * <p>Each round commits a marker and reads up to it. Commits are streamed in log order, so every
 * write acknowledged before the round is then in hand, even one whose commit did not wait for the
 * disk. A commit can be streamed before queries see it, so it is published only once they do.
 *
 * <p>The slot is temporary, and the server ends a connection that stalls in any state, so no dead
 * or paused reader keeps the log from being recycled. Offsets count as LSNs do, and the epoch names
 * the server's run and the schema, so the positions of two readers can be compared.
 */
final class Replication implements Follower.Session {
  private static final String STALL_LIMITS =
      "SET wal_sender_timeout = '10s'; SET idle_session_timeout = '10s'; SET lock_timeout = '10s'";

  /** The marker must not wait for a standby, but must flush the commits before it. */
  private static final String CONTROL_SETTINGS =
      "SET synchronous_commit = local; SET statement_timeout = '10s';"
          + " SET default_transaction_isolation = 'read committed';"
          + " SET plan_cache_mode = force_generic_plan";

  private static final long PATIENCE_NANOS = SECONDS.toNanos(30);
  private static final int MAX_HELD_KEYS = 2 * Commit.MAX_KEYS;

  private final Database database;
  private final Watch watch;
  private final ChangeLog log;
  private final String slot = "tailblame_" + UUID.randomUUID().toString().replace("-", "");
  private @Nullable Connection control;
  private @Nullable Connection replication;
  private @Nullable Reading reading;

  private record Reading(
      Schema schema, Position origin, PgOutput decoder, PGReplicationStream stream) {}

  Replication(Database database, Watch watch, ChangeLog log) {
    this.database = database;
    this.watch = watch;
    this.log = log;
  }

  @Override
  public void start() throws SQLException, Refusal, InterruptedException {
    try {
      control = database.connect();
      Database.execute(control, CONTROL_SETTINGS);
      Schema schema = Schema.inspect(control, watch);
      long history = Key.of(schema.fingerprint() + new TreeMap<>(schema.keyColumns())).hash();
      Position origin = Database.run(control).position(history, 0);

      replication = database.connectForReplication();
      Database.execute(replication, STALL_LIMITS);
      if (Database.run(replication).isForeign(origin)) {
        throw new Refusal("two connections to this URL reached different servers");
      }
      LogSequenceNumber start = createSlot(replication);
      PGReplicationStream stream =
          replication
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slot)
              .withStartPosition(start)
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", '"' + watch.publication() + '"')
              .withSlotOption("messages", true)
              .withStatusInterval(1, SECONDS)
              .start();
      reading = new Reading(schema, origin, new PgOutput(schema.keyColumns(), slot), stream);

      // A commit from just before the slot's start is not streamed, and may not be visible yet.
      long newer = Long.parseLong(ask("SELECT pg_current_xact_id()::text"));
      awaitSnapshot(snapshot -> snapshot.xmin() > newer, stream);
      log.restartAt(new Position(origin.epoch(), origin.offset() + start.asLong()));
    } catch (SQLException e) {
      throw Database.refusal(e);
    }
  }

  private LogSequenceNumber createSlot(Connection connection) throws SQLException, Refusal {
    String command =
        "CREATE_REPLICATION_SLOT " + slot + " TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT";
    try {
      return LogSequenceNumber.valueOf(Database.rows(connection, command).get(0).get(1));
    } catch (SQLException e) {
      if ("55P03".equals(e.getSQLState())) {
        throw new Refusal("the feed cannot start until a long write transaction ends");
      }
      throw e;
    }
  }

  @Override
  public void catchUp() throws SQLException, Refusal, InterruptedException {
    Reading current = requireNonNull(reading);
    try {
      String fingerprint =
          ask(
              "SELECT " + Schema.FINGERPRINT + ", pg_logical_emit_message(true, ?, '')::text",
              current.schema().relations(),
              watch.publication(),
              slot);
      if (!fingerprint.equals(current.schema().fingerprint())) {
        throw new Refusal("a watched table or the publication was altered");
      }
      readToMarker(current);
    } catch (SQLException e) {
      throw Database.refusal(e);
    }
  }

  private void readToMarker(Reading current) throws SQLException, Refusal, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    List<Commit> held = new ArrayList<>();
    int heldKeys = 0;
    while (Clock.SYSTEM.nanos() < giveUpNanos) {
      ByteBuffer message = current.stream().readPending(); // Waits for up to a millisecond.
      Commit commit = message == null ? null : current.decoder().read(message);
      if (commit == null) {
        continue;
      }
      held.add(commit);
      heldKeys += 1 + commit.keys().size();
      if (commit.marker() || heldKeys > MAX_HELD_KEYS) {
        publish(held, current);
        held.clear();
        heldKeys = 0;
      }
      if (commit.marker()) {
        return;
      }
    }
    throw new Refusal("the stream has fallen 30 s behind");
  }

  private void publish(List<Commit> commits, Reading current)
      throws SQLException, Refusal, InterruptedException {
    List<Commit> changes =
        commits.stream().filter(commit -> commit.everything() || !commit.keys().isEmpty()).toList();
    if (!changes.isEmpty()) {
      awaitSnapshot(
          snapshot -> changes.stream().allMatch(commit -> snapshot.sees(commit.xid())),
          current.stream());
    }
    commits.forEach(commit -> commit.publish(log, current.origin()));
    LogSequenceNumber end = LogSequenceNumber.valueOf(commits.get(commits.size() - 1).endLsn());
    current.stream().setFlushedLSN(end);
    current.stream().setAppliedLSN(end);
  }

  private void awaitSnapshot(Predicate<Snapshot> test, PGReplicationStream stream)
      throws SQLException, Refusal, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    while (!test.test(Snapshot.parse(ask("SELECT pg_current_snapshot()::text")))) {
      if (Clock.SYSTEM.nanos() > giveUpNanos) {
        throw new Refusal("a transaction has stayed invisible for 30 s");
      }
      stream.forceUpdateStatus();
      Thread.sleep(10);
    }
  }

  private String ask(String sql, Object... parameters) throws SQLException {
    return Database.rows(requireNonNull(control), sql, parameters).get(0).get(0);
  }

  @Override
  public void close() {
    Database.closeQuietly(replication);
    Database.closeQuietly(control);
  }
}
