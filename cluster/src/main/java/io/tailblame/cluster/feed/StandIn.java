package io.tailblame.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.feed.StandIns.OpenedFeed;
import io.tailblame.cluster.feed.StandIns.Part;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's own reading of one feed, which it opens only if it is one of the feed's {@link
 * StandIns}, and keeps open until its readers have moved on. For the scheduler's one thread.
 *
 * <p>A poll that comes before the feed is open waits for it. The reader may have noticed a moment
 * sooner than this server that the relays, or a better-ranked server, are gone.
 */
final class StandIn implements ChangeFeed {
  private static final Logger LOG = LoggerFactory.getLogger(StandIn.class);

  /** Readers return to the relays within 5 s, and a successor has as long again to start. */
  private static final long LINGER_NANOS = SECONDS.toNanos(10);

  /** A feed that is always read is not opened for a shorter turn than this. */
  private static final long STEADY_NANOS = SECONDS.toNanos(2);

  /** It is shorter than the time after which {@link FeedOffers} fails a poll with no reason. */
  private static final long HOLD_NANOS = MILLISECONDS.toNanos(2500);

  private static final long NEVER = Long.MIN_VALUE / 2;

  private record Held(@Nullable Position since, long nanos, CompletableFuture<Changes> answer) {}

  private record Reading(OpenedFeed feed, Mirror mirror, long openedNanos) {}

  final Part part;
  private final Scheduler scheduler;
  private final Executor blocking;
  private final LogWindow window;
  private final Runnable wake;
  private final List<Held> held = new ArrayList<>();
  private @Nullable Reading reading;
  private @Nullable String openFailure;
  private boolean opening;
  private boolean ready;
  private boolean withdrawn;
  private long askedNanos = NEVER;
  private long wantedNanos = NEVER;
  private long unchosenNanos;
  private long triedNanos = NEVER;

  /** Takes what it calls to have {@link #review} called soon. */
  StandIn(Part part, Scheduler scheduler, Executor blocking, LogWindow window, Runnable wake) {
    this.part = part;
    this.scheduler = scheduler;
    this.blocking = blocking;
    this.window = window;
    this.wake = wake;
    unchosenNanos = scheduler.nanos();
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    askedNanos = scheduler.nanos();
    if (reading != null && ready) {
      return reading.mirror().changesSince(since);
    }
    Held poll = new Held(since, askedNanos, new CompletableFuture<>());
    held.add(poll);
    wake.run();
    return poll.answer();
  }

  boolean readsAlways() {
    return part.readsAlways();
  }

  /** Returns whether it would be open if this server were chosen. */
  boolean isInDemand() {
    return readsAlways() || wasAsked();
  }

  private boolean wasAsked() {
    return scheduler.nanos() - askedNanos < HOLD_NANOS;
  }

  boolean holdsPolls() {
    return !held.isEmpty();
  }

  /**
   * Opens or closes the feed, and answers the polls that need wait no longer.
   *
   * @param chosen whether it is in demand, and this server ranks itself among the stand-ins
   * @param alone whether there is no other candidate. A whole fleet may be cut off from each other,
   *     so such a server reads no feed in advance.
   */
  void review(boolean chosen, boolean alone) {
    long nowNanos = scheduler.nanos();
    if (!chosen || alone) {
      unchosenNanos = nowNanos;
    }
    if (chosen && (wasAsked() || nowNanos - unchosenNanos >= STEADY_NANOS)) {
      wantedNanos = readsAlways() ? nowNanos : askedNanos;
      if (reading == null && !opening && nowNanos - triedNanos >= HOLD_NANOS) {
        open();
      }
    } else if (nowNanos - wantedNanos > LINGER_NANOS && !(ready && wasAsked())) {
      close();
    }
    if (reading != null && !ready) {
      ready =
          reading.mirror().ageNanos() != Changes.NO_EVIDENCE
              || nowNanos - reading.openedNanos() >= HOLD_NANOS;
    }
    held.removeIf(poll -> answer(poll, nowNanos));
  }

  private boolean answer(Held poll, long nowNanos) {
    boolean overdue = nowNanos - poll.nanos() >= HOLD_NANOS;
    if (reading != null && (ready || overdue)) {
      CompletableFuture<Changes> asked = ChangeFeed.ask(reading.mirror(), poll.since());
      var unused = poll.answer().whenComplete((changes, failure) -> asked.cancel(false));
      unused = asked.whenComplete((changes, failure) -> finish(poll, changes, failure));
    } else if (openFailure != null || overdue) {
      String reason = opening ? "the feed is starting" : "other servers rank before it";
      finish(poll, null, new IOException(openFailure == null ? reason : openFailure));
    } else {
      return false;
    }
    return true;
  }

  private static void finish(Held poll, @Nullable Changes changes, @Nullable Throwable failure) {
    if (failure == null) {
      poll.answer().complete(changes);
    } else {
      poll.answer().completeExceptionally(failure);
    }
  }

  private void open() {
    opening = true;
    triedNanos = scheduler.nanos();
    blocking.execute(
        () -> {
          try {
            OpenedFeed feed = part.opener().get();
            scheduler.schedule(0, () -> opened(feed));
          } catch (RuntimeException | LinkageError e) {
            scheduler.schedule(0, () -> failedToOpen(e));
          }
        });
  }

  private void opened(OpenedFeed feed) {
    opening = false;
    openFailure = null;
    // A database's feed serves a reader that has a position sooner than one that has none.
    Position start =
        held.stream().map(Held::since).filter(Objects::nonNull).findFirst().orElse(null);
    Mirror mirror = Mirror.follow(part.backend(), feed.changes(), scheduler, window, start);
    reading = new Reading(feed, mirror, scheduler.nanos());
    LOG.info(
        readsAlways()
            ? "Reading the feed of {}, to stand in for the relays if they are lost"
            : "Reading the feed of {}, to stand in for the relays",
        part.backend());
    if (withdrawn) {
      close();
    }
  }

  private void failedToOpen(Throwable failure) {
    opening = false;
    if (openFailure == null) {
      LOG.warn(
          "Cannot stand in for the relays, since the feed of {} does not open",
          part.backend(),
          failure);
    }
    openFailure = failure.toString();
  }

  /** Returns why it cannot read a feed that it should, or null. */
  @Nullable String failure() {
    if (reading == null) {
      return openFailure;
    }
    boolean isStarting = scheduler.nanos() - reading.openedNanos() < 2 * HOLD_NANOS;
    return isStarting ? null : reading.mirror().lastingFailure();
  }

  void withdraw() {
    withdrawn = true;
    close();
    held.forEach(poll -> finish(poll, null, new IOException("it has closed that backend")));
    held.clear();
  }

  private void close() {
    openFailure = null;
    if (reading != null) {
      LOG.info("No longer standing in for the relays of {}", part.backend());
      reading.mirror().close();
      blocking.execute(reading.feed().closer());
      reading = null;
      ready = false;
    }
  }
}
