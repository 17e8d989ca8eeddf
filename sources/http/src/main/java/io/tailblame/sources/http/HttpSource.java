package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Fetches with a GET for each key, or a POST for the batch. Any thread may call it.
 *
 * <p>A feed keeps a value for as long as it does not name the key. So where there is a feed, an
 * answer counts only if it shows that it is not behind the feed or an earlier answer, and that the
 * service spells the key as we do: a change to {@code 7} would never reach a value cached under
 * {@code 07}.
 *
 * <p>An answer from an epoch that the feed has yet to reach is served but never renewed, so that a
 * service can restart while its feed is out of reach. One from the epoch before is behind the feed.
 *
 * <p>The first answer that shows a proxy is thrown away, and asked for again with a nonce. Once the
 * service has given a value despite the nonce, every GET has one.
 */
final class HttpSource implements OpenSource {
  /**
   * What an {@link HttpBackend} was told.
   *
   * @param coding the content coding that values were asked for in
   * @param feedDataset what a relay must agree on
   */
  record Settings(
      UrlTemplate template,
      @Nullable URI batchUrl,
      boolean hasFeed,
      CacheBuster buster,
      String coding,
      String dataset,
      String feedDataset) {}

  private record Endpoint(Pool pool, String target) {}

  /** How a GET keeps caches from answering. */
  private enum Attempt {
    PLAIN,
    WITH_NONCE,
    /** With a nonce, just after a plain GET through a proxy had found the key. */
    CONFIRMING
  }

  private final Client client;
  private final Settings settings;
  private final UrlTemplate template;
  private final Pool pool;
  private final @Nullable Endpoint batches;
  private final Positions positions = new Positions();
  private final RivalLogs rivals = new RivalLogs();
  private volatile Attempt firstAttempt;

  HttpSource(Client client, Settings settings) {
    this.client = client;
    this.settings = settings;
    this.template = settings.template();
    this.pool = client.poolFor(template.example());
    URI batchUrl = settings.batchUrl();
    this.batches =
        batchUrl == null ? null : new Endpoint(client.poolFor(batchUrl), Origin.target(batchUrl));
    this.firstAttempt =
        settings.buster() == CacheBuster.ALWAYS ? Attempt.WITH_NONCE : Attempt.PLAIN;
  }

  @Override
  public void fetch(Batch batch) {
    Fetch fetch = new Fetch(batch);
    Map<String, Item> together = new LinkedHashMap<>();
    for (Item item : fetch.job.items()) {
      try {
        String key = template.check(item.key());
        if (batches == null || batch.keys().size() == 1) {
          fetch.send(pool, new Get(fetch, item, key, firstAttempt));
        } else {
          together.put(key, item);
        }
      } catch (Refusal e) {
        item.fail(Refusal.reasonFor(e));
      }
    }
    if (batches != null && !together.isEmpty()) {
      StringBuilder lines = new StringBuilder(Protocol.BATCH_FORMAT).append('\n');
      together.keySet().forEach(key -> lines.append(Protocol.escape(key)).append('\n'));
      fetch.send(batches.pool(), new Post(fetch, batches.target(), lines.toString(), together));
    }
    fetch.requestEnded();
  }

  @Override
  public String dataset() {
    return settings.dataset();
  }

  /** While the service has rival logs, every answer of the feed becomes a reset. */
  @Override
  public ChangeFeed follow(ChangeFeed configured) {
    ChangeFeed feed = configured.of(settings.feedDataset());
    return since -> {
      long sentNanos = Clock.SYSTEM.nanos();
      CompletableFuture<Changes> asked = feed.changesSince(since);
      CompletableFuture<Changes> judged =
          asked.thenApply(changes -> judge(changes, since, sentNanos));
      var unused = judged.whenComplete((changes, failure) -> asked.cancel(false));
      return judged;
    };
  }

  private Changes judge(Changes changes, @Nullable Position since, long sentNanos) {
    long nowNanos = Clock.SYSTEM.nanos();
    boolean dated = changes.ageNanos() != Changes.NO_EVIDENCE;
    rivals.note(
        changes.to().epoch(), dated ? sentNanos - changes.ageNanos() : Long.MIN_VALUE, nowNanos);
    if (!rivals.found(nowNanos)) {
      return changes;
    }
    positions.revive(changes.to().epoch());
    return Changes.startAt(
        changes.from() == null && since != null ? since : changes.to(), RivalLogs.REASON);
  }

  @Override
  public void close() {
    client.close();
  }

  /** One batch's requests. A loss ends the whole batch, so it is told only after the last. */
  private final class Fetch {
    private final Batch batch;
    private final Job job;
    private final long deadlineNanos;
    private final @Nullable Position feed;
    private final Positions.Floor floor;
    private final AtomicInteger open = new AtomicInteger(1);
    private volatile @Nullable String loss;

    Fetch(Batch batch) {
      this.batch = batch;
      this.job = Job.of(batch);
      this.deadlineNanos = Clock.SYSTEM.nanos() + batch.lifetimeNanos();
      this.feed = batch.notBefore();
      this.floor = positions.floorAt(feed);
    }

    void send(Pool to, Exchange exchange) {
      open.incrementAndGet();
      to.send(exchange);
    }

