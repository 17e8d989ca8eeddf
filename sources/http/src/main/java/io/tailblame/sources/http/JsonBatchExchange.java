package io.tailblame.sources.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.source.Dating;
import io.tailblame.sources.http.FetchUrl.Nonce;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.KeyList;
import io.tailblame.sources.templates.Layout;
import io.tailblame.sources.templates.Rejections;
import io.tailblame.sources.templates.Reply;
import io.tailblame.sources.templates.WantedKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request for several keys in the service's own shape, whose JSON reply is cut into their values.
 */
final class JsonBatchExchange extends FetchExchange {
  private static final Pattern NEXT_PAGE = Pattern.compile("(?i)rel=\"?next");

  /** How a source cuts up its replies. */
  record Replies(JsonSplitter splitter, ItemMatcher matcher, Spellings spellings) {}

  private final KeyList asked;
  private final Replies replies;
  private int status;
  private boolean needsNonce;
  private boolean linksToMore;
  private boolean looksWell;

  /** What is asked for in its place, if the service rejected it. */
  private List<KeyList> halves = List.of();

  /** Whether it is dated, and the feed spells the parts that these keys share as we do. */
  private boolean feedCovers;

  JsonBatchExchange(HttpFetch fetch, FetchUrl url, KeyList asked, Nonce nonce, Replies replies) {
    super(fetch, url, asked.keys(), fetch.source.requests.fill(asked.sent()), nonce);
    this.asked = asked;
    this.replies = replies;
  }

  @Override
  FetchExchange again(Nonce next) {
    return new JsonBatchExchange(fetch, url, asked, next, replies);
  }

  @Override
  void onTurn(HttpHeaders headers) throws Refusal {
    super.onTurn(headers);
    if (!headers.contains(HttpHeaderNames.ACCEPT)) {
      headers.add(HttpHeaderNames.ACCEPT, HttpHeaderValues.APPLICATION_JSON);
    }
  }

  @Override
  void readHead(HttpResponse response) throws Refusal {
    status = response.status().code();
    boolean hasList = hasContent(status);
    if (!hasList && status != 204 && status != 404) {
      Rejections.Cause cause = causeOf(status);
      halves = cause == null ? List.of() : replies.matcher().afterRejection(asked, cause);
      if (halves.isEmpty()) {
        throw unexpected(status);
      }
      return;
    }
    needsNonce = url.needsNonce(nonce, response);
    if (!hasList && fetch.hasFeed() && !response.headers().contains(Protocol.POSITION_HEADER)) {
      return; // A framework's own 404 has no position, so nothing that it settles is renewed.
    }
    if (!needsNonce) {
      requireFresh(response);
    }
    Codings.NONE.require(response);
    if (hasList && replies.splitter().layout == Layout.MANY_PER_KEY) {
      requireLength(response);
    }
    linksToMore = response.headers().getAll("link").stream().anyMatch(NEXT_PAGE.asPredicate());
    response.headers().getAll(Protocol.KEY_HEADER).forEach(replies.spellings()::noteEscaped);
    feedCovers = !fetch.hasFeed() || replies.spellings().confirm(asked.sent().get(0));
    makeRoom(HttpUtil.getContentLength(response, -1L));
  }

  /** Returns null for a status that no one key can have caused. */
  private static Rejections.@Nullable Cause causeOf(int status) {
    return switch (status) {
      case 400, 413, 414, 422 -> Rejections.Cause.REQUEST;
      case 403, 500 -> Rejections.Cause.ERROR;
      default -> null;
    };
  }

  @Override
  void readBody(ByteBuffer content) throws Refusal {
    makeRoom((long) body.length() + content.remaining());
    body.add(content);
  }

  private void makeRoom(long sizeBytes) throws Refusal {
    if (sizeBytes > Value.MAX_BYTES) {
      throw new Refusal(
          "the reply to a batch is over %d MB; lower max_keys".formatted(Value.MAX_BYTES >> 20));
    }
    body.expect(sizeBytes);
  }

  @Override
  void settle() throws Refusal {
    if (!halves.isEmpty()) {
      send(halves);
      return;
    }
    Reply reply =
        hasContent(status)
            ? replies.splitter().split(body.array(), body.length())
            : replies.splitter().withNoBody(Refusal.reasonFor(unexpected(status)));
    reply.linksToMore = linksToMore;
    boolean foundAny = reply.hasValue();
    looksWell = replies.matcher().looksWell(asked, reply);
    if (needsNonce) {
      fetch.send(again(foundAny ? Nonce.ON_TRIAL : Nonce.ADDED));
      return;
    }
    if (foundAny) {
      url.found(nonce);
    } else if (nonce == Nonce.ON_TRIAL) {
      throw nonceNotTaken("finds nothing");
    }
    send(replies.matcher().match(asked, reply, this::give));
  }

  private void send(List<KeyList> lists) {
    for (KeyList next : lists) {
      fetch.send(new JsonBatchExchange(fetch, url, next, url.usualNonce(), replies));
    }
  }

  @Override
  boolean showsServiceWorking() {
    return looksWell;
  }

  @Override
  boolean isRenewable() {
    return feedCovers;
  }

  @Override
  void onRefused() {
    replies.matcher().noteRefused(asked);
  }

  private void give(WantedKey key, Value value, Dating dating) {
    if (!value.found() && source.requests.holdsSeparator(key)) {
      key.item().fail("the key holds the list's separator, so the service may have cut it up");
    } else {
      answer(key.item(), value, dating);
    }
  }
}
