package io.tailblame.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one feed and answers for it, so that its backend has one reader instead of a fleet. A
 * relay is a {@link FeedServer} that offers mirrors. Any thread may call it.
 *
 * <p>It passes on the upstream's positions, so a reader can move between relays, and the age of its
 * own evidence, counted from when it sent its last answered poll. Cut off, it goes on answering,
 * but with an age that grows and soon renews nothing.
 *
 * <p>A reader from before the log's start is referred upstream rather than told to start afresh.
 * Otherwise restarting a relay would empty every cache behind it.
 *
 * <p>So is a reader from beyond the log's head. It may have come from a relay that is a moment
 * further on, or from a history that a restore has undone, and only the upstream can tell which.
 */
public final class Mirror implements ChangeFeed, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
  private static final long POLL_EVERY_NANOS = MILLISECONDS.toNanos(100);
  private static final long GIVE_UP_NANOS = MILLISECONDS.toNanos(2000);

  /** A shorter failure costs no hits, and every start has one while the upstream is dialled. */
  private static final long WARN_AFTER_NANOS = MILLISECONDS.toNanos(2000);

  /**
   * After the upstream goes back, the log stands still for long enough for every reader to ask. If
   * it overtook one first, nothing would show that the reader's position was from the lost history.
   */
  private static final long STAND_STILL_NANOS = MILLISECONDS.toNanos(1000);

  private final String backend;
  private final ChangeFeed upstream;
  private final Scheduler scheduler;
  private final RelayLog log;

  /** Why the upstream has long been failing. Readers that have caught up are told. */
  private volatile @Nullable Throwable lastingFailure;

  private volatile boolean closed;
  private volatile boolean warned;

  /** The reset with which the upstream went back, while the log stands still. */
  private volatile @Nullable Changes rewind;

  private volatile long answeredNanos;

  private Mirror(String backend, ChangeFeed upstream, Scheduler scheduler, LogWindow window) {
    this.log = new RelayLog(window);
    this.backend = backend;
    this.upstream = upstream;
    this.scheduler = scheduler;
    this.answeredNanos = scheduler.nanos();
  }

  /** Starts to poll {@code upstream}, one request at a time. */
  public static Mirror follow(String backend, ChangeFeed upstream, Scheduler scheduler) {
    return follow(backend, upstream, scheduler, MemoryBudget.PROCESS.logs(), null);
  }

  /**
   * Does the same, and keeps only the changes that fit a window.
   *
   * @param start a reader's position to go on from, or null to begin at the upstream's head
   */
  static Mirror follow(
      String backend,
      ChangeFeed upstream,
      Scheduler scheduler,
      LogWindow window,
      @Nullable Position start) {
    Mirror mirror = new Mirror(backend, upstream, scheduler, window);
    if (start != null) {
      mirror.log.restartAt(start);
    }
    scheduler.schedule(0, mirror::poll);
    return mirror;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    Changes reset = rewind;
    if (since != null && reset != null && since.isAfter(reset.to())) {
      return CompletableFuture.completedFuture(reset);
    }
    Position head = log.head();
    Changes changes = log.read(since, scheduler);
    if (changes == null || (since != null && upstream.disowns(since))) {
      return ChangeFeed.ask(upstream, since);
    }
    Throwable failure = lastingFailure;
    if (failure != null && failure.getMessage() != null && changes.to().equals(since)) {
      return CompletableFuture.failedFuture(failure);
    }
    return since != null && (head == null || since.isAfter(head))
        ? ifUpstreamKnows(since, changes)
        : CompletableFuture.completedFuture(changes);
  }

  /**
   * Gives the log's own answer, unless the upstream resets the reader. The upstream's answer would
   * keep the reader ahead, and so keep it asking the backend.
   */
  private CompletableFuture<Changes> ifUpstreamKnows(Position since, Changes own) {
    return ChangeFeed.askThen(
        upstream, since, theirs -> since.equals(theirs.from()) ? own : theirs);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void poll() {
    if (closed) {
      return;
    }
    rewind = null;
    long sentNanos = scheduler.nanos();
    log.trim();
    Position since = log.head();
    CompletableFuture<Changes> asked = ChangeFeed.ask(upstream, since);
    CompletableFuture<Boolean> more = asked.thenApply(changes -> take(since, changes, sentNanos));
    Scheduler.Timer giveUp = scheduler.schedule(GIVE_UP_NANOS, () -> asked.cancel(false));
    more.whenComplete(
        (again, failure) -> {
          giveUp.cancel();
          Tasks.runLogged(() -> note(failure));
          scheduler.schedule(failure == null && again ? 0 : pauseNanos(), this::poll);
        });
  }

  private long pauseNanos() {
    // Polls fall on a grid, so that those of mirrors on one upstream link share a frame.
    return rewind != null
        ? STAND_STILL_NANOS
        : POLL_EVERY_NANOS - scheduler.nanos() % POLL_EVERY_NANOS;
  }

  /** Applies an answer, and returns whether to ask again at once. */
  private boolean take(@Nullable Position since, Changes changes, long sentNanos) {
    Position to = changes.to();
    if (changes.from() == null) {
      rewind = since != null && since.isAfter(to) ? changes : null;
      log.restartAt(to);
      return since == null;
    }
    if (since == null || !since.equals(changes.from()) || !to.covers(since)) {
      throw new IllegalStateException("the feed answered a request that was not made");
    }
    if (changes.provisional()) {
      log.markProvisional();
    }
    if (!to.equals(since)) {
      log.append(to, PackedKeys.of(changes.keys()), changes.values());
    }
    if (changes.ageNanos() != Changes.NO_EVIDENCE) {
      log.confirm(sentNanos - Math.min(changes.ageNanos(), Long.MAX_VALUE / 2));
    }
    return changes.more() && !to.equals(since);
  }

  private void note(@Nullable Throwable failure) {
    long nowNanos = scheduler.nanos();
    lastingFailure = failure != null && warned ? failure.getCause() : null;
    if (failure == null) {
      if (warned) {
        LOG.info("The feed of {} is back", backend);
      }
      warned = false;
      answeredNanos = nowNanos;
    } else if (!warned && !closed && nowNanos - answeredNanos >= WARN_AFTER_NANOS) {
      warned = true;
      LOG.warn("The feed of {} is silent: {}", backend, String.valueOf(failure.getCause()));
    }
  }

  /** Returns the age of its evidence, or {@link Changes#NO_EVIDENCE}. */
  long ageNanos() {
    return log.ageNanos(scheduler);
  }

  /** Returns why the upstream has long been failing, or null if it has not. */
  @Nullable String lastingFailure() {
    Throwable failure = lastingFailure;
    return failure == null
        ? null
        : Objects.requireNonNullElse(failure.getMessage(), "the feed does not answer");
  }

  @Override
  public boolean needsItsSource() {
    return upstream.needsItsSource();
  }

  @Override
  public void close() {
    closed = true;
  }
}
