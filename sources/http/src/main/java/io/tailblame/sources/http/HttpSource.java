package io.tailblame.sources.http;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Concurrency;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.WantedKey;
import io.tailblame.time.Clock;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from an HTTP service. Any thread may call it.
 *
 * <p>A batch becomes an {@link HttpFetch}, which sends one {@link FetchExchange} for each key, or
 * one for all that can go together.
 */
final class HttpSource implements OpenSource {
  final Client client;
  final RequestTemplate requests;
  final Codings codings;
  final ServiceLog log;
  final EntityTags tags;
  final WholeReplies wholeReplies;
  final boolean trustsNotFound;
  final RetryAfter retryAfter = new RetryAfter(Clock.SYSTEM);

  final FetchUrl url;

  private final HttpSettings settings;
  private final FetchUrl batchUrl;
  private final JsonBatchExchange.@Nullable Replies replies;
  private final AtomicReference<@Nullable Long> feedEpoch = new AtomicReference<>();

  HttpSource(Client client, HttpSettings settings) {
    this.client = client;
    this.settings = settings;
    this.requests = settings.requests();
    this.codings = settings.codings();
    URI example = requests.example();
    this.tags = new EntityTags(example.getRawAuthority(), settings.etags(), Clock.SYSTEM);
    this.wholeReplies = new WholeReplies(settings.rules());
    this.trustsNotFound = settings.trustsNotFound();
    JsonSplitter splitter = settings.splitter();
    this.replies =
        splitter == null
            ? null
            : new JsonBatchExchange.Replies(
                splitter,
                new ItemMatcher(
                    requests.places(), settings.rules(), splitter.layout, this::fitOneRequest),
                new Spellings(requests.places()));

    Pool pool = newPool(example);
    URI batches = requireNonNullElse(settings.batchUrl(), example);
    boolean oneOrigin = Origin.of(batches).equals(Origin.of(example));
    this.url = new FetchUrl(pool, settings.buster());
    this.batchUrl = new FetchUrl(oneOrigin ? pool : newPool(batches), settings.buster());

    ChangeFeed direct =
        settings.feedUrl() == null ? null : new FeedUrl(client, settings)::pollAndClose;
    this.log = new ServiceLog(direct, settings.readsPrimary(), Clock.SYSTEM);
  }

  private boolean fitOneRequest(List<WantedKey> keys) {
    return requests.group(keys, settings.maxKeys()).size() == 1;
  }

  private Pool newPool(URI to) {
    return client.newPool(
        to, settings.fetchHeaders(), settings.connections(), Pool.Lifetime.LIMITED);
  }

  @Override
  public void fetch(Batch batch) {
    HttpFetch fetch = new HttpFetch(this, batch);
    if (log.hasFeed() && log.lagsBeyond(batch.maxAgeNanos())) {
      var unused = fetch.requireHead().thenRun(() -> send(fetch));
    } else {
      send(fetch);
    }
  }

  private void send(HttpFetch fetch) {
    List<WantedKey> keys = sendable(fetch.job);
    URI batches = settings.batchUrl();
    if (replies != null) {
      for (List<WantedKey> group : requests.group(keys, settings.maxKeys())) {
        replies
            .matcher()
            .begin(
                group,
                fetch.open,
                list ->
                    fetch.send(new JsonBatchExchange(fetch, url, list, url.usualNonce(), replies)));
      }
    } else if (batches != null && keys.size() > 1) {
      String target = Origin.target(batches);
      fetch.send(new LineBatchExchange(fetch, batchUrl, keys, batchUrl.usualNonce(), target));
    } else {
      boolean mayRevalidate = !fetch.batch.mayBeRenewed() && fetch.batch.maxAgeNanos() > 0;
      for (WantedKey key : keys) {
        EntityTags.Tagged tag = mayRevalidate ? tags.find(key.item().key()) : null;
        fetch.send(new OneKeyExchange(fetch, url, key, url.usualNonce(), tag));
      }
    }
    fetch.open.ended();
  }

  /** Fails the keys that cannot be asked for, and returns the rest. */
  private List<WantedKey> sendable(Job job) {
    List<WantedKey> keys = new ArrayList<>(job.items().size());
    for (Item item : job.items()) {
      try {
        keys.add(requests.read(item));
      } catch (Refusal e) {
        item.fail(e);
      }
    }
    return keys;
  }

  @Override
  public Concurrency concurrency() {
    return new Concurrency(settings.connections(), settings.maxKeys());
  }

  @Override
  public String dataset() {
    return settings.dataset();
  }

  @Override
  public ChangeFeed follow(ChangeFeed configured) {
    ChangeFeed feed = configured.of(settings.feedDataset());
    return log.follow(since -> ChangeFeed.askThen(feed, since, this::note));
  }

  private Changes note(Changes changes) {
    noteEpoch(changes.to().epoch());
    if (replies != null) {
      replies.spellings().noteAll(changes.keys());
    }
    return changes;
  }

  /** A new epoch may be a new process, while the connections that are open lead to the old one. */
  private void noteEpoch(long epoch) {
    Long before = feedEpoch.getAndSet(epoch);
    if (before != null && before != epoch) {
      client.retireConnections();
    }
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
    return log.hasRivals(requests.example().getRawAuthority());
  }

  @Override
  public long feedIncompleteUntilNanos() {
    return log.incompleteUntilNanos();
  }

  @Override
  public void close() {
    client.close();
  }
}
