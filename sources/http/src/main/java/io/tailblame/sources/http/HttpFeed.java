package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.http.FeedUrl.Polled;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A service's feed, which vouches only while the service has one log. Any thread may call it.
 *
 * <p>In a deploy, a balancer sends new connections to the new process while the old process drains
 * those that it has. Either may take writes, each into its own log. So every poll goes on a new
 * connection, which finds the new process at once. The connection of the poll before is kept, and
 * shows whether the old process is still there.
 *
 * <p>The old process may close that connection and still finish the writes that it has, and behind
 * a proxy it cannot be watched at all. So it is given 15 s more.
 *
 * <p>Until then the feed stands at {@link Positions#handoverFrom} or {@link Positions#RIVALRY}, and
 * gives no evidence. Each is an epoch of its own, so readers behind a relay are reset when it ends
 * too, even if the service goes back to the log that they were reading.
 */
final class HttpFeed implements OpenFeed {
  private static final String INTERRUPTED =
      "another process, with a log of its own, has served since this position";
  private static final String DRAINING =
      "the service has a new log, and its old process may still be taking writes; entries are"
          + " renewed again 15 s after that process has stopped answering";

  static final long LAST_WRITES_NANOS = SECONDS.toNanos(15);

  /** An old process may be waiting for our connection to end, so a quiet one is left after this. */
  private static final long QUIET_NANOS = SECONDS.toNanos(60);

  private static final int MAX_LOGS_LEFT = 16;

  /** The log being followed: its head, when it was last in use, and the way to its process. */
  private record Followed(Position head, long usedNanos, Connection connection) {}

  private final Client client;
  private final FeedUrl url;
  private final Clock clock;
  private final RivalLogs rivals = new RivalLogs();
  private @Nullable Followed followed;

  /** When the feed began to follow that log. */
  private long followedSinceNanos;

  private boolean interrupted;

  /** The log's head when the feed last began to vouch again. */
  private @Nullable Position resumed;

  /** How far each log had got when it was last left. A reader that was away may still be there. */
  private final Deque<Position> left = new ArrayDeque<>();

  private @Nullable Position vouched;

  private volatile long endedEpoch;
  private volatile long handoverEndsNanos = Long.MIN_VALUE;

  HttpFeed(Client client, FeedUrl url, Clock clock) {
    this.client = client;
    this.url = url;
    this.clock = clock;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    long sentNanos = clock.nanos();
    boolean inNoLog = since != null && Positions.isInNoLog(since);
    CompletableFuture<Polled> asked =
        url.poll(since == null || inNoLog ? null : Positions.unmarked(since));
    CompletableFuture<Changes> result =
        asked.thenCompose(polled -> judge(polled, sentNanos, since));
    var unused = result.whenComplete((changes, failure) -> asked.cancel(false));
    return result;
  }

  private CompletableFuture<Changes> judge(
      Polled polled, long sentNanos, @Nullable Position since) {
    long epoch = polled.changes().to().epoch();
    rivals.note(epoch, sentNanos, clock.nanos());
    if (rivals.found(clock.nanos())) {
      follow(polled);
      return standAt(Positions.RIVALRY, since, RivalLogs.REASON);
    }
    return anotherLogDrains(epoch, sentNanos)
        .thenCompose(
            drains -> {
              if (drains) {
                url.close(polled.connection());
              } else {
                follow(polled);
              }
              return drains || clock.nanos() < handoverEndsNanos
                  ? standAt(Positions.handoverFrom(endedEpoch), since, DRAINING)
                  : completedFuture(resume(polled.changes(), since));
            });
  }

  /**
   * Resets a reader that was away while another log took writes, though its own log is unbroken.
   */
  private synchronized Changes resume(Changes changes, @Nullable Position since) {
    Position from = changes.from();
    Position to = markIfLeft(changes.to());
    boolean missed =
        from != null
            && (interrupted
                || (resumed != null && resumed.isAfter(from))
                || !markIfLeft(from).equals(since)
                || !to.covers(requireNonNull(since)));
    if (interrupted) {
      resumed = changes.to();
      interrupted = from != null && changes.more();
    }
    if (from == null || missed) {
      return Changes.startAt(to, missed ? INTERRUPTED : changes.reason());
    }
    if (vouched == null || !vouched.covers(changes.to())) {
      vouched = changes.to();
    }
    return to.equals(changes.to())
        ? changes
        : new Changes(to, to, List.of(), changes.ageNanos(), false);
  }

  /** Tells a reader that has been reset to a place from one that has been there all along. */
  private Position markIfLeft(Position place) {
    return Positions.marked(place, left.stream().filter(head -> head.covers(place)).count());
  }

  /** Resets a reader to a position, and then fails its polls, so that it logs the reason. */
  private synchronized CompletableFuture<Changes> standAt(
      Position position, @Nullable Position since, String reason) {
    interrupted = true;
    if (vouched != null) {
      left.addLast(vouched);
      vouched = null;
    }
    if (left.size() > MAX_LOGS_LEFT) {
      left.removeFirst();
    }
    return position.equals(since)
        ? failedFuture(new Refusal(reason))
        : completedFuture(Changes.startAt(position, reason));
  }

  private void follow(Polled polled) {
    Followed before;
    synchronized (this) {
      before = followed;
      if (before == null || before.head().epoch() != polled.changes().to().epoch()) {
        followedSinceNanos = clock.nanos();
      }
      followed = new Followed(polled.changes().to(), clock.nanos(), polled.connection());
    }
    if (before != null) {
      url.close(before.connection());
    }
  }

  private CompletableFuture<Boolean> anotherLogDrains(long epoch, long sentNanos) {
    Followed old;
    boolean wasOvertaken;
    synchronized (this) {
      old = followed;
      wasOvertaken = sentNanos < followedSinceNanos;
    }
    if (old == null || old.head().epoch() == epoch) {
      return completedFuture(false);
    }
    // A slow reply from the old process can follow the new one's first, and ends no log.
    if (!wasOvertaken) {
      endedEpoch = old.head().epoch();
    } else if (clock.nanos() >= handoverEndsNanos) {
      endedEpoch = epoch;
    }
    handoverEndsNanos = clock.nanos() + LAST_WRITES_NANOS;
    return wasOvertaken
        ? completedFuture(true)
        : url.askForHead(old.connection()).handle((polled, failure) -> drains(old, polled));
  }

  private synchronized boolean drains(Followed old, @Nullable Polled answer) {
    Position head = answer == null ? old.head() : answer.changes().to();
    if (!old.connection().isOpen() || head.epoch() != old.head().epoch()) {
      return false;
    }
    if (!head.equals(old.head()) && old.equals(followed)) {
      followed = new Followed(head, clock.nanos(), old.connection());
      return true;
    }
    return clock.nanos() - old.usedNanos() < QUIET_NANOS;
  }

  @Override
  public void close() {
    client.close();
  }
}
