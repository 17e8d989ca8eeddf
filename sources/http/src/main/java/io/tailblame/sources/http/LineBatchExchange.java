package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpResponse;
import io.tailblame.sources.http.FetchUrl.Nonce;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.WantedKey;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A request to a batch endpoint that speaks tailblame's own format. See docs/http-protocol.md. */
final class LineBatchExchange extends FetchExchange {
  private final String target;
  private final BatchReader reader;

  LineBatchExchange(
      HttpFetch fetch, FetchUrl url, List<WantedKey> keys, Nonce nonce, String target) {
    super(fetch, url, keys, request(target, keys), nonce);
    this.target = target;
    Map<String, Item> items = new HashMap<>();
    keys.forEach(key -> items.put(key.text(), key.item()));
    reader = new BatchReader(items, body, this::answer);
  }

  private static Outgoing request(String target, List<WantedKey> keys) {
    StringBuilder lines = new StringBuilder(Protocol.BATCH_FORMAT).append('\n');
    keys.forEach(key -> lines.append(Protocol.escape(key.text())).append('\n'));
    byte[] bytes = lines.toString().getBytes(US_ASCII);
    return new Outgoing(
        target,
        Map.of(Protocol.ACCEPT_HEADER, Protocol.VALUES),
        new Outgoing.Posted("text/plain;charset=UTF-8", bytes));
  }

  @Override
  FetchExchange again(Nonce next) {
    return new LineBatchExchange(fetch, url, keys, next, target);
  }

  @Override
  void readHead(HttpResponse response) throws Refusal {
    if (response.status().code() != 200) {
      throw unexpected(response.status().code());
    }
    if (url.needsNonce(nonce, response)) {
      replaceWith(again(Nonce.ON_TRIAL));
      return;
    }
    url.found(nonce);
    requireFresh(response);
    Codings.NONE.require(response);
  }

  @Override
  void readBody(ByteBuffer content) throws Refusal {
    reader.read(content);
  }

  @Override
  void settle() {
    failUnanswered(new Refusal("the batch endpoint left this key out, or spells it another way"));
  }
}
