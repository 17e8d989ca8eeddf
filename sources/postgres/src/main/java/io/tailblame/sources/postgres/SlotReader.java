package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.ChangeLog;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.io.DataInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies one slot's stream into a log. For one thread.
 *
 * <p>In each round the caller commits a marker, and this reads up to it. Commits are streamed in
 * log order, so every write acknowledged before the round is then in hand, even one whose commit
 * did not wait for the disk. A commit can be streamed before queries see it, so it is published
 * only once they do.
 */
final class SlotReader implements AutoCloseable {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(30);

  /** Commits are published in groups this small, which never lack room whatever others hold. */
  private static final long GROUP_BYTES = Allowance.SMALL_BYTES / 2;

  private static final int COMMIT_OVERHEAD_BYTES = 64;

  private final Connection control;
  private final WalStream stream;
  private final Slot slot;
  private final PgOutput decoder;
  private final ChangeLog log;
  private final Progress progress;
  private final Tally tally = new Tally(new Allowance());

  /** Tells this reader's markers from those of the slot's earlier readers. */
  final String marker;

  private long readLsn;
  private Commit.@Nullable Id expected;

  SlotReader(
      Connection control,
      WalStream stream,
      Slot slot,
      Map<Long, String> keyColumns,
      ChangeLog log,
      Progress progress) {
    this.control = control;
    this.stream = stream;
    this.slot = slot;
    this.log = log;
    this.progress = progress;
    marker = slot.name() + " " + UUID.randomUUID();
    decoder = new PgOutput(keyColumns, slot.feedName(), tally);
  }

  /** Returns where the last round ended. */
  long readLsn() {
    return readLsn;
  }

  void confirm(long lsn) throws IOException {
    stream.confirm(lsn);
  }

  /** A commit from just before a new slot's start is not streamed, and may not be visible yet. */
  void awaitEarlierCommits() throws SQLException, IOException, Refusal, InterruptedException {
    long newer = Snapshot.newXid(control);
    awaitSnapshot(snapshot -> snapshot.hasEndedAllUpTo(newer));
  }

  /**
   * Has the next round refuse to go past this commit unless the stream replays it. Another relay
   * may have moved the slot up meanwhile, or the server's machine gone back to a snapshot.
   */
  void expect(Commit.Id published) {
    expected = published;
  }

  /** Reads up to the marker, and returns false if it ran out of time. Takes any recent snapshot. */
  boolean catchUp(Snapshot recent) throws SQLException, IOException, Refusal, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    List<Commit> held = new ArrayList<>();
    long heldBytes = 0;
    while (Clock.SYSTEM.nanos() < giveUpNanos) {
      DataInputStream message = stream.next();
      Commit commit = message == null ? null : decoder.read(message);
      if (commit == null) {
        continue;
      }
      requireExpected(commit);
      held.add(commit);
      heldBytes += COMMIT_OVERHEAD_BYTES + commit.keyBytes();
      boolean done = commit.marker().equals(marker);
      if (done || heldBytes > GROUP_BYTES) {
        publish(held, recent);
        held.clear();
        heldBytes = 0;
      }
      if (done) {
        readLsn = commit.id().endLsn();
        return true;
      }
    }
    return false;
  }

  private void requireExpected(Commit commit) throws Refusal {
    if (commit.id().equals(expected)) {
      expected = null;
    } else if (expected != null
        && (commit.id().endLsn() >= expected.endLsn() || commit.marker().equals(marker))) {
      throw progress.lose(Progress.GAP);
    }
  }

  private void publish(List<Commit> commits, Snapshot recent)
      throws SQLException, IOException, Refusal, InterruptedException {
    List<Commit> unseen =
        commits.stream()
            .filter(each -> each.reset() != null || !each.keys().isEmpty())
            .filter(each -> !recent.sees(each.id().xid()))
            .toList();
    if (!unseen.isEmpty()) {
      awaitSnapshot(snapshot -> unseen.stream().allMatch(each -> snapshot.sees(each.id().xid())));
    }
    for (Commit commit : commits) {
      if (!commit.isIn(log, slot)) {
        commit.publish(log, slot, progress.rounds);
        progress.lastCommit = commit.id();
      }
      tally.remove(commit.keyBytes());
    }
  }

  private void awaitSnapshot(Predicate<Snapshot> test)
      throws SQLException, IOException, Refusal, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    while (!test.test(Snapshot.take(control))) {
      if (Clock.SYSTEM.nanos() > giveUpNanos) {
        throw new Refusal("a transaction has stayed invisible for 30 s");
      }
      stream.keepAlive();
      Thread.sleep(10);
    }
  }

  /** Gives back its memory. The connections are the caller's. */
  @Override
  public void close() {
    tally.clear();
  }
}
