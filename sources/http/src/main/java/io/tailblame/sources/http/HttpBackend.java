package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.time.Clock;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP service with one resource for each key. For one thread at a time.
 *
 * <pre>{@code
 * HttpBackend reviews =
 *     HttpBackend.at("http://reviews.internal/reviews/{key}")
 *         .feedUrl("http://reviews.internal/changes")
 *         .header("Authorization", "Bearer " + token);
 * OpenSource source = reviews.openSource();
 * OpenFeed feed = reviews.openFeed();
 * }</pre>
 *
 * <p>A Java service can serve its side of the feed with {@link ChangeEndpoint}.
 */
public final class HttpBackend {
  private static final String AUTHORIZATION = "Authorization";
  private static final String ACCEPT_ENCODING = "Accept-Encoding";
  private static final int FEED_CONNECTIONS = 64;
  private static final Set<String> FRAMING_HEADERS =
      Set.of("content-length", "transfer-encoding", "connection", "upgrade", "expect", "range");

  private final String url;
  private final UrlTemplate template;
  private final SortedMap<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private @Nullable URI batchUrl;
  private @Nullable URI feedUrl;
  private int connections = 64;
  private CacheBuster buster = CacheBuster.AUTO;

  private HttpBackend(String url) {
    this.url = url;
    this.template = new UrlTemplate(url);
  }

  /** Takes a URL with {@code {key}} in its path or query. A 404 means "not found". */
  public static HttpBackend at(String template) {
    return new HttpBackend(template);
  }

  /** Sends batches of several keys to this endpoint, in one request each. */
  public HttpBackend batchUrl(String url) {
    batchUrl = UrlTemplate.parse(url);
    return this;
  }

  /** Names the feed. From then on, every answer must say which key and position it is for. */
  public HttpBackend feedUrl(String url) {
    feedUrl = UrlTemplate.parse(url);
    return this;
  }

  /** Adds a header to every request, the feed's included. */
  public HttpBackend header(String name, String value) {
    if (!name.matches("[\\w!#$%&'*+.^`|~-]+")) {
      throw new IllegalArgumentException("a header's name cannot hold spaces or separators");
    }
    if (FRAMING_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException("the " + name + " header cannot be set; remove it");
    }
    if (!value.matches("[\\t\\x20-\\x7e]*")) {
      throw new IllegalArgumentException("a header's value must be printable ASCII, on one line");
    }
    headers.put(name, value);
    return this;
  }

  /** Sets the most connections that the source opens. The default is 64. */
  public HttpBackend connections(int connections) {
    if (connections < 1) {
      throw new IllegalArgumentException("a source needs at least one connection");
    }
    this.connections = connections;
    return this;
  }

  /** Sets when a fetch gets a parameter that keeps caches on the way from answering it. */
  public HttpBackend cacheBuster(CacheBuster buster) {
    this.buster = buster;
    return this;
  }

  /** Returns a source that connects when it is first used. It has one thread of its own. */
  public OpenSource openSource() {
    return openSource(Dialer.onItsOwnLoop(), new Allowance());
  }

  /**
   * Returns a source that runs on the caller's event loops, which stay the caller's to shut down. A
   * lookup that is made on one of them is fetched and answered there.
   */
  public OpenSource openSource(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {
    return openSource(Dialer.on(loops, channelType), new Allowance());
  }

  OpenSource openSource(Dialer dialer, Allowance allowance) {
    // A batch's values come plain, and a key must have the same bytes however it is fetched.
    Map<String, String> sent = batchUrl == null ? headers : headersWithout(ACCEPT_ENCODING);
    Client client = new Client(dialer, sent, connections, Pool.Lifetime.LIMITED, allowance);
    return new HttpSource(
        client,
        feedUrl == null
            ? null
            : new FeedUrl(client.sibling(headersWithout(ACCEPT_ENCODING), 1), feedUrl)
                ::pollAndClose,
        new HttpSource.Settings(
            template,
            batchUrl,
            buster,
            Codings.listedIn(sent.getOrDefault(ACCEPT_ENCODING, Codings.IDENTITY)),
            dataset(),
            feedDataset()));
  }

  /** Returns every setting that decides the values. */
  public String dataset() {
    return Arrays.asList(request(), batchUrl, feedUrl, credential()).toString();
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String feedDataset() {
    return Arrays.asList(request(), feedUrl, credential()).toString();
  }

  private List<Object> request() {
    return List.of("http", url, headersWithout(AUTHORIZATION));
  }

  /**
   * A credential can select a tenant, so its digest counts unless a {@code Tailblame-Dataset}
   * header names the data instead.
   */
  private UUID credential() {
    String credential =
        headers.containsKey(Protocol.DATASET_HEADER) ? "" : headers.getOrDefault(AUTHORIZATION, "");
    return UUID.nameUUIDFromBytes(credential.getBytes(US_ASCII));
  }

  private Map<String, String> headersWithout(String name) {
    SortedMap<String, String> others = new TreeMap<>(headers);
    others.remove(name);
    return others;
  }

  /** Returns the feed. It has its own connections, so it never waits behind slow fetches. */
  public OpenFeed openFeed() {
    return openFeed(Dialer::onItsOwnLoop, new Allowance());
  }

  /** Returns the feed, running on the caller's event loops. */
  public OpenFeed openFeed(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {
    return openFeed(() -> Dialer.on(loops, channelType), new Allowance());
  }

  OpenFeed openFeed(Supplier<Dialer> dialer, Allowance allowance) {
    if (feedUrl == null) {
      throw new IllegalStateException("this backend has no feed URL");
    }
    Client client =
        new Client(
            dialer.get(),
            headersWithout(ACCEPT_ENCODING),
            FEED_CONNECTIONS,
            Pool.Lifetime.UNLIMITED,
            allowance);
    return new HttpFeed(client, feedUrl, Clock.SYSTEM);
  }
}
