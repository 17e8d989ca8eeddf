package io.tailblame.sources.http;

import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.sources.http.FetchUrl.Nonce;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.WantedKey;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request for some of a batch's keys, with the checks that every answer must pass.
 *
 * <p>A feed keeps a value for as long as it does not name the key. So where there is a feed, an
 * answer counts only if it shows that it is not behind the feed or an earlier answer. An answer
 * from an epoch that the feed has yet to reach is served but never renewed, so that a service can
 * restart while its feed is out of reach.
 */
abstract class FetchExchange extends Exchange {
  final HttpSource source;
  final HttpFetch fetch;
  final FetchUrl url;
  final List<WantedKey> keys;
  final Nonce nonce;
  final Body body;

  private @Nullable Position position;
  private boolean provisional;
  private boolean rechecksAge;

  /** What is sent once this response has been read and thrown away. */
  private @Nullable FetchExchange replacement;

  FetchExchange(
      HttpFetch fetch, FetchUrl url, List<WantedKey> keys, Outgoing request, Nonce nonce) {
    super(
        nonce == Nonce.NONE ? request : request.withNonce(Protocol.NONCE_PARAMETER),
        fetch.deadlineNanos);
    this.source = fetch.source;
    this.fetch = fetch;
    this.url = url;
    this.keys = keys;
    this.nonce = nonce;
    this.body = source.client.newBody();
  }

  /** Returns a new request for the same keys. */
  abstract FetchExchange again(Nonce next);

  abstract void readHead(HttpResponse response) throws Refusal;

  abstract void readBody(ByteBuffer content) throws Refusal;

  /** Answers, fails or asks again for every key that is left, once the response has ended. */
  abstract void settle() throws Refusal;

  @Override
  void onTurn(HttpHeaders headers) throws Refusal {
    headers.setInt(Protocol.TIMEOUT_HEADER, fetch.job.remainingMillis());
    TraceParent span = fetch.batch.traceParent();
    if (span != null) {
      headers.set("traceparent", span.toString());
    }
    if (fetch.feed != null) {
      headers.set(Protocol.NOT_BEFORE_HEADER, Protocol.print(fetch.floor().in(fetch.feed.epoch())));
    }
  }

  @Override
  final void onPartOfHead(int bytes) throws Refusal {
    body.addHead(bytes);
  }

  @Override
  final void onHeaders(HttpResponse response) throws Refusal {
    int status = response.status().code();
    long pauseNanos = source.retryAfter.after(response);
    if (pauseNanos > 0) {
      carrier().turnedAway();
      Refusal refusal = unexpected(status);
      String reason = Refusal.reasonFor(refusal);
      keys.forEach(key -> fetch.batch.putOff(key.item().index(), reason, pauseNanos));
      throw refusal;
    }
    var nextToken = status == 401 && newToken == null ? replaceToken() : null;
    if (nextToken != null) {
      newToken = nextToken;
      replaceWith(again(nonce));
    } else if (nonce == Nonce.ON_TRIAL && rejects(status)) {
      throw nonceNotTaken("answers " + status);
    } else if (!rechecksAge
        && Proxies.mayBeRoundedUp(response.headers(), Clock.SYSTEM.nanos() - sentNanos())) {
      FetchExchange next = again(nonce);
      next.rechecksAge = true;
      replaceWith(next);
    } else {
      readHead(response);
    }
  }

  private static boolean rejects(int status) {
    return status >= 400 && status < 500 && status != 408 && status != 429;
  }

  static Refusal nonceNotTaken(String outcome) {
    return new Refusal(
        ("a proxy has this key, but the service %s once %s is added to get past any cache; have it"
                + " ignore that parameter or, if nothing caches, set cache_buster to never")
            .formatted(outcome, Protocol.NONCE_PARAMETER));
  }

  /** Throws this response away. */
  final void replaceWith(FetchExchange next) {
    next.newToken = newToken;
    replacement = next;
  }

