package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one feed remembers from one connection to the next, and where its readers want it to start.
 * Any thread may call it.
 *
 * <p>A relay that has restarted has no memory, but its servers still have their positions, and
 * those are places in the binary log. So for its first minute, a feed that is asked for changes
 * from before its start goes back and reads them. Later, one late reader may not hold up the rest.
 */
final class BinlogHistory {
  private static final long GOES_BACK_NANOS = MINUTES.toNanos(1);
  private static final int MOST_ASKED = 4096;

  /** A server cuts off any other reader that has this id, so it is drawn from the rarest ids. */
  final long readerId = new SecureRandom().nextLong(1L << 31, 1L << 32);

  private final RecentOffsets passed = new RecentOffsets();
  private final RecentOffsets published = new RecentOffsets();
  private final Set<Position> asked = new HashSet<>();
  private long goesBackUntilNanos = Long.MAX_VALUE;

  /** Readers from here on are served or reset, with no need to go back. */
  private @Nullable Position earliest;

  private boolean stuck;
  private int breaks;
  private String run = "";

  /** Returns the feed that readers get, which notes their positions. */
  OpenFeed serving(OpenFeed follower) {
    return new OpenFeed() {
      @Override
      public CompletableFuture<Changes> changesSince(@Nullable Position since) {
        if (since == null) {
          return follower.changesSince(null);
        }
        return ChangeFeed.askThen(
            from -> follower.changesSince(noted(since)),
            since,
            changes -> {
              if (changes.from() == null && isAwaited(since)) {
                throw new IllegalStateException("the feed is reading the binary log from earlier");
              }
              return changes;
            });
      }

      @Override
      public void close() {
        follower.close();
      }
    };
  }

  private synchronized Position noted(Position since) {
    if (asked.size() < MOST_ASKED && (earliest == null || isAwaited(since))) {
      asked.add(since);
    }
    return since;
  }

  private synchronized boolean isAwaited(Position since) {
    return earliest != null && earliest.isAfter(since) && Clock.SYSTEM.nanos() < goesBackUntilNanos;
  }

  /** Returns whether a reader is waiting for changes from before the log's start. */
  synchronized boolean mustGoBack() {
    return asked.stream().anyMatch(this::isAwaited);
  }

  /**
   * Returns the oldest offset that a reader wants and that can be read, or else the usual one.
   * Readers from before it are then reset.
   */
  synchronized long chooseStart(Position usual, boolean isNewEpoch, LongPredicate canBeRead) {
    Position reached = isNewEpoch ? usual : requireNonNull(earliest);
    List<Long> wanted =
        asked.stream().filter(reached::isAfter).map(Position::offset).sorted().toList();
    asked.clear();
    earliest = wanted.isEmpty() ? reached : new Position(usual.epoch(), wanted.get(0));
    goesBackUntilNanos = Math.min(goesBackUntilNanos, Clock.SYSTEM.nanos() + GOES_BACK_NANOS);
    return wanted.stream().filter(canBeRead::test).findFirst().orElse(usual.offset());
  }

  /** Notes an offset at which another reader's round may have ended. */
  void pass(long offset) {
    passed.add(offset);
  }

  /** Notes an offset at which a round has ended. Those are fewer, and so are remembered longer. */
  void publish(long offset) {
    passed.add(offset);
    published.add(offset);
  }

  /** Returns whether the server's log is known to have had the event that this offset spells. */
  boolean has(long offset) {
    return published.contains(offset) || passed.contains(offset);
  }

  void forgetAfter(long offset) {
    passed.forgetAfter(offset);
    published.forgetAfter(offset);
  }

  /** Returns whether the log cannot be read on from the feed's head. */
  synchronized boolean isStuck() {
    return stuck;
  }

  synchronized void setStuck(boolean isStuck) {
    stuck = isStuck;
  }

  /** Returns how often the log has been found not to be the whole history of a server's run. */
  synchronized int breaksIn(String serverRun) {
    if (!run.equals(serverRun)) {
      run = serverRun;
      breaks = 0;
    }
    return breaks;
  }

  /** Counts one, which starts a new epoch, and returns the refusal that ends the session. */
  synchronized Refusal newEpoch(String cause) {
    breaks++;
    return new Refusal(cause);
  }
}
