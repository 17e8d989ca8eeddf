package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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

  static Changes parse(@Nullable Position since, String body) throws Refusal {
    List<String> lines = body.lines().toList();
    String[] head = lines.isEmpty() ? new String[0] : lines.get(0).split(" ", -1);
    Position to = head.length == 4 ? Protocol.position(head[2]) : null;
    // The count shows a reply that was cut short where the transport would not.
    if (to == null
        || !head[0].equals(Protocol.FEED_FORMAT)
        || !List.of(Protocol.CURRENT, Protocol.MORE, Protocol.RESET).contains(head[1])
        || !head[3].equals(String.valueOf(lines.size() - 1))
        || !body.endsWith("\n")) {
      throw new Refusal("the feed's reply is not in the format " + Protocol.FEED_FORMAT);
    }
    if (since == null || head[1].equals(Protocol.RESET) || to.epoch() != since.epoch()) {
      return Changes.startAt(to);
    }
    if (!to.covers(since)) {
      throw new Refusal("the feed went backwards, so a lagging replica may be serving it");
    }
    List<Key> keys = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      Key key = Key.of(Protocol.unescape(line));
      if (key.length() <= Key.MAX_BYTES) {
        keys.add(key);
      }
    }
    boolean more = head[1].equals(Protocol.MORE);
    if (to.equals(since) && (more || !keys.isEmpty())) {
      throw new Refusal("the feed has changes, but its position did not move");
    }
    return new Changes(since, to, keys, more ? Changes.NO_EVIDENCE : 0, more);
  }

  @Override
  public void close() {
    client.close();
  }

  private final class Poll extends Exchange {
    private final @Nullable Position since;
    private final CompletableFuture<Changes> answer = new CompletableFuture<>();

    Poll(String target, @Nullable Position since) {
      super(
          target,
          null,
          Clock.SYSTEM.nanos() + TIMEOUT_NANOS,
          client.newBody(Body.Limit.FEED_REPLY));
      this.since = since;
    }

    @Override
    void onTurn(HttpHeaders headers) throws Refusal {
      checkWanted();
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      checkWanted();
      if (response.status().code() != 200) {
        throw unexpected(response);
      }
      requireUncached(response);
      requirePlain(response, IDENTITY);
      body.expect(HttpUtil.getContentLength(response, -1L));
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      checkWanted();
      body.add(content);
    }

    private void checkWanted() throws Refusal {
      if (answer.isCancelled()) {
        throw new Refusal("the request was cancelled");
      }
    }

    @Override
    void onEnd() throws Refusal {
      answer.complete(parse(since, new String(body.bytes(), ISO_8859_1)));
    }

    @Override
    void onFailure(String reason, boolean lost) {
      answer.completeExceptionally(new Refusal(reason));
    }
  }
}
