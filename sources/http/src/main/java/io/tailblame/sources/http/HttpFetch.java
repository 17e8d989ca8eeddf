package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.source.Batch;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.templates.OpenRequests;
import io.tailblame.time.Clock;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One batch's requests, and what was known as it began. Any thread may call it. */
final class HttpFetch {
  private static final long HEAD_PATIENCE_MILLIS = 250;

  final HttpSource source;
  final Batch batch;
  final Job job;
  final OpenRequests open;
  final long deadlineNanos;
  final @Nullable Position feed;

  /** See {@link ServiceLog#unsettled}. */
  final BitSet unsettled;

  private volatile Positions.Floor floor;
  private volatile boolean floorIsHead;

  HttpFetch(HttpSource source, Batch batch) {
    this.source = source;
    this.batch = batch;
    this.job = Job.of(batch);
    this.open = new OpenRequests(batch);
    this.deadlineNanos = Clock.SYSTEM.nanos() + batch.lifetimeNanos();
    Position reached = batch.notBefore();
    this.feed = reached == null ? null : Positions.unmarked(reached);
    this.floor = source.log.floorAt(feed);
    this.unsettled = source.log.unsettled(batch.keys());
  }

  /** Returns whether a feed may renew the values, so that each answer must give its position. */
  boolean hasFeed() {
    return feed != null || source.log.hasFeed();
  }

  /** Returns what an answer must cover. */
  Positions.Floor floor() {
    return floor;
  }

  /**
   * Returns whether an answer that covers the floor misses no write from before the fetch began.
   */
  boolean floorIsHead() {
    return floorIsHead;
  }

  /** Raises the floor to the log's present head, if the service soon gives that. */
  CompletableFuture<?> requireHead() {
    return source
        .log
        .learnHead()
        .copy()
        .completeOnTimeout(false, HEAD_PATIENCE_MILLIS, MILLISECONDS)
        .thenAccept(
            learned -> {
              floor = source.log.floorAt(null);
              floorIsHead = learned;
            });
  }

  void send(FetchExchange exchange) {
    open.began();
    source.client.authorize(exchange, exchange.url.pool::send);
  }
}
