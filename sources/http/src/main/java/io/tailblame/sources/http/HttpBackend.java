package io.tailblame.sources.http;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonPointer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.Condition;
import io.tailblame.sources.templates.HeaderSettings;
import io.tailblame.sources.templates.KeyFormat;
import io.tailblame.sources.templates.KeyPlaces;
import io.tailblame.sources.templates.Layout;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.time.Clock;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP service as a backend. For one thread at a time.
 *
 * <pre>{@code
 * // One request for each key, with a feed.
 * HttpBackend reviews =
 *     HttpBackend.at("http://reviews.internal/reviews/{key}")
 *         .feedUrl("http://reviews.internal/changes");
 * OpenSource source = reviews.openSource();
 * OpenFeed feed = reviews.openFeed();
 *
 * // Keys such as "kettle:de", many to a request. The reply is {"prices": [{"sku": ...}, ...]}.
 * HttpBackend prices =
 *     HttpBackend.at("http://prices.internal/prices?skus={sku...}&locale={locale}")
 *         .key("{sku}:{locale}")
 *         .items("prices")
 *         .keyField("sku");
 * }</pre>
 *
 * <p>{@code {key}} stands for the key, and {@code {name}} for one of its {@linkplain #key parts}.
 * With three dots, as in {@code {key...}}, either stands for a list, with an entry for each key of
 * a batch. The JSON reply is then cut into items, and a key with no item is "not found".
 *
 * <p>Each method throws {@link IllegalArgumentException} for a wrong argument. Opening throws it
 * for settings that do not fit together. A Java service can serve its side of the feed with {@link
 * ChangeEndpoint}.
 */
public final class HttpBackend {
  private static final String ACCEPT_ENCODING = "Accept-Encoding";
  private static final int USUAL_MAX_KEYS = 50;

  private final String url;
  private final UrlTemplate urlTemplate;
  private final @Nullable BodyTemplate body;

  final HeaderSettings headers = new HeaderSettings();
  ReplyRules rules = ReplyRules.NONE;

  /** The other settings that decide the values, as they were written. */
  private final NavigableMap<String, Object> shape = new TreeMap<>();

  private KeyFormat key = KeyFormat.WHOLE;
  private List<String> items = List.of();
  private List<List<String>> keyFields = List.of();
  private Layout layout = Layout.KEYED;
  private String separator = ",";
  private @Nullable Integer maxKeys;
  private @Nullable URI batchUrl;
  private @Nullable URI feedUrl;
  private @Nullable ClientCredentials oauth;
  private ClientTls tls = ClientTls.JVM;
  private int connections = 64;
  private CacheBuster buster = CacheBuster.AUTO;
  private boolean etags;
  private boolean trustsNotFound;
  private @Nullable Boolean readsPrimary;

  private HttpBackend(String url, @Nullable BodyTemplate body) {
    this.url = url;
    this.urlTemplate = new UrlTemplate(url);
    this.body = body;
  }

  /**
   * Takes a URL to {@code GET}, with placeholders in its path or query. A 404 for a single key
   * means "not found".
   */
  public static HttpBackend at(String template) {
    HttpBackend backend = new HttpBackend(template, null);
    if (backend.urlTemplate.places().isEmpty()) {
      throw new IllegalArgumentException(UrlTemplate.NO_PLACE);
    }
    return backend;
  }

  /**
   * Takes a URL, and a JSON body to {@code POST} to it, such as {@code {"ids": ["{key...}"]}}. A
   * placeholder there must be a whole value. With no quotes around it, it is sent as a number.
   */
  public static HttpBackend posting(String url, String body) {
    HttpBackend backend = new HttpBackend(url, new BodyTemplate(body));
    backend.shape.put("body", body);
    return backend;
  }

  /**
   * Names the parts of a key, as in {@code {sku}:{locale}}, for use in the URL, the body and
   * headers. A part ends where its separator first appears. A key of another form fails its lookup.
   */
  public HttpBackend key(String format) {
    key = new KeyFormat(format);
    shape.put("key", format);
    return this;
  }

  /**
   * Says where a batch's reply has its items, as in {@code data.prices} or {@code /data/prices}. By
   * default they are the whole reply.
   */
  public HttpBackend items(String path) {
    items = Condition.path(path);
    shape.put("items", path);
    return this;
  }

  /**
   * Says that the items are an array, and which field of each holds its key. If the request lists
   * several parts of the key, give a field for each, in the key's order. By default the items are
   * an object, whose members' names are the keys.
   */
  public HttpBackend keyField(String... paths) {
    keyFields = Stream.of(paths).map(Condition::path).toList();
    shape.put("key_field", keyFields.stream().map(HttpBackend::pointerTo).toList());
    return this;
  }

  private static JsonPointer pointerTo(List<String> path) {
    JsonPointer pointer = JsonPointer.empty();
    for (String name : path) {
      pointer = pointer.appendProperty(name);
    }
    return pointer;
  }

  /**
   * Says that the service reports failures as a standard does: {@code graphql}, {@code json-rpc} or
   * {@code google-rpc}.
   */
  public HttpBackend standard(String name) {
    rules = rules.with(ReplyRules.STANDARD, name);
    return this;
  }

  /** Gives a condition, such as {@code code = 0}, without which a reply fails all its keys. */
  public HttpBackend success(String condition) {
    rules = rules.with(ReplyRules.SUCCESS, condition);
    return this;
  }

  /** Gives a condition, such as {@code status = 400-599}, under which an item fails its key. */
  public HttpBackend failed(String condition) {
    rules = rules.with(ReplyRules.FAILED, condition);
    return this;
  }

  /**
   * Gives a condition, such as {@code found = false}, under which an item means "not found". With
   * {@code omitted}, a batch's reply lacks only keys that do not exist, and is never cut short.
   */
  public HttpBackend absent(String condition) {
    rules = rules.with(ReplyRules.ABSENT, condition);
    return this;
  }

  /** States that a batch's reply has exactly one item for each key, in the request's order. */
  public HttpBackend inOrder() {
    layout = Layout.IN_ORDER;
    return this;
  }

  /**
   * States that a key may have several items, and that a batch's reply has them all. Each value is
   * then a JSON array.
   */
  public HttpBackend manyPerKey() {
    layout = Layout.MANY_PER_KEY;
    return this;
  }

  /**
   * Sets what goes between the keys of a list in the URL: a comma by default, or say {@code &id=}.
   */
  public HttpBackend separator(String text) {
    if (!text.matches("([\\w.~!$&'()*+,;=:@/|\\[\\]-]|%\\p{XDigit}{2}){1,100}")) {
      throw new IllegalArgumentException("write the separator as a URL has it, as in %20 or &id=");
    }
    separator = text;
    shape.put("separator", text);
    return this;
  }

  /**
   * Sets the most keys in one request. The default is 50, or any number for a {@link #batchUrl}.
   */
  public HttpBackend maxKeys(int keys) {
    if (keys < 1) {
      throw new IllegalArgumentException("a request needs at least one key");
    }
    maxKeys = keys;
    return this;
  }

  /** Sends batches of several keys to an endpoint that speaks tailblame's own batch format. */
  public HttpBackend batchUrl(String url) {
    batchUrl = UrlTemplate.parse(url);
    return this;
  }

  /** Names the feed. From then on, every answer must say which key and position it is for. */
  public HttpBackend feedUrl(String url) {
    feedUrl = UrlTemplate.parse(url);
    return this;
  }

  /** Adds a header to every request. One that holds a part of the key does not go to the feed. */
  public HttpBackend header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /**
   * Adds a header whose value changes, such as a token. Entries outlive each change.
   *
   * @param account whose token it is. A token may select a tenant, so servers share entries only if
   *     this is the same.
   * @param value called for each request, so it must not block
   */
  public HttpBackend rotatingHeader(String name, String account, Supplier<String> value) {
    headers.putRotating(name, account, value);
    return this;
  }

  /** Sends an OAuth bearer token with every request, and renews it before it runs out. */
  public HttpBackend oauth(ClientCredentials credentials) {
    oauth = credentials;
    shape.put("oauth", credentials.identity());
    return this;
  }

  /** Sets whom to trust for {@code https} URLs, and which certificate to show. */
  public HttpBackend tls(ClientTls tls) {
    this.tls = tls;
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

  /**
   * States that the service never gives two values of a key the same {@code ETag}. With no feed, a
   * single key's {@code GET} then asks whether the value has changed, and a 304 saves sending it
   * again. A fresh read always fetches the value whole.
   *
   * <p>It is off by default, since a tag that repeats, as a row's version does after the row is
   * made again, keeps an old value for up to a minute. Turn it on for large values whose tags are
   * hashes. See journal/http-services.md.
   */
  public HttpBackend etags(boolean revalidate) {
    etags = revalidate;
    return this;
  }

  /**
   * Declares that the service sends 404 only for a key that does not exist. Its {@link #feedUrl} or
   * a longer bound then keeps that answer, as it does any value.
   *
   * <p>That saves a fetch of each hot absent key every second or two. It is off by default, since a
   * 404 that a fault gave would outlast the fault. Turn it on if many lookups are of absent keys,
   * and the service fails whenever it cannot read. See journal/doubtful-answers.md.
   */
  public HttpBackend trust404(boolean onlyForAbsentKeys) {
    trustsNotFound = onlyForAbsentKeys;
    return this;
  }

  /**
   * Says whether a service with a {@link #feedUrl} answers fetches from its primary. If it may not,
   * its lookups fail while that URL does, since nothing then shows how far behind an answer is. By
   * default a service is taken to do so only if its fetches and its feed have one host and port.
   */
  public HttpBackend readsPrimary(boolean always) {
    readsPrimary = always;
    return this;
  }

  /** Returns a source that connects when it is first used. It has one thread of its own. */
  public OpenSource openSource() {
    return openSource(Dialer::onItsOwnLoop, new Allowance());
  }

  /**
   * Returns a source that runs on the caller's event loops, which stay the caller's to shut down. A
   * lookup that is made on one of them is fetched and answered there.
   */
  public OpenSource openSource(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {
    return openSource(() -> Dialer.on(loops, channelType), new Allowance());
  }

  HttpSource openSource(Supplier<Dialer> dialer, Allowance allowance) {
    HttpSettings settings = settings();
    return new HttpSource(new Client(dialer.get(), allowance, tls, oauth), settings);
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
    HttpSettings settings = settings();
    Client client = new Client(dialer.get(), allowance, tls, oauth);
    return new HttpFeed(client, new FeedUrl(client, settings), Clock.SYSTEM);
  }

  /** Returns every setting that decides the values. */
  public String dataset() {
    // These are set to cure wrong values, which must not outlive the cure.
    String cures =
        (maxKeys == null ? "" : " max_keys=" + maxKeys)
            + (buster == CacheBuster.AUTO ? "" : " cache_buster=" + buster)
            + (etags ? " etags" : "")
            + (trustsNotFound ? " trust_404" : "")
            + (readsPrimary == null ? "" : " reads_primary=" + readsPrimary)
            + (layout == Layout.KEYED ? "" : " " + layout)
            + rules;
    return Arrays.asList(request(), batchUrl, feedUrl, headers.credential(tls)) + cures;
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String feedDataset() {
    return Arrays.asList(request(), feedUrl, headers.credential(tls)).toString();
  }

  /** Its text must not change between releases, or their servers would not pool in an upgrade. */
  private List<Object> request() {
    return Stream.concat(Stream.of("http", url, headers.inDataset()), shape.entrySet().stream())
        .toList();
  }

  /** Checks that the settings fit together. */
  HttpSettings settings() {
    Map<String, HeaderTemplate> keyed = new HashMap<>();
    NavigableMap<String, Supplier<String>> common = headers.suppliers();
    for (String name : List.copyOf(common.keySet())) {
      String value = headers.constant(name);
      if (value != null && holdsPartOfKey(value)) {
        keyed.put(name, new HeaderTemplate(value));
        common.remove(name);
      }
    }
    NavigableMap<String, Supplier<String>> plain = new TreeMap<>(common);
    plain.remove(ACCEPT_ENCODING);

    RequestTemplate requests = new RequestTemplate(key, urlTemplate, body, keyed, separator);
    checkBatching(requests.places());
    if (oauth != null && common.containsKey(HeaderSettings.AUTHORIZATION)) {
      throw new IllegalArgumentException("oauth sets the Authorization header; remove one of them");
    }
    if (!tls.equals(ClientTls.JVM) && !usesTls()) {
      throw new IllegalArgumentException(
          "tls is set, but no URL uses it; start them with https://");
    }
    boolean lists = requests.places().listsKeys();
    if (etags && (lists || body != null)) {
      throw new IllegalArgumentException("etags works only for a GET of one key; remove it");
    }
    if (trustsNotFound && lists) {
      throw new IllegalArgumentException(
          "trust_404 needs a request of one key or batch_url; remove it");
    }
    if (!rules.isEmpty() && batchUrl != null) {
      throw new IllegalArgumentException(
          "standard, success, failed and absent need JSON; remove batch_url");
    }
    // A batch's values come plain, and a key must have the same bytes however it is fetched.
    boolean single = !lists && batchUrl == null;
    return new HttpSettings(
        requests,
        lists ? new JsonSplitter(items, keyFields, layout, rules) : null,
        rules,
        batchUrl,
        feedUrl,
        single ? common : plain,
        plain,
        connections,
        single ? 1 : requireNonNullElse(maxKeys, lists ? USUAL_MAX_KEYS : Integer.MAX_VALUE),
        buster,
        etags,
        trustsNotFound,
        feedUrl == null || requireNonNullElse(readsPrimary, sharesOriginWith(feedUrl)),
        single
            ? Codings.listedIn(
                requireNonNullElse(headers.constant(ACCEPT_ENCODING), Codings.IDENTITY))
            : Codings.NONE,
        dataset(),
        feedDataset());
  }

  private boolean sharesOriginWith(URI feed) {
    return Stream.of(urlTemplate.example(), batchUrl)
        .allMatch(each -> each == null || Origin.of(each).equals(Origin.of(feed)));
  }

  private boolean usesTls() {
    return Stream.of(urlTemplate.example(), batchUrl, feedUrl, oauth == null ? null : oauth.url())
        .anyMatch(each -> each != null && Origin.of(each).secure());
  }

  private boolean holdsPartOfKey(String value) {
    return Placeholder.allIn(value).stream()
        .anyMatch(place -> !key.isWhole() || place.name().equals(Placeholder.KEY));
  }

  private void checkBatching(KeyPlaces places) {
    if (!places.listsKeys()) {
      if (Stream.of("items", "key_field", "separator").anyMatch(shape::containsKey)
          || layout != Layout.KEYED
          || rules.omitsAbsentKeys()
          || (maxKeys != null && batchUrl == null)) {
        throw new IllegalArgumentException(
            "items, key_field, in_order, many_per_key, separator, max_keys and absent: omitted are"
                + " for batches; list the keys in the URL or the body with three dots, as in {key...}");
      }
    } else if (batchUrl != null) {
      throw new IllegalArgumentException("the request already lists its keys; remove batch_url");
    } else {
      places.checkKeyFields(keyFields.size(), layout);
    }
  }
}
