package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.Response;
import org.eclipse.jetty.client.StringRequestContent;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Fetches with a GET for each key, or a POST for the batch. Any thread may call it.
 *
 * <p>A feed keeps a value for as long as it does not name the key. So where there is a feed, an
 * answer counts only if it shows that it is not behind the feed, and that the service spells the
 * key as we do: a change to {@code 7} would never reach a value cached under {@code 07}.
 *
 * <p>An answer from an epoch that the feed has yet to reach is served but never renewed, so that a
 * service can restart while its feed is out of reach. One from the epoch before is behind the feed.
 */
final class HttpSource implements OpenSource {
  private final Client client;
  private final UrlTemplate template;
  private final @Nullable URI batchUrl;
  private final boolean hasFeed;
  private @Nullable Position feedPosition;
  private @Nullable Position inEpochBefore;

  HttpSource(Client client, UrlTemplate template, @Nullable URI batchUrl, boolean hasFeed) {
    this.client = client;
    this.template = template;
    this.batchUrl = batchUrl;
    this.hasFeed = hasFeed;
  }

  @Override
  public void fetch(Batch batch) {
    noteFeed(batch.notBefore());
    Fetch fetch = new Fetch(batch);
    Map<String, Item> together = new LinkedHashMap<>();
    for (Item item : fetch.job.items()) {
      try {
        if (batchUrl == null || batch.keys().size() == 1) {
          fetch.send(new Get(fetch, item), fetch.request(template.expand(item.key())));
        } else {
          together.put(template.check(item.key()), item);
        }
      } catch (Refusal e) {
        item.fail(Refusal.reasonFor(e));
      }
    }
    if (batchUrl != null && !together.isEmpty()) {
      StringBuilder lines = new StringBuilder(Protocol.BATCH_FORMAT).append('\n');
      together.keySet().forEach(key -> lines.append(Protocol.escape(key)).append('\n'));
      StringRequestContent body = new StringRequestContent(lines.toString());
      fetch.send(
          new Post(fetch, together), fetch.request(batchUrl).method(HttpMethod.POST).body(body));
    }
    fetch.requestEnded();
  }

  @Override
  public void close() {
    client.close();
  }

  private synchronized void noteFeed(@Nullable Position position) {
    if (position != null) {
      if (feedPosition != null && feedPosition.epoch() != position.epoch()) {
        inEpochBefore = feedPosition;
      }
      feedPosition = position;
    }
  }

  private synchronized boolean isBehind(Position answer, Position feed) {
    return answer.epoch() == feed.epoch()
        ? !answer.covers(feed)
        : inEpochBefore != null && answer.epoch() == inEpochBefore.epoch();
  }

  /** One batch's requests. A loss ends the whole batch, so it is told only after the last. */
  private final class Fetch {
    private final Batch batch;
    private final Job job;
    private final @Nullable Position notBefore;
    private final AtomicInteger open = new AtomicInteger(1);
    private volatile @Nullable String loss;

    Fetch(Batch batch) {
      this.batch = batch;
      this.job = Job.of(batch);
      this.notBefore = batch.notBefore();
    }

    Request request(URI url) {
      return client.request(url, Math.max(1, batch.lifetimeNanos() / 1_000_000));
    }

    void send(Exchange exchange, Request request) {
      open.incrementAndGet();
      exchange.send(request);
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

    Part(Fetch fetch) {
      super(client.newBody(Body.Limit.VALUE));
      this.fetch = fetch;
    }

    abstract void failUnanswered(String reason);

    @Override
    void onTurn(Request request) throws Refusal {
      int remainingMillis = fetch.job.remainingMillis();
      request.headers(
          fields -> {
            fields.put(Protocol.TIMEOUT_HEADER, remainingMillis);
            if (fetch.notBefore != null) {
              fields.put(Protocol.NOT_BEFORE_HEADER, Protocol.print(fetch.notBefore));
            }
          });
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

    /** Refuses an answer that is behind the feed. Returns whether there is a feed. */
    boolean checkPosition(Response response) throws Refusal {
      if (!hasFeed && fetch.notBefore == null) {
        return false;
      }
      Position position = Protocol.position(response.getHeaders().get(Protocol.POSITION_HEADER));
      if (position == null) {
        throw new Refusal("a service with a feed must send " + Protocol.POSITION_HEADER);
      }
      if (fetch.notBefore != null && isBehind(position, fetch.notBefore)) {
        throw new Refusal(
            "the answer is from position "
                + Protocol.print(position)
                + ", which does not cover the feed's "
                + Protocol.print(fetch.notBefore));
      }
      renewable = fetch.notBefore == null || position.covers(fetch.notBefore);
      return true;
    }
  }

  private final class Get extends Part {
    private final Item item;
    private boolean found;

    Get(Fetch fetch, Item item) {
      super(fetch);
      this.item = item;
    }

    @Override
    void onHeaders(Response response) throws Refusal {
      int status = response.getStatus();
      if (status == HttpStatus.OK_200 || status == HttpStatus.NO_CONTENT_204) {
        found = true;
        long sizeBytes = response.getHeaders().getLongField(HttpHeader.CONTENT_LENGTH);
        boolean chunked = response.getHeaders().contains(HttpHeader.TRANSFER_ENCODING, "chunked");
        if (status == HttpStatus.OK_200 && sizeBytes < 0 && !chunked) {
          throw new Refusal(
              "the service must send Content-Length, or a crash could cut a value short");
        }
        body.expect(sizeBytes);
      } else if (status != HttpStatus.NOT_FOUND_404) {
        throw unexpected(response);
      }
      if (checkPosition(response)) {
        String named = response.getHeaders().get(Protocol.KEY_HEADER);
        if (named == null) {
          throw new Refusal("a service with a feed must send " + Protocol.KEY_HEADER);
        }
        if (!Protocol.unescape(named).equals(item.key().toString())) {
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
      item.answer(found ? Value.wrap(body.take()) : Value.NOT_FOUND, renewable);
      fetch.requestEnded();
    }

    @Override
    void failUnanswered(String reason) {
      item.fail(reason);
    }
  }

  private final class Post extends Part {
    private final BatchReader reader;

    Post(Fetch fetch, Map<String, Item> items) {
      super(fetch);
      reader = new BatchReader(items, body);
    }

    @Override
    void onHeaders(Response response) throws Refusal {
      if (response.getStatus() != HttpStatus.OK_200) {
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