  @Override
  final void onContent(ByteBuffer content) throws Refusal {
    if (replacement == null) {
      readBody(content);
    }
  }

  @Override
  final void onEnd() throws Refusal {
    if (replacement == null) {
      settle();
    } else {
      fetch.send(replacement);
    }
    fetch.open.ended();
  }

  @Override
  boolean showsServiceWorking() {
    return replacement == null;
  }

  @Override
  final void onFailure(Refusal refusal, boolean lost) {
    if (lost) {
      fetch.open.noteLoss(Refusal.reasonFor(refusal));
    } else {
      failUnanswered(refusal);
      if (refusal.fault() != Fault.GATEWAY) {
        onRefused();
      }
    }
    fetch.open.ended();
  }

  /** Runs if it fails, and the service is not at work on it. */
  void onRefused() {}

  @Override
  final void release() {
    body.clear();
  }

  final void failUnanswered(Refusal refusal) {
    keys.forEach(key -> key.item().fail(refusal));
  }

  /** Refuses an answer that comes from a cache, or is behind. */
  final void requireFresh(HttpResponse response) throws Refusal {
    requireUncached(response);
    if (!fetch.hasFeed()) {
      return;
    }
    position = Protocol.position(only(response, Protocol.POSITION_HEADER));
    if (position == null) {
      throw new Refusal("a service with a feed must send " + Protocol.POSITION_HEADER);
    }
    source.log.check(position, sentNanos(), fetch.floor(), fetch.feed);
    provisional = response.headers().contains(Protocol.PROVISIONAL_HEADER);
    if (provisional) {
      source.log.noteProvisional();
    }
  }

  /** Gives a value from a response that has passed {@link #requireFresh}. */
  final void answer(Item item, Value value) {
    answer(item, value, Dating.CURRENT);
  }

  /** Does the same for a value that its reply may make doubtful, or unfit for renewal. */
  final void answer(Item item, Value value, Dating limits) {
    Dating dating = position == null ? Dating.CURRENT : date(item, position);
    dating = isRenewable() && limits.validForNanos() > 0 ? dating : dating.validFor(0);
    boolean mayBeFalse404 = !value.found() && !source.trustsNotFound;
    fetch.batch.answer(
        item.index(), value, limits.doubtful() || mayBeFalse404 ? dating.doubted() : dating);
  }

  /** Returns false if the feed might not name the keys of this request. */
  boolean isRenewable() {
    return true;
  }

  /** Returns whether a status brings a value. Some frameworks answer every POST with 201. */
  static boolean hasContent(int status) {
    return status == 200 || status == 201 || status == 207;
  }

  /** Refuses a body whose end could not be told from a crash. */
  static void requireLength(HttpResponse response) throws Refusal {
    if (!HttpUtil.isContentLengthSet(response) && !HttpUtil.isTransferEncodingChunked(response)) {
      throw new Refusal("the service must send Content-Length, or a crash could cut a value short");
    }
  }

  /** A value with no position of its own is dated by {@link HttpSource#asOfNanos}. */
  private Dating date(Item item, Position answered) {
    Position feed = requireNonNullElse(fetch.feed, answered);
    boolean inFeedsEpoch = answered.covers(feed);
    Dating dating = fetch.floorIsHead() && inFeedsEpoch ? Dating.behind(0, feed) : Dating.CURRENT;
    boolean renewable = inFeedsEpoch && !(provisional && fetch.unsettled.get(item.index()));
    return renewable ? dating : dating.validFor(0);
  }

  /** Returns a header that may be repeated, but must then say the same. */
  static @Nullable String only(HttpResponse response, String name) throws Refusal {
    List<String> lines = response.headers().getAll(name);
    if (lines.size() > 1 && Set.copyOf(lines).size() > 1) {
      throw new Refusal("the answer has two " + name + " headers that differ; send one");
    }
    return lines.isEmpty() ? null : lines.get(0);
  }
}
