package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks a service's feed endpoint, once for each call. Any thread may call it. */
final class HttpFeed implements OpenFeed {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Client client;
  private final Pool pool;
  private final String target;
  private final String sinceParameter;

  HttpFeed(Client client, URI url) {
    this.client = client;
    this.pool = client.poolFor(url);
    this.target = Origin.target(url);
    this.sinceParameter = url.getRawQuery() == null ? "?since=" : "&since=";
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    // A cache on the way must never repeat an old "no changes", so no two URLs are alike.
    String asked = since == null ? target : target + sinceParameter + Protocol.print(since);
    Poll poll = new Poll(Proxies.withNonce(asked, "nonce"), since);
    pool.send(poll);
    return poll.answer;
  }

  @Override
  public void close() {
    client.close();
  }

  private final class Poll extends Exchange {
    private final FeedReply reply;
    private final CompletableFuture<Changes> answer = new CompletableFuture<>();

    Poll(String target, @Nullable Position since) {
      super(target, null, Clock.SYSTEM.nanos() + TIMEOUT_NANOS);
      reply = new FeedReply(since, client.allowance());
    }

    @Override
    void onTurn(HttpHeaders headers) throws Refusal {
      checkWanted();
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      checkWanted();
      if (response.status().code() != 200) {
        throw unexpected(response.status().code());
      }
      requireUncached(response);
      Codings.NONE.require(response);
      reply.expect(HttpUtil.getContentLength(response, -1L));
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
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
      give(reply.end());
    }

    private void give(Changes changes) {
      release();
      answer.complete(changes);
    }

    @Override
    void release() {
      reply.release();
    }

    @Override
    void onFailure(Refusal refusal, boolean lost) {
      answer.completeExceptionally(refusal);
    }
  }
}
