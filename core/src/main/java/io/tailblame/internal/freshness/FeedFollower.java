package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.SelectiveFeed;
import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking one backend's feed for changes. Any thread may call it.
 *
 * <p>A request that goes unanswered is followed by another well within the lease, so one lost
 * message costs no hits. The earlier one stays open, so a feed that is merely slow still gets on. A
 * server that is behind waits longer, since each repeat would be one more full answer to read.
 */
public final class FeedFollower {
  private static final Logger LOG = LoggerFactory.getLogger(FeedFollower.class);
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(400);
  private static final int MAX_OPEN_REQUESTS = 4;

  private final String backend;
  private final ChangeFeed feed;
  private final Freshness freshness;
  private final Scheduler scheduler;
  private final LongPredicate mayHaveUnreadDrops;
  private final Deque<CompletableFuture<Changes>> open = new ArrayDeque<>();
  private long lastSentNanos;
  private boolean behind;
  private boolean justRestarted;
  private boolean silent;
  private boolean closed;
  private @Nullable Throwable lastFailure;

  /** Takes what tells whether peers' drops may be overdue at an instant, as after a pause. */
  public FeedFollower(
      String backend,
      ChangeFeed feed,
      Freshness freshness,
      Scheduler scheduler,
      LongPredicate mayHaveUnreadDrops) {
    this.mayHaveUnreadDrops = mayHaveUnreadDrops;
    this.backend = backend;
    Predicate<Key> held = key -> freshness.peek(key, ValueSink.DISCARD).renewed();
    this.feed =
        freshness
            .source()
            .follow(
                feed instanceof SelectiveFeed selective ? selective.withValuesOnlyFor(held) : feed);
    this.freshness = freshness;
    this.scheduler = scheduler;
  }

  /** Asks for changes, unless a recent request is still open. */
  public void poll() {
    long sentNanos = scheduler.nanos();
    if (mayHaveUnreadDrops.test(sentNanos)) {
      return; // The answer would renew the entries that those drops end.
    }
    CompletableFuture<Changes> abandoned;
    synchronized (this) {
      CompletableFuture<Changes> latest = open.peekLast();
      boolean waiting =
          latest != null
              && !latest.isDone()
              && sentNanos - lastSentNanos < (behind ? Lease.NANOS : ASK_AGAIN_NANOS);
      if (closed || waiting) {
        return;
      }
      lastSentNanos = sentNanos;
      open.removeIf(CompletableFuture::isDone);
      abandoned = open.size() >= MAX_OPEN_REQUESTS ? open.poll() : null;
    }
    if (abandoned != null) {
      abandoned.cancel(false);
    }
    Position asked = freshness.feed().position();
    CompletableFuture<Changes> request = ChangeFeed.ask(feed, asked);
    synchronized (this) {
      open.add(request);
    }
    var unused =
        request.whenComplete(
            (changes, failure) -> {
              if (failure == null) {
                answered(asked, sentNanos, changes);
              } else if (!request.isCancelled()) {
                failed(failure);
              }
            });
  }

  private void answered(@Nullable Position asked, long sentNanos, Changes changes) {
    Freshness.Outcome outcome = freshness.apply(asked, sentNanos, changes);
    if (outcome == Freshness.Outcome.IGNORED) {
      return;
    }
    boolean restarted = outcome == Freshness.Outcome.RESTARTED;
    boolean askAtOnce;
    synchronized (this) {
      // A feed that restarts again and again, or promises more and stands still, waits its turn.
      askAtOnce = restarted ? !justRestarted : changes.more() && !changes.to().equals(asked);
      behind = changes.more();
      justRestarted = restarted;
      lastFailure = null;
    }
    if (restarted && asked != null) {
      String reason = reasonForReset(asked, changes);
      freshness.run().wasReset(reason);
      if (askAtOnce) {
        LOG.warn(
            "The feed of {} was reset, so its entries will be fetched again as they are used: {}",
            backend,
            reason);
      }
    }
    if (askAtOnce) {
      scheduler.schedule(0, this::poll);
    }
  }

  /** Returns the feed's own reason, or else what the positions show. */
  static String reasonForReset(Position asked, Changes changes) {
    if (!changes.reason().isEmpty()) {
      return changes.reason();
    }
    if (changes.to().epoch() != asked.epoch()) {
      return "it has a new epoch, so its log was restarted. If no backend or relay restarted, check"
          + " that every request for changes reaches the same log";
    }

    if (asked.isAfter(changes.to())) {
      return "its position went back. A log that loses changes must take a new epoch";
    }
    return changes.from() == null
        ? "its log no longer reaches back to this server's position. Keep a longer log, or spread"
            + " bulk writes over more time"
        : "it answered from another position than the one asked for. Check that nothing caches or"
            + " reorders its answers";
  }

  private synchronized void failed(Throwable failure) {
    lastFailure = failure instanceof CompletionException ? failure.getCause() : failure;
  }

  /** Takes the age of the feed's evidence, once a tick. */
  public void noteAge(long ageNanos) {
    freshness.tick();
    logSilence(ageNanos);
  }

  /** Logs when the feed's evidence has run out, and when it is back. */
  private synchronized void logSilence(long ageNanos) {
    if (silent == ageNanos > freshness.leaseNanos()) {
      return;
    }
    silent = !silent;
    if (silent) {
      LOG.warn(
          "The feed of {} is silent, so its entries last under {} s: {}",
          backend,
          (long) Math.ceil(freshness.leaseNanos() / 1e9),
          reasonForSilence());
    } else {
      LOG.info("The feed of {} is back", backend);
    }
  }

  /** Returns what the feed last said as it failed, if its evidence has run out. */
  public synchronized Optional<String> failure() {
    return Optional.ofNullable(silent ? lastFailure : null).map(Throwable::getMessage);
  }

  private synchronized String reasonForSilence() {
    if (lastFailure != null) {
      return lastFailure.toString();
    }
    return freshness.run().mayHaveMissedFailover()
        ? "the source cannot log in to check for a failover"
        : "no fresh answer";
  }

  public void close() {
    List<CompletableFuture<Changes>> abandoned;
    synchronized (this) {
      closed = true;
      abandoned = new ArrayList<>(open);
    }
    abandoned.forEach(request -> request.cancel(false));
  }
}
