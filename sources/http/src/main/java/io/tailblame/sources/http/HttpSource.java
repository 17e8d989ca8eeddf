package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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
 * service has given a value despite the nonce, every request to that endpoint has one.
 */
final class HttpSource implements OpenSource {
  /**
   * What an {@link HttpBackend} was told.
   *
   * @param codings those that a GET asks for
   * @param feedDataset what a relay must agree on
   */
  record Settings(
      UrlTemplate template,
      @Nullable URI batchUrl,
      CacheBuster buster,
      Codings codings,
      String dataset,
      String feedDataset) {}

  private record Endpoint(Pool pool, String target) {}

  /** How a request keeps caches from answering. */
  private enum Attempt {
    PLAIN,
    WITH_NONCE,
    /** With a nonce, just after a plain request through a proxy had succeeded. */
    CONFIRMING
  }

  private final Client client;
  private final Settings settings;
  private final UrlTemplate template;
  private final Pool pool;
  private final @Nullable Endpoint batches;
  private final boolean hasFeed;
  private final ServiceLog log;
  private final AtomicReference<@Nullable Long> feedEpoch = new AtomicReference<>();
  private volatile Attempt firstAttempt;
  private volatile Attempt firstBatchAttempt;

  /** Takes the service's feed, if it has one. */
  HttpSource(Client client, @Nullable ChangeFeed feed, Settings settings) {
    this.client = client;
    this.hasFeed = feed != null;
    this.log = new ServiceLog(feed, Clock.SYSTEM);
    this.settings = settings;
    this.template = settings.template();
    this.pool = client.poolFor(template.example());
    URI batchUrl = settings.batchUrl();
    this.batches =
        batchUrl == null ? null : new Endpoint(client.poolFor(batchUrl), Origin.target(batchUrl));
    this.firstAttempt =
        settings.buster() == CacheBuster.ALWAYS ? Attempt.WITH_NONCE : Attempt.PLAIN;
    this.firstBatchAttempt = firstAttempt;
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
        item.fail(e);
      }
    }
    if (batches != null && !together.isEmpty()) {
      fetch.send(batches.pool(), new Post(fetch, batches, together, firstBatchAttempt));
    }
    fetch.requestEnded();
  }

  private static String batchRequest(Set<String> keys) {
    StringBuilder lines = new StringBuilder(Protocol.BATCH_FORMAT).append('\n');
    keys.forEach(key -> lines.append(Protocol.escape(key)).append('\n'));
    return lines.toString();
  }

  private static boolean isRejection(int status) {
    return status >= 400 && status < 500 && status != 408 && status != 429;
  }

  /** Returns a header that may be repeated, but must then say the same. */
  private static @Nullable String only(HttpResponse response, String name) throws Refusal {
    List<String> lines = response.headers().getAll(name);
    if (lines.size() > 1 && Set.copyOf(lines).size() > 1) {
      throw new Refusal("the answer has two " + name + " headers that differ; send one");
    }
    return lines.isEmpty() ? null : lines.get(0);
  }

  @Override
  public Concurrency concurrency() {
    int connections = client.connections();
    return batches == null ? Concurrency.ofKeys(connections) : Concurrency.ofBatches(connections);
  }

  @Override
  public String dataset() {
    return settings.dataset();
  }

  @Override
  public ChangeFeed follow(ChangeFeed configured) {
    ChangeFeed feed = configured.of(settings.feedDataset());
    return log.follow(since -> ChangeFeed.askThen(feed, since, this::noteEpoch));
  }

  /** A new epoch may be a new process, while the connections that are open lead to the old one. */
  private Changes noteEpoch(Changes changes) {
    Long before = feedEpoch.getAndSet(changes.to().epoch());
    if (before != null && before != changes.to().epoch()) {
      client.retireConnections();
    }
    return changes;
  }

  /** Two epochs are never one history. But a balancer may show each server only one of them. */
  @Override
  public boolean sameHistory(long peersEpoch, long ownEpoch) {
    log.peerIsIn(peersEpoch);
    return false;
  }

  @Override
  public long asOfNanos(long fetchedNanos) {
    return log.asOfNanos(fetchedNanos);
  }

  @Override
  public boolean distrustsFeed() {
    return log.hasRivals();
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
    private final BitSet unsettled;
    private final AtomicInteger open = new AtomicInteger(1);
    private volatile @Nullable String loss;

    Fetch(Batch batch) {
      this.batch = batch;
      this.job = Job.of(batch);
      this.deadlineNanos = Clock.SYSTEM.nanos() + batch.lifetimeNanos();
      this.feed = batch.notBefore();
      this.floor = log.floorAt(feed);
      this.unsettled = log.unsettled(batch.keys());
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
    final Attempt attempt;
    final Body body = new Body(client.allowance(), client.smallBuffers());
    final List<Item> items;

    /** The indexes, in the batch, of the keys whose values no feed may renew. */
    final BitSet unrenewable = new BitSet(0);

    /** How to ask again, if this answer is to be thrown away. */
    @Nullable Attempt next;

    Part(Fetch fetch, List<Item> items, String target, @Nullable String posted, Attempt attempt) {
      super(
          attempt == Attempt.PLAIN ? target : Proxies.withNonce(target, Protocol.NONCE_PARAMETER),
          posted,
          fetch.deadlineNanos);
      this.fetch = fetch;
      this.items = items;
      this.attempt = attempt;
    }

    void requireNonceTaken(int status) throws Refusal {
      if (attempt == Attempt.CONFIRMING && isRejection(status)) {
        throw new Refusal(
            ("a proxy has this key, but the service answers %d once %s is added to get past any"
                    + " cache; have it ignore that parameter or, if nothing caches, set"
                    + " cache_buster to never")
                .formatted(status, Protocol.NONCE_PARAMETER));
      }
    }

    boolean needsNonce(HttpResponse response) {
      return attempt == Attempt.PLAIN
          && settings.buster() == CacheBuster.AUTO
          && Proxies.mayCache(response.headers());
    }

    void failUnanswered(Refusal refusal) {
      items.forEach(item -> item.fail(refusal));
    }

    @Override
    void onPartOfHead(int bytes) throws Refusal {
      body.addHead(bytes);
    }

    @Override
    void onTurn(HttpHeaders headers) throws Refusal {
      headers.setInt(Protocol.TIMEOUT_HEADER, fetch.job.remainingMillis());
      if (fetch.feed != null) {
        headers.set(Protocol.NOT_BEFORE_HEADER, Protocol.print(fetch.floor.in(fetch.feed.epoch())));
      }
    }

    @Override
    void onFailure(Refusal refusal, boolean lost) {
      if (lost) {
        fetch.loss = refusal.getMessage();
      } else {
        failUnanswered(refusal);
      }
      fetch.requestEnded();
    }

    @Override
    void release() {
      body.clear();
    }

    /** Refuses an answer that is behind. Returns whether there is a feed. */
    boolean checkPosition(HttpResponse response) throws Refusal {
      if (!hasFeed && fetch.feed == null) {
        return false;
      }
      Position position = Protocol.position(only(response, Protocol.POSITION_HEADER));
      if (position == null) {
        throw new Refusal("a service with a feed must send " + Protocol.POSITION_HEADER);
      }
      log.check(position, sentNanos(), fetch.floor, fetch.feed);
      if (fetch.feed != null && !position.covers(fetch.feed)) {
        items.forEach(item -> unrenewable.set(item.index()));
      } else if (response.headers().contains(Protocol.PROVISIONAL_HEADER)) {
        log.noteProvisional();
        unrenewable.or(fetch.unsettled);
      }
      return true;
    }
  }

  private final class Get extends Part {
    private final Item item;
    private final String key;
    private boolean found;

    Get(Fetch fetch, Item item, String key, Attempt attempt) {
      super(fetch, List.of(item), template.target(key), null, attempt);
      this.key = key;
      this.item = item;
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      int status = response.status().code();
      boolean hasValue = status == 200 || status == 204;
      requireNonceTaken(status);
      if (!hasValue && status != 404) {
        throw unexpected(response.status().code());
      }
      if (needsNonce(response)) {
        next = hasValue ? Attempt.CONFIRMING : Attempt.WITH_NONCE;
        return;
      }
      requireUncached(response);
      if (hasValue) {
        expectValue(response);
      }
      if (checkPosition(response)) {
        String named = only(response, Protocol.KEY_HEADER);
        if (named == null) {
          throw new Refusal("a service with a feed must send " + Protocol.KEY_HEADER);
        }
        if (!Protocol.unescape(named).equals(key)) {
          throw new Refusal("the service spells this key another way; use its spelling");
        }
      }
    }

    private void expectValue(HttpResponse response) throws Refusal {
      settings.codings().require(response);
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
        item.answer(
            found ? Value.wrap(body.bytes()) : Value.NOT_FOUND, !unrenewable.get(item.index()));
      } else {
        fetch.send(pool, new Get(fetch, item, key, next));
      }
      fetch.requestEnded();
    }
  }

  private final class Post extends Part {
    private final Endpoint endpoint;
    private final Map<String, Item> byKey;
    private final BatchReader reader;

    Post(Fetch fetch, Endpoint endpoint, Map<String, Item> byKey, Attempt attempt) {
      super(
          fetch,
          List.copyOf(byKey.values()),
          endpoint.target(),
          batchRequest(byKey.keySet()),
          attempt);
      this.endpoint = endpoint;
      this.byKey = byKey;
      reader = new BatchReader(byKey, body);
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      requireNonceTaken(response.status().code());
      if (response.status().code() != 200) {
        throw unexpected(response.status().code());
      }
      if (needsNonce(response)) {
        next = Attempt.CONFIRMING;
        return;
      }
      if (attempt != Attempt.PLAIN) {
        firstBatchAttempt = Attempt.WITH_NONCE;
      }
      requireUncached(response);
      Codings.NONE.require(response);
      checkPosition(response);
      reader.setUnrenewable(unrenewable);
    }

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      if (next == null) {
        reader.read(content);
      }
    }

    @Override
    void onEnd() {
      if (next == null) {
        failUnanswered(
            new Refusal("the batch endpoint left this key out, or spells it another way"));
      } else {
        fetch.send(endpoint.pool(), new Post(fetch, endpoint, byKey, next));
      }
      fetch.requestEnded();
    }
  }
}