    void requestEnded() {
      if (open.decrementAndGet() == 0 && loss != null) {
        batch.lose(requireNonNull(loss));
      }
    }
  }

  private abstract class Part extends Exchange {
    final Fetch fetch;
    boolean renewable = true;

    Part(Fetch fetch, String target, @Nullable String posted) {
      super(target, posted, fetch.deadlineNanos, client.newBody(Body.Limit.VALUE));
      this.fetch = fetch;
    }

    abstract void failUnanswered(String reason);

    @Override
    void onTurn(HttpHeaders headers) throws Refusal {
      headers.setInt(Protocol.TIMEOUT_HEADER, fetch.job.remainingMillis());
      if (fetch.feed != null) {
        headers.set(Protocol.NOT_BEFORE_HEADER, Protocol.print(fetch.floor.in(fetch.feed.epoch())));
      }
    }

    @Override
    void onFailure(String reason, boolean lost) {
      if (lost) {
        fetch.loss = reason;
      } else {
        failUnanswered(reason);
      }
      fetch.requestEnded();
    }

    /** Refuses an answer that is behind. Returns whether there is a feed. */
    boolean checkPosition(HttpResponse response) throws Refusal {
      if (!settings.hasFeed() && fetch.feed == null) {
        return false;
      }
      Position position = Protocol.position(response.headers().get(Protocol.POSITION_HEADER));
      if (position == null) {
        throw new Refusal("a service with a feed must send " + Protocol.POSITION_HEADER);
      }
      rivals.note(position.epoch(), sentNanos(), Clock.SYSTEM.nanos());
      fetch.floor.check(position, fetch.feed);
      positions.note(position);
      renewable = fetch.feed == null || position.covers(fetch.feed);
      return true;
    }
  }

  private final class Get extends Part {
    private final Item item;
    private final String key;
    private final Attempt attempt;
    private boolean found;
    private @Nullable Attempt next;

    Get(Fetch fetch, Item item, String key, Attempt attempt) {
      super(
          fetch,
          attempt == Attempt.PLAIN
              ? template.target(key)
              : Proxies.withNonce(template.target(key), Protocol.NONCE_PARAMETER),
          null);
      this.key = key;
      this.item = item;
      this.attempt = attempt;
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      int status = response.status().code();
      boolean hasValue = status == 200 || status == 204;
      if (attempt == Attempt.CONFIRMING && status >= 400 && status < 500) {
        throw new Refusal(
            ("a proxy has this key, but the service answers %d once %s is added to get past any"
                    + " cache; have it ignore that parameter or, if nothing caches, set"
                    + " cache_buster to never")
                .formatted(status, Protocol.NONCE_PARAMETER));
      }
      if (!hasValue && status != 404) {
        throw unexpected(response);
      }
      if (attempt == Attempt.PLAIN
          && settings.buster() == CacheBuster.AUTO
          && Proxies.mayCache(response.headers())) {
        next = hasValue ? Attempt.CONFIRMING : Attempt.WITH_NONCE;
        return;
      }
      requireUncached(response);
      if (hasValue) {
        expectValue(response);
      }
      if (checkPosition(response)) {
        String named = response.headers().get(Protocol.KEY_HEADER);
        if (named == null) {
          throw new Refusal("a service with a feed must send " + Protocol.KEY_HEADER);
        }
        if (!Protocol.unescape(named).equals(key)) {
          throw new Refusal("the service spells this key another way; use its spelling");
        }
      }
    }

    private void expectValue(HttpResponse response) throws Refusal {
      requirePlain(response, settings.coding());
      long sizeBytes = HttpUtil.getContentLength(response, -1L);
      boolean chunked = HttpUtil.isTransferEncodingChunked(response);
      if (response.status().code() == 200 && sizeBytes < 0 && !chunked) {
        throw new Refusal(
            "the service must send Content-Length, or a crash could cut a value short");
      }
      body.expect(sizeBytes);
      found = true;
      if (attempt != Attempt.PLAIN) {
        firstAttempt = Attempt.WITH_NONCE;
      }
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      if (found) {
        body.add(content);
      }
    }

    @Override
    void onEnd() {
      if (next == null) {
        item.answer(found ? Value.wrap(body.bytes()) : Value.NOT_FOUND, renewable);
      } else {
        fetch.send(pool, new Get(fetch, item, key, next));
      }
      fetch.requestEnded();
    }

    @Override
    void failUnanswered(String reason) {
      item.fail(reason);
    }
  }

  private final class Post extends Part {
    private final BatchReader reader;

    Post(Fetch fetch, String target, String lines, Map<String, Item> items) {
      super(fetch, target, lines);
      reader = new BatchReader(items, body);
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      if (response.status().code() != 200) {
        throw unexpected(response);
      }
      requireUncached(response);
      requirePlain(response, IDENTITY);
      checkPosition(response);
      reader.setRenewable(renewable);
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      reader.read(content);
    }

    @Override
    void onEnd() {
      failUnanswered("the batch endpoint left this key out, or spells it another way");
      fetch.requestEnded();
    }

    @Override
    void failUnanswered(String reason) {
      fetch.batch.failAll(reason);
    }
  }
}
