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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies one slot's stream into a log. For one thread.
 *
 * <p>In each round the caller writes a {@link Marker}, and this reads up to it. Commits are
 * streamed in log order, so every write acknowledged before the round is then in hand, even one
 * whose commit did not wait for the disk. A commit can be streamed before queries see it, so it is
 * published only once they do.
 */
final class SlotReader implements AutoCloseable {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(30);

  /** Commits are published in groups this small, which never lack room whatever others hold. */
  private static final long GROUP_BYTES = Allowance.SMALL_BYTES / 2;

  private static final int COMMIT_OVERHEAD_BYTES = 64;

  private final Connection control;
  private final WalStream stream;
  private final PgOutput decoder;
  private final ChangeLog log;
  private final Progress progress;
  private final Tally tally = new Tally(new Allowance());

  /** A commit from after the last round's marker, which the next round begins with. */
  private @Nullable Commit early;

  private Commit.@Nullable Id expected;

  SlotReader(
      Connection control,
      WalStream stream,
      Map<Long, String> keyColumns,
      ChangeLog log,
      Progress progress) {
    this.control = control;
    this.stream = stream;
    this.log = log;
    this.progress = progress;
    decoder = new PgOutput(keyColumns, tally);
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
   * Refuses to go on with the log unless the slot, which starts here, replays just the changes that
   * the log has from there. Another relay may have moved the slot up meanwhile, or the server's
   * machine gone back to a snapshot.
   */
  void replayFrom(long confirmedLsn) throws Refusal {
    if (confirmedLsn > progress.publishedLsn) {
      throw progress.lose(Progress.GAP);
    }
    Commit.Id last = progress.lastCommit;
    expected = last != null && last.endLsn() > confirmedLsn ? last : null;
  }

  /** Reads up to the marker, and returns false if it ran out of time. Takes any recent snapshot. */
  boolean catchUp(Marker marker, Snapshot recent)
      throws SQLException, IOException, Refusal, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    List<Commit> held = new ArrayList<>();
    long heldBytes = 0;
    while (!hasPassed(marker)) {
      if (Clock.SYSTEM.nanos() > giveUpNanos) {
        return false;
      }
      Commit commit = nextCommit();
      if (commit != null && commit.id().endLsn() > marker.lsn()) {
        early = commit;
      } else if (commit != null && isNews(commit)) {
        held.add(commit);
        heldBytes += COMMIT_OVERHEAD_BYTES + commit.keyBytes();
      } else if (commit != null) {
        tally.remove(commit.keyBytes());
      }
      if (heldBytes > GROUP_BYTES) {
        publish(held, recent);
        held.clear();
        heldBytes = 0;
      }
    }
    if (expected != null || marker.lsn() <= progress.publishedLsn) {
      throw progress.lose(Progress.GAP);
    }
    publish(held, recent);
    long offset = marker.offset(progress.position(marker.lsn()).offset());
    progress.rounds.add(offset, marker.tick());
    log.append(offset, List.of());
    progress.publishedLsn = marker.lsn();
    return true;
  }

  private boolean hasPassed(Marker marker) {
    return early == null ? stream.sentLsn() >= marker.lsn() : early.id().endLsn() > marker.lsn();
  }

  private @Nullable Commit nextCommit() throws IOException, SQLException {
    Commit waiting = early;
    if (waiting != null) {
      early = null;
      return waiting;
    }
    DataInputStream message = stream.next();
    return message == null ? null : decoder.read(message);
  }

  /** Returns whether the log needs this commit, and throws if it shows another history. */
  private boolean isNews(Commit commit) throws Refusal {
    long lsn = commit.id().endLsn();
    if (commit.id().equals(expected)) {
      expected = null;
      return false;
    }
    if (expected != null
        ? lsn >= expected.endLsn()
        : lsn <= progress.publishedLsn && commit.changesAnything()) {
      throw progress.lose(Progress.GAP);
    }
    return expected == null && commit.changesAnything();
  }

  private void publish(List<Commit> commits, Snapshot recent)
      throws SQLException, IOException, Refusal, InterruptedException {
    List<Commit> unseen = commits.stream().filter(each -> !recent.sees(each.id().xid())).toList();
    if (!unseen.isEmpty()) {
      awaitSnapshot(snapshot -> unseen.stream().allMatch(each -> snapshot.sees(each.id().xid())));
    }
    for (Commit commit : commits) {
      commit.publish(log, progress.position(commit.id().endLsn()));
      progress.lastCommit = commit.id();
      progress.publishedLsn = commit.id().endLsn();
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
