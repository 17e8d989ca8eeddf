package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.http.UnfinishedPolls.Extent;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks a service's feed endpoint, once for each call. Any thread may call it. */
final class FeedUrl {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final int CONNECTIONS = 64;

  /** A reply that is still arriving after this long, and is then given up, was too long. */
  private static final long SLOW_NANOS = SECONDS.toNanos(1);

  private static final String TOO_SLOW =
      "its replies took too long to arrive; have the service send fewer keys at a time";

  /** A reply, and the connection that brought it, which is left open. */
  record Polled(Changes changes, Connection connection) {}

  private final Client client;
  private final Pool pool;
  private final String target;
  private final String sinceParameter;
  private final UnfinishedPolls unfinished = new UnfinishedPolls();

  FeedUrl(Client client, HttpSettings settings) {
    URI url = requireNonNull(settings.feedUrl());
    this.client = client;
    this.pool = client.newPool(url, settings.feedHeaders(), CONNECTIONS, Pool.Lifetime.UNLIMITED);
    this.target = Origin.target(url);
    this.sinceParameter = url.getRawQuery() == null ? "?since=" : "&since=";
  }

  /** Asks the process that a new connection reaches. Cancelling the result cancels the request. */
  CompletableFuture<Polled> poll(@Nullable Position since) {
    Poll poll = new Poll(since, since == null ? Extent.HEAD : unfinished.begin(since));
    client.authorize(poll, pool::sendOnNew);
    return poll.answer;
  }

  /** Asks as {@link #poll} does, and then closes the connection. */
  CompletableFuture<Changes> pollAndClose(@Nullable Position since) {
    return poll(since)
        .thenApply(
            polled -> {
              close(polled.connection());
              return polled.changes();
            });
  }

  /** Asks the process that answered an earlier poll for its log's head. */
  CompletableFuture<Polled> askForHead(Connection earlier) {
    Poll poll = new Poll(null, Extent.HEAD);
    client.authorize(poll, ready -> sendOn(earlier, ready));
    return poll.answer;
  }

  private void sendOn(Connection earlier, Exchange poll) {
    if (pool.take(earlier)) {
      earlier.start(poll);
    } else {
      poll.fail(new Refusal("the connection is closed or in use"));
    }
  }

  /** Closes the connection of an earlier poll. One that is in use closes once it has been idle. */
  void close(Connection earlier) {
    if (pool.take(earlier)) {
      earlier.closeSparingPorts();
    }
  }

  /** A cache on the way must never repeat an old "no changes", so no two URLs are alike. */
  private Outgoing requestFor(@Nullable Position since) {
    String asked = since == null ? target : target + sinceParameter + Protocol.print(since);
    return Outgoing.get(asked).withNonce("nonce");
  }

  private final class Poll extends Exchange {
    private final FeedReply reply;
    private final CompletableFuture<Polled> answer = new CompletableFuture<>();

    private final @Nullable Position since;
    private final Extent extent;
    private boolean isSlow;

    Poll(@Nullable Position since, Extent extent) {
      super(requestFor(extent == Extent.HEAD ? null : since), Clock.SYSTEM.nanos() + TIMEOUT_NANOS);
      this.since = since;
      this.extent = extent;
      reply = new FeedReply(extent == Extent.HEAD ? null : since, client.allowance());
    }

    @Override
    void onTurn(HttpHeaders headers) throws Refusal {
      checkWanted();
      if (extent == Extent.VALUES) {
        headers.set(Protocol.ACCEPT_HEADER, Protocol.VALUES);
      }
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      checkWanted();
      if (response.status().code() == 401) {
        var unused = replaceToken(); // A later poll has the new one.
      }
      if (response.status().code() != 200) {
        throw unexpected(response.status().code());
      }
      requireUncached(response);
      Codings.NONE.require(response);
      reply.expect(HttpUtil.getContentLength(response, -1L));
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      isSlow = Clock.SYSTEM.nanos() - sentNanos() > SLOW_NANOS;
      checkWanted();
      Changes reset = reply.read(content);
      if (reset != null) {
        give(reset);
        throw new Refusal("the rest of the reply is not wanted");
      }
    }

    private void checkWanted() throws Refusal {
      if (answer.isCancelled()) {
        throw new Refusal("the request was cancelled");
      }
    }

    @Override
    void onEnd() throws Refusal {
      Changes changes = reply.end();
      give(
          since != null && extent == Extent.HEAD
              ? Changes.startAt(changes.to(), TOO_SLOW)
              : changes);
    }

    private void give(Changes changes) {
      release();
      if (since != null && !answer.isDone()) {
        unfinished.end(since, changes);
      }
      if (!answer.complete(new Polled(changes, carrier()))) {
        close(carrier());
      }
    }

    @Override
    void release() {
      reply.release();
    }

    @Override
    void onFailure(Refusal refusal, boolean lost) {
      if (since != null && extent == Extent.KEYS && isSlow) {
        unfinished.wasTooSlow(since);
      }
      answer.completeExceptionally(refusal);
    }
  }
}
