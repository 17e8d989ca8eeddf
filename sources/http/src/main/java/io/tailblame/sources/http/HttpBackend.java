package io.tailblame.sources.http;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import java.net.URI;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
  private static final int FEED_CONNECTIONS = 64;
  private static final Set<String> FRAMING_HEADERS =
      Set.of("content-length", "transfer-encoding", "connection", "upgrade", "expect", "range");

  private final String url;
  private final UrlTemplate template;
  private final Map<String, String> headers = new LinkedHashMap<>();
  private @Nullable URI batchUrl;
  private @Nullable URI feedUrl;
  private int connections = 64;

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

  /** Returns a source that connects when it is first used. */
  public OpenSource openSource() {
    return new HttpSource(new Client(headers, connections), template, batchUrl, feedUrl != null)
        .describedAs(dataset());
  }

  /** Returns every setting that decides the values or their feed, which no credential does. */
  public String dataset() {
    Map<String, String> sent = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    sent.putAll(headers);
    sent.remove("Authorization");
    return Arrays.asList("http", url, batchUrl, feedUrl, sent).toString();
  }

  /** Returns the feed. It has its own connections, so it never waits behind slow fetches. */
  public OpenFeed openFeed() {
    if (feedUrl == null) {
      throw new IllegalStateException("this backend has no feed URL");
    }
    return new HttpFeed(new Client(headers, FEED_CONNECTIONS), feedUrl);
  }
}
