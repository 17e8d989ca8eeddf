package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.source.Dating;
import io.tailblame.sources.http.EntityTags.Tagged;
import io.tailblame.sources.http.FetchUrl.Nonce;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher.Answers;
import io.tailblame.sources.templates.Verdict;
import io.tailblame.sources.templates.WantedKey;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request whose response is one key's value.
 *
 * <p>With a feed, the service must show that it spells the key as we do: a change to {@code 7}
 * would never reach a value cached under {@code 07}.
 */
final class OneKeyExchange extends FetchExchange {
  private static final int NOT_MODIFIED = 304;

  private final WantedKey key;
  private final @Nullable Tagged sentTag;
  private int status;
  private String coding = Codings.IDENTITY;
  private @Nullable String newTag;
  private @Nullable String version;
  private boolean isStrayPage;
  private Verdict verdict = Verdict.GOOD;

  /** Takes the tag of a value that the service need not send again, if there is one. */
  OneKeyExchange(HttpFetch fetch, FetchUrl url, WantedKey key, Nonce nonce, @Nullable Tagged tag) {
    super(fetch, url, List.of(key), fetch.source.requests.fill(List.of(key)), nonce);
    this.key = key;
    this.sentTag = tag;
  }

  @Override
  FetchExchange again(Nonce next) {
    return new OneKeyExchange(fetch, url, key, next, null);
  }

  @Override
  void onTurn(HttpHeaders headers) throws Refusal {
    super.onTurn(headers);
    if (sentTag != null) {
      headers.set(HttpHeaderNames.IF_NONE_MATCH, sentTag.tag());
      // Express ignores the tag of a request that says no-cache. A browser's reload says this.
      headers.set(HttpHeaderNames.CACHE_CONTROL, "max-age=0");
    }
  }

  @Override
  void readHead(HttpResponse response) throws Refusal {
    status = response.status().code();
    if (!hasValue() && status != 404 && !(status == NOT_MODIFIED && sentTag != null)) {
      throw unexpected(status);
    }
    if (url.needsNonce(nonce, response)) {
      replaceWith(again(status == 404 ? Nonce.ADDED : Nonce.ON_TRIAL));
      return;
    }
    requireFresh(response);
    coding = Codings.of(response);
    if (fetch.hasFeed()) {
      requireOurSpelling(response);
    }
    if (hasValue()) {
      expectValue(response);
    } else if (hasBody()) {
      source.codings.require(response);
    }
  }

  private boolean hasValue() {
    return hasContent(status) || status == 204;
  }

  private boolean hasBody() {
    return hasValue() || (status == 404 && source.wholeReplies.readsNotFound());
  }

  private void requireOurSpelling(HttpResponse response) throws Refusal {
    String named = only(response, Protocol.KEY_HEADER);
    if (named == null) {
      throw new Refusal("a service with a feed must send " + Protocol.KEY_HEADER);
    }
    if (!Protocol.unescape(named).equals(key.text())) {
      throw new Refusal("the service spells this key another way; use its spelling");
    }
  }

  private void expectValue(HttpResponse response) throws Refusal {
    source.codings.require(response);
    if (status != 204) {
      requireLength(response);
    }
    body.expect(HttpUtil.getContentLength(response, -1L));
    isStrayPage = source.wholeReplies.isStrayPage(response);
    newTag = fetch.batch.mayBeRenewed() ? null : source.tags.usableIn(response.headers());
    // A feed carries plain bytes, which must not take the place of encoded ones.
    if (!response.headers().contains(HttpHeaderNames.CONTENT_ENCODING)) {
      version = only(response, Protocol.VERSION_HEADER);
    }
    url.found(nonce);
  }

  @Override
  void readBody(ByteBuffer content) throws Refusal {
    if (hasBody()) {
      body.add(content);
    }
  }

  @Override
  void settle() throws Refusal {
    if (status == NOT_MODIFIED) {
      answerWithHeldValue();
    } else if (hasValue()) {
      answerWith(body.bytes());
    } else if (!hasBody()) {
      answer(key.item(), Value.NOT_FOUND);
    } else if (source.wholeReplies.confirmsNotFound(body.bytes(), coding)) {
      answer(key.item(), Value.NOT_FOUND, Dating.CURRENT.doubted());
    } else {
      throw new Refusal("the service answered with status 404, but absent does not hold");
    }
  }

  private void answerWith(byte[] bytes) throws Refusal {
    verdict = source.wholeReplies.judge(bytes, coding);
    if (newTag != null && verdict == Verdict.GOOD) {
      source.tags.remember(key.item().key(), newTag, bytes);
    }
    Answers answers =
        (own, value, dating) -> answer(own.item(), value, isStrayPage ? dating.doubted() : dating);
    answers.give(key, Protocol.versioned(Value.wrap(bytes), version), verdict);
  }

  @Override
  boolean showsServiceWorking() {
    return super.showsServiceWorking() && verdict != Verdict.FAILED;
  }

  private void answerWithHeldValue() {
    Value held = fetch.batch.held(key.item().index());
    if (held != null && requireNonNull(sentTag).describes(held)) {
      answer(key.item(), held);
    } else {
      fetch.send(again(nonce));
    }
  }
}
