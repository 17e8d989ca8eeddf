package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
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
 */
final class HttpSource implements OpenSource {
  private record Endpoint(Pool pool, String target) {}

  private final Client client;
  private final UrlTemplate template;
  private final Pool pool;
  private final @Nullable Endpoint batches;
  private final boolean hasFeed;
  private final String dataset;
  private final Positions positions = new Positions();

  HttpSource(
      Client client,
      UrlTemplate template,
      @Nullable URI batchUrl,
      boolean hasFeed,
      String dataset) {
    this.client = client;
    this.template = template;
    this.pool = client.poolFor(template.example());
    this.batches =
        batchUrl == null ? null : new Endpoint(client.poolFor(batchUrl), Origin.target(batchUrl));
    this.hasFeed = hasFeed;
    this.dataset = dataset;
  }

  @Override
  public void fetch(Batch batch) {
    Fetch fetch = new Fetch(batch);
    Map<String, Item> together = new LinkedHashMap<>();
    for (Item item : fetch.job.items()) {
      try {
        String key = template.check(item.key());
        if (batches == null || batch.keys().size() == 1) {
          fetch.send(pool, new Get(fetch, item, key));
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
    return dataset;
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
      if (!hasFeed && fetch.feed == null) {
        return false;
      }
      Position position = Protocol.position(response.headers().get(Protocol.POSITION_HEADER));
      if (position == null) {
        throw new Refusal("a service with a feed must send " + Protocol.POSITION_HEADER);
      }
      fetch.floor.check(position, fetch.feed);
      positions.note(position);
      renewable = fetch.feed == null || position.covers(fetch.feed);
      return true;
    }
  }

  private final class Get extends Part {
    private final Item item;
    private final String key;
    private boolean found;

    Get(Fetch fetch, Item item, String key) {
      super(fetch, template.target(key), null);
      this.key = key;
      this.item = item;
    }

    @Override
    void onHeaders(HttpResponse response) throws Refusal {
      int status = response.status().code();
      if (status == 200 || status == 204) {
        found = true;
        long sizeBytes = HttpUtil.getContentLength(response, -1L);
        boolean chunked = HttpUtil.isTransferEncodingChunked(response);
        if (status == 200 && sizeBytes < 0 && !chunked) {
          throw new Refusal(
              "the service must send Content-Length, or a crash could cut a value short");
        }
        body.expect(sizeBytes);
      } else if (status != 404) {
        throw unexpected(response);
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

    @Override
    void onContent(ByteBuffer content) throws Refusal {
      if (found) {
        body.add(content);
      }
    }

    @Override
    void onEnd() {
      item.answer(found ? Value.wrap(body.bytes()) : Value.NOT_FOUND, renewable);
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
