package io.tailblame.sources.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.sources.http.FetchUrl.Nonce;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.ItemMatcher.ReplyItem;
import io.tailblame.sources.templates.KeyList;
import io.tailblame.sources.templates.ReplySigns;
import io.tailblame.sources.templates.WantedKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A request for several keys in the service's own shape, whose JSON reply is cut into their values.
 */
final class JsonBatchExchange extends FetchExchange {
  private static final Pattern NEXT_PAGE = Pattern.compile("(?i)rel=\"?next");

  /** How a source cuts up its replies. */
  record Replies(JsonSplitter splitter, ItemMatcher matcher, Spellings spellings) {}

  private final KeyList asked;
  private final Replies replies;
  private final ReplySigns signs = new ReplySigns();
  private boolean needsNonce;

  private boolean hasList;
  private boolean looksWell;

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
    int status = response.status().code();
    hasList = status == 200;
    if (status == 204 || status == 404) {
      signs.noteNoList(Refusal.reasonFor(unexpected(status)));
    } else if (!hasList) {
      throw unexpected(status);
    }
    needsNonce = url.needsNonce(nonce, response);
    if (!hasList && fetch.hasFeed() && !response.headers().contains(Protocol.POSITION_HEADER)) {
      return; // A framework's own 404 has no position, so nothing that it settles is renewed.
    }
    if (!needsNonce) {
      requireFresh(response);
    }
    Codings.NONE.require(response);
    if (response.headers().getAll("link").stream().anyMatch(NEXT_PAGE.asPredicate())) {
      signs.noteOpaque("next", "");
    }
    response.headers().getAll(Protocol.KEY_HEADER).forEach(replies.spellings()::noteEscaped);
    feedCovers = !fetch.hasFeed() || replies.spellings().confirm(asked.sent().get(0));
    makeRoom(HttpUtil.getContentLength(response, -1L));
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
    List<ReplyItem> items =
        hasList ? replies.splitter().split(body.array(), body.length(), signs) : List.of();
    boolean foundAny = items.stream().anyMatch(item -> item.value().found());
    looksWell = replies.matcher().looksWell(items, signs);
    if (needsNonce) {
      fetch.send(again(foundAny ? Nonce.ON_TRIAL : Nonce.ADDED));
      return;
    }
    if (foundAny) {
      url.found(nonce);
    } else if (nonce == Nonce.ON_TRIAL) {
      throw nonceNotTaken("finds nothing");
    }
    for (KeyList next : replies.matcher().match(asked, items, signs, this::give)) {
      fetch.send(new JsonBatchExchange(fetch, url, next, url.usualNonce(), replies));
    }
  }

  @Override
  boolean showsServiceWorking() {
    return looksWell;
  }

  @Override
  void onRefused() {
    replies.matcher().noteRefused(asked);
  }

  private void give(WantedKey key, Value value, boolean renewable) {
    if (!value.found() && source.requests.holdsSeparator(key)) {
      key.item().fail("the key holds the list's separator, so the service may have cut it up");
    } else {
      answer(key.item(), value, renewable && feedCovers);
    }
  }
}
