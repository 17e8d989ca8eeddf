package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.ChangeLog;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Copies one slot's stream into a log. For one thread.
 *
 * <p>Each round commits a marker and reads up to it. Commits are streamed in log order, so every
 * write acknowledged before the round is then in hand, even one whose commit did not wait for the
 * disk. A commit can be streamed before queries see it, so it is published only once they do.
 */
final class SlotReader {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(30);
  private static final int MAX_HELD_KEYS = 1 << 17;

  /** The slot is kept this many rounds behind, so that its next reader reaches every server. */
  private static final int UNCONFIRMED_ROUNDS = 50;

  private final Connection control;
  private final PGReplicationStream stream;
  private final Slot slot;
  private final PgOutput decoder;
  private final ChangeLog log;
  private final Progress progress;

  /** Tells this reader's markers from those of the slot's earlier readers. */
  private final String name = UUID.randomUUID().toString();

  private final Deque<Long> unconfirmedLsns = new ArrayDeque<>();

  SlotReader(
      Connection control,
      Connection replication,
      Slot slot,
      String publication,
      PgOutput decoder,
      ChangeLog log,
      Progress progress)
      throws SQLException {
    this.control = control;
    this.slot = slot;
    this.decoder = decoder;
    this.log = log;
    this.progress = progress;
    stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(slot.name())
            .withSlotOption("proto_version", 2)
            .withSlotOption("streaming", true)
            .withSlotOption("publication_names", '"' + publication + '"')
            .withSlotOption("messages", true)
            .withStatusInterval(1, SECONDS)
            .withAutomaticFlush(false)
            .start();
  }

  /** A commit from just before a new slot's start is not streamed, and may not be visible yet. */
  void awaitEarlierCommits() throws SQLException, Refusal, InterruptedException {
    long newer = Long.parseLong(Database.ask(control, "SELECT pg_current_xact_id()"));
    awaitSnapshot(snapshot -> snapshot.xmin() > newer);
  }

  /** Returns whether the commit is a marker with this label, from any reader of the slot. */
  boolean isMarker(Commit commit, String label) {
    return commit.marker().startsWith(marker(label, ""));
  }

  private String marker(String label, String reader) {
    return String.join(" ", slot.name(), label, reader);
  }

  /** Does one round, and returns whether any commit on the way passed the test. */
  boolean catchUp(String label, Predicate<Commit> test)
      throws SQLException, Refusal, InterruptedException {
    String marker = marker(label, name);
    Database.ask(control, "SELECT pg_logical_emit_message(true, ?, '')", marker);
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    List<Commit> held = new ArrayList<>();
    int heldKeys = 0;
    boolean passed = false;
    while (Clock.SYSTEM.nanos() < giveUpNanos) {
      ByteBuffer message = stream.readPending(); // Waits for up to a millisecond.
      Commit commit = message == null ? null : decoder.read(message);
      if (commit == null) {
        continue;
      }
      passed |= test.test(commit);
      held.add(commit);
      heldKeys += 1 + commit.keys().size();
      boolean done = commit.marker().equals(marker);
      if (done || heldKeys > MAX_HELD_KEYS) {
        publish(held);
        held.clear();
        heldKeys = 0;
      }
      if (done) {
        confirm(commit.id().endLsn());
        return passed;
      }
    }
    progress.loss = "the stream fell 30 s behind";
    throw new Refusal(progress.loss);
  }

  private void publish(List<Commit> commits) throws SQLException, Refusal, InterruptedException {
    List<Commit> changes =
        commits.stream().filter(each -> each.reset() != null || !each.keys().isEmpty()).toList();
    if (!changes.isEmpty()) {
      awaitSnapshot(snapshot -> changes.stream().allMatch(each -> snapshot.sees(each.id().xid())));
    }
    for (Commit commit : commits) {
      boolean replayed = requireNonNull(log.head()).covers(slot.position(commit.id().endLsn()));
      if (!replayed) {
        commit.publish(log, slot);
        progress.lastCommit = commit.id();
      }
    }
  }

  private void confirm(long lsn) {
    unconfirmedLsns.add(lsn);
    if (unconfirmedLsns.size() > UNCONFIRMED_ROUNDS) {
      LogSequenceNumber confirmed = LogSequenceNumber.valueOf(unconfirmedLsns.remove());
      stream.setFlushedLSN(confirmed);
      stream.setAppliedLSN(confirmed);
    }
  }

  private void awaitSnapshot(Predicate<Snapshot> test)
      throws SQLException, Refusal, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    while (!test.test(Snapshot.parse(Database.ask(control, "SELECT pg_current_snapshot()")))) {
      if (Clock.SYSTEM.nanos() > giveUpNanos) {
        throw new Refusal("a transaction has stayed invisible for 30 s");
      }
      stream.forceUpdateStatus();
      Thread.sleep(10);
    }
  }
}
