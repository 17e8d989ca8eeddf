package io.tailblame.sources.http;

import static java.util.stream.Collectors.toSet;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.sources.http.FetchUrl.Nonce;
import io.tailblame.sources.http.JsonSplitter.Piece;
import io.tailblame.sources.http.JsonSplitter.Pieces;
import io.tailblame.sources.support.Refusal;
import java.nio.ByteBuffer;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * A request for several keys in the service's own shape, whose JSON reply is cut into their values.
 *
 * <p>A key with no item is "not found" only if nothing else explains its absence:
 *
 * <ul>
 *   <li>It fails if the reply reports an error, or has an item that nobody asked for, which may be
 *       this key in another spelling.
 *   <li>It is asked for again, without the keys that were found, if the service may have stopped at
 *       a page's end, or taken it for another key of the request, as {@code 007} for {@code 7}.
 * </ul>
 */
final class JsonBatchExchange extends FetchExchange {
  /** No service is expected to cut its replies shorter than this without saying so. */
  private static final int LEAST_SILENT_PAGE = 10;

  private static final Pattern IGNORABLE = Pattern.compile("(?<!\\d)0+|[^\\p{L}\\p{N}]");

  /** How a source's replies are split, and what they have shown. Any thread may use it. */
  record Replies(JsonSplitter splitter, AtomicInteger mostItems) {
    Replies(JsonSplitter splitter) {
      this(splitter, new AtomicInteger());
    }

    /** Notes a reply, and returns whether it may be a full page: no longer one has been seen. */
    boolean mayBeFull(Pieces pieces, boolean linksOn) {
      int count = pieces.all().size();
      return count >= mostItems.accumulateAndGet(count, Math::max)
          && (count >= LEAST_SILENT_PAGE || pieces.isPaged() || linksOn);
    }
  }

  private final Replies replies;
  private boolean needsNonce;
  private boolean linksOn;

  JsonBatchExchange(
      HttpFetch fetch, FetchUrl url, List<WantedKey> keys, Nonce nonce, Replies replies) {
    super(fetch, url, keys, fetch.source.requests.fill(keys), nonce);
    this.replies = replies;
  }

  @Override
  FetchExchange again(Nonce next) {
    return new JsonBatchExchange(fetch, url, keys, next, replies);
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
    if (response.status().code() != 200) {
      throw unexpected(response.status().code());
    }
    needsNonce = url.needsNonce(nonce, response);
    if (!needsNonce) {
      requireFresh(response);
    }
    Codings.NONE.require(response);
    linksOn = response.headers().contains("link");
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
    Pieces pieces = replies.splitter().split(body.array(), body.length());
    boolean foundAny = !pieces.all().stream().allMatch(Piece::isNull);
    if (needsNonce) {
      fetch.send(again(foundAny ? Nonce.ON_TRIAL : Nonce.ADDED));
      return;
    }
    if (foundAny) {
      url.found(nonce);
    } else if (nonce == Nonce.ON_TRIAL) {
      throw nonceNotTaken("finds nothing");
    }
    Map<List<String>, List<Piece>> byId = new HashMap<>();
    for (Piece piece : pieces.all()) {
      byId.computeIfAbsent(piece.id(), id -> new ArrayList<>(1)).add(piece);
    }
    List<WantedKey> absent = new ArrayList<>();
    for (WantedKey key : keys) {
      List<Piece> own = byId.remove(source.requests.idOf(key));
      if (own == null || (pieces.hasErrors() && own.get(0).isNull())) {
        absent.add(key);
      } else {
        give(key, own);
      }
    }
    boolean mayBeFull = replies.mayBeFull(pieces, linksOn);
    if (absent.isEmpty()) {
      return;
    }
    if (pieces.hasErrors()) {
      throw new Refusal("the reply reports an error, and has no item for this key");
    }
    if (!byId.isEmpty()) {
      throw new Refusal(
          "the reply has no item for this key, but has one that was not asked for; spell keys as"
              + " the service does, and check url, items and key_field");
    }
    settleAbsent(absent, pieces, mayBeFull && absent.size() < keys.size());
  }

  private void give(WantedKey key, List<Piece> own) {
    byte[] reply = body.array();
    Piece first = own.get(0);
    byte[] bytes = Arrays.copyOfRange(reply, first.from(), first.to());
    for (Piece other : own.subList(1, own.size())) {
      if (!Arrays.equals(bytes, 0, bytes.length, reply, other.from(), other.to())) {
        key.item().fail("the reply has different items for this key; key_field must be unique");
        return;
      }
    }
    answer(key.item(), first.isNull() ? Value.NOT_FOUND : Value.wrap(bytes));
  }

  /** Each request that follows has fewer keys, so they come to an end. */
  private void settleAbsent(List<WantedKey> absent, Pieces pieces, boolean mayBeFull) {
    Set<List<String>> found = pieces.all().stream().map(it -> blurred(it.id())).collect(toSet());
    List<WantedKey> doubted = new ArrayList<>();
    for (WantedKey key : absent) {
      if (source.requests.holdsSeparator(key)) {
        key.item().fail("the key holds the list's separator, so the service may have cut it up");
      } else if (mayBeFull || found.contains(blurred(source.requests.idOf(key)))) {
        doubted.add(key);
      } else {
        answer(key.item(), Value.NOT_FOUND);
      }
    }
    if (!doubted.isEmpty()) {
      fetch.send(new JsonBatchExchange(fetch, url, doubted, url.usualNonce(), replies));
    }
  }

  /** Drops what a service may ignore in an id: case, accents, punctuation and leading zeroes. */
  private static List<String> blurred(List<String> id) {
    return id.stream()
        .map(part -> Normalizer.normalize(part, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT))
        .map(part -> IGNORABLE.matcher(part).replaceAll(""))
        .toList();
  }
}
