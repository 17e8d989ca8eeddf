package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.Outcomes.DOUBTED_ABSENCE;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchNginx;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Proxies, caches and balancers between a source and its service. */
class ProxyTest {
  private static final String CACHING = "proxy_cache answers; proxy_cache_valid 200 404 10m;";

  private final Map<String, String> values = new ConcurrentHashMap<>(Map.of("a", "old"));
  @AutoClose private final Instance one = new Instance();
  @AutoClose private final Instance other = new Instance();

  /** One process of a service. All have the same values, but each has its own log. */
  private final class Instance implements AutoCloseable {
    final ChangeEndpoint changes = Service.settledLog();
    final Service service = new Service();
    final String url = service.on("/v/", this::serve);
    final String feedUrl = service.feedOn("/changes", () -> changes);

    private void serve(HttpExchange exchange) throws IOException {
      changes.headersFor(key(exchange)).forEach(exchange.getResponseHeaders()::set);
      String value = values.get(key(exchange));
      reply(exchange, value == null ? 404 : 200, value == null ? "" : value);
    }

    void write(String key, String value) {
      values.put(key, value);
      changes.changed(key);
    }

    String upstream() {
      return "server " + URI.create(url).getAuthority() + ";";
    }

    @Override
    public void close() {
      service.close();
    }
  }

  private static String readAsABrowser(String url) throws IOException {
    try (InputStream in = URI.create(url).toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  @Test
  void nginxsCacheIsPassedEvenIfAnotherClientFilledIt() throws IOException {
    try (ScratchNginx nginx = new ScratchNginx(one.upstream(), CACHING);
        OpenSource source = HttpBackend.at(nginx.url() + "/v/{key}").openSource()) {
      assertThat(Outcomes.of("b").from(source)).containsExactly(DOUBTED_ABSENCE);
      readAsABrowser(nginx.url() + "/v/a");
      for (String value : List.of("new", "newer")) {
        one.write("a", value);
        one.write("b", value);
        assertThat(Outcomes.of("a", "b").from(source)).containsOnly(value);
      }
      assertThat(readAsABrowser(nginx.url() + "/v/a")).as("nginx does cache").isEqualTo("old");
    }
  }

  @Test
  void aCacheOfBatchesIsPassedToo() throws IOException {
    one.service.on(
        "/batch",
        x ->
            reply(
                x,
                200,
                "tailblame-batch/1\n200 3 a\n%1$s\n200 3 b\n%1$s\n".formatted(values.get("a"))));
    String location = "proxy_cache_methods POST; proxy_cache_key $request_uri$request_body;";
    try (ScratchNginx nginx = new ScratchNginx(one.upstream(), CACHING + location);
        OpenSource source =
            HttpBackend.at(nginx.url() + "/v/{key}")
                .batchUrl(nginx.url() + "/batch")
                .openSource()) {
      for (String value : List.of("one", "two", "six")) {
        one.write("a", value);
        assertThat(Outcomes.of("a", "b").from(source)).containsExactly(value, value);
      }
    }
  }

  @Test
  void aFeedRenewsThroughNginxsCache() throws IOException {
    try (ScratchNginx nginx = new ScratchNginx(one.upstream(), CACHING)) {
      HttpBackend backend = through(nginx);
      try (OpenSource source = backend.openSource();
          OpenFeed feed = backend.openFeed();
          TestCache cache = new TestCache(source, feed)) {
        cache.awaitRenewal("a");
        one.write("a", "new");
        letTheBoundPass();
        assertThat(cache.tryGet("a")).isEqualTo("new");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "proxy_pass_header Date;", "keepalive_timeout 0;"})
  void anNginxThatHidesItsNameIsPassedToo(String more) throws IOException {
    String chunked =
        one.service.on(
            "/chunked/",
            exchange -> {
              exchange.getResponseHeaders().set("Content-Type", "text/plain");
              exchange.getResponseHeaders().set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT");
              exchange.getResponseHeaders().set("Server", "shop");
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(values.get("a").getBytes(UTF_8));
              exchange.close();
            });
    try (ScratchNginx nginx =
        new ScratchNginx(one.upstream(), CACHING + "proxy_pass_header Server;" + more)) {
      for (String path : List.of("/v/", URI.create(chunked).getPath())) {
        try (OpenSource source = HttpBackend.at(nginx.url() + path + "{key}").openSource()) {
          for (String value : List.of("new", "newer")) {
            one.write("a", value);
            assertThat(Outcomes.of("a").from(source)).as(path).containsExactly(value);
          }
        }
      }
    }
  }

  @Test
  void aSourceThatIsToldOfACacheAddsTheNonceUnprompted() {
    String url = one.service.on("/query/", x -> reply(x, 200, "" + x.getRequestURI().getQuery()));
    try (OpenSource source =
        HttpBackend.at(url + "{key}").cacheBuster(CacheBuster.ALWAYS).openSource()) {
      assertThat(Outcomes.of("a").from(source).get(0)).startsWith("tailblame-nonce=");
    }
  }

  @Test
  void aServiceWithNoProxyIsAskedAsWrittenWhateverItSaysOfCaching() {
    String url =
        one.service.on(
            "/direct/",
            x -> {
              x.getResponseHeaders().set("Cache-Control", "private, max-age=60");
              x.getResponseHeaders().set("X-Redis-Cache", "HIT");
              reply(x, 200, x.getRequestURI().getQuery() == null ? "v" : "[]");
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").openSource()) {
      assertThat(Outcomes.of("a").from(source)).containsExactly("v");
    }
  }

  @Test
  void aCacheThatIgnoresTheQueryIsNamed() throws IOException {
    String location = "proxy_cache_key $uri; add_header X-Cache-Status $upstream_cache_status;";
    try (ScratchNginx nginx = new ScratchNginx(one.upstream(), CACHING + location);
        OpenSource source = through(nginx).openSource();
        OpenFeed feed = through(nginx).openFeed()) {
      readAsABrowser(nginx.url() + "/v/a");
      assertThat(Outcomes.of("a").from(source).get(0)).startsWith("failed: a cache on the way");
      FeedReader.awaitRefusal(feed, "a cache on the way");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Age: 13", "Age: soon", "X-Cache: TCP_HIT", "Cache-Status: edge; hit"})
  void anAnswerThatACacheAdmitsToIsRefused(String header) {
    assertThat(fetchWith(header))
        .allMatch(outcome -> outcome.startsWith("failed: a cache on the way"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Age: 0",
        "Age: 1",
        "Via: 1.1 edge",
        "Cache-Status: edge; fwd=stale",
        "Content-Encoding: identity"
      })
  void anAnswerThatWasPassedOnIsServed(String header) {
    assertThat(fetchWith(header)).containsOnly("v");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Encoding: gzip", "Content-Encoding: identity, br"})
  void anEncodedBodyIsRefused(String header) {
    assertThat(fetchWith(header)).allMatch(outcome -> outcome.contains("Content-Encoding"));
  }

  /** Returns the outcomes of a GET and of a batch, whose answers both have this header. */
  private List<String> fetchWith(String header) {
    String[] parts = header.split(": ", 2);
    String url =
        one.service.on(
            "/marked/",
            exchange -> {
              exchange.getResponseHeaders().set(parts[0], parts[1]);
              boolean get = exchange.getRequestMethod().equals("GET");
              reply(exchange, 200, get ? "v" : "tailblame-batch/1\n200 1 a\nv\n200 1 b\nv\n");
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").batchUrl(url).openSource()) {
      return List.of(
          Outcomes.of("a").from(source).get(0), Outcomes.of("a", "b").from(source).get(0));
    }
  }

  @Test
  void anEncodingThatWasAskedForIsKept() {
    String url =
        one.service.on(
            "/zipped/",
            exchange -> {
              exchange.getResponseHeaders().set("Content-Encoding", "gzip");
              exchange.sendResponseHeaders(200, 0);
              new GZIPOutputStream(exchange.getResponseBody()).close();
            });
    try (OpenSource source =
        HttpBackend.at(url + "{key}").header("accept-encoding", "gzip").openSource()) {
      assertThat(Outcomes.of("a").from(source).get(0)).startsWith("\u001f");
    }
  }

  @Test
  void aServiceThatCannotTakeTheNonceGetsNoneDirectlyAndIsNamedBehindAProxy() throws IOException {
    String url =
        one.service.on(
            "/strict/", x -> reply(x, x.getRequestURI().getQuery() == null ? 200 : 404, "v"));
    try (ScratchNginx nginx = new ScratchNginx(one.upstream(), "");
        OpenSource direct = HttpBackend.at(url + "{key}").openSource();
        OpenSource proxied = HttpBackend.at(nginx.url() + "/strict/{key}").openSource();
        OpenSource told =
            HttpBackend.at(nginx.url() + "/strict/{key}")
                .cacheBuster(CacheBuster.NEVER)
                .openSource()) {
      assertThat(Outcomes.of("a").from(direct)).containsExactly("v");
      assertThat(Outcomes.of("a").from(proxied).get(0))
          .startsWith("failed: ")
          .contains("cache_buster");
      assertThat(Outcomes.of("a").from(told)).containsExactly("v");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hash $uri;"})
  void twoLogsBehindABalancerRenewNothing(String balance) throws IOException {
    try (ScratchNginx nginx = new ScratchNginx(balance + one.upstream() + other.upstream(), "")) {
      assertThatWritesToEitherAreSeen(through(nginx));
    }
  }

  @Test
  void twoLogsAreFoundOutByFetchesWhenTheFeedAlwaysReachesOne() throws IOException {
    try (ScratchNginx nginx = new ScratchNginx(one.upstream() + other.upstream(), "")) {
      assertThatWritesToEitherAreSeen(through(nginx).feedUrl(one.feedUrl));
    }
  }

  @Test
  void twoLogsAreFoundOutByPeersValuesWhenEachServerIsPinnedToOne() {
    HttpBackend pinned = HttpBackend.at(one.url + "{key}").feedUrl(one.feedUrl);
    try (OpenSource source = pinned.openSource();
        OpenFeed feed = pinned.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(source.follow(feed));
      long ownEpoch = reader.position().epoch();
      assertThat(source.distrustsFeed()).isFalse();

      eventually()
          .until(
              () -> {
                assertThat(source.sameHistory(ownEpoch + 1, ownEpoch)).isFalse();
                Outcomes.of("a").from(source);
                return source.distrustsFeed();
              });
    }
  }

  private void assertThatWritesToEitherAreSeen(HttpBackend backend) {
    List<String> keys = IntStream.range(0, 20).mapToObj(i -> "k" + i).toList();
    try (OpenSource source = backend.openSource();
        OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      letTheBoundPass();
      keys.forEach(cache::get);
      for (Instance writer : List.of(other, one)) {
        keys.forEach(key -> writer.write(key, writer.url));
        letTheBoundPass();
        assertThat(keys.stream().map(cache::get)).containsOnly(writer.url);
      }
      ChangeFeed judged = source.follow(feed);
      eventually().until(() -> judged.changesSince(null).join().reason(), RivalLogs.REASON::equals);
    }
  }

  @Test
  void serversPoolOnlyUnderOneCredentialUnlessAHeaderNamesTheData() {
    assertThat(as("ann").dataset()).isNotEqualTo(as("bob").dataset()).doesNotContain("ann");
    assertThat(as("ann").header("Tailblame-Dataset", "shop").dataset())
        .isEqualTo(as("bob").header("Tailblame-Dataset", "shop").dataset());
  }

  @Test
  void aRelayMustHaveTheServersFeedUrlAndCredentialUnlessAHeaderNamesTheData() {
    assertThat(as("ann").feedUrl(one.feedUrl).feedDataset())
        .isEqualTo(as("ann").feedUrl(one.feedUrl).batchUrl(one.url).feedDataset())
        .isNotEqualTo(as("bob").feedUrl(one.feedUrl).feedDataset())
        .isNotEqualTo(as("ann").feedUrl(one.feedUrl + "?topic=prices").feedDataset())
        .isNotEqualTo(as("ann").feedDataset())
        .doesNotContain("ann");
    assertThat(as("ann").header("Tailblame-Dataset", "shop").feedDataset())
        .isEqualTo(as("bob").header("Tailblame-Dataset", "shop").feedDataset());
  }

  @Test
  void settingsThatTheLastReleaseKnewGiveItsDatasetSoThatAnUpgradePools() {
    HttpBackend backend =
        HttpBackend.at("http://shop/{key}")
            .batchUrl("http://shop/b")
            .feedUrl("http://shop/c")
            .header("x-b", "1")
            .header("X-a", "2")
            .header("authorization", "t");

    assertThat(backend.dataset())
        .isEqualTo(
            "[[http, http://shop/{key}, {X-a=2, x-b=1}], http://shop/b, http://shop/c,"
                + " e358efa4-89f5-3062-b10d-d7316b65649e]");
  }

  private HttpBackend as(String user) {
    return HttpBackend.at(one.url + "{key}").header("authorization", user);
  }

  private static HttpBackend through(ScratchNginx nginx) {
    return HttpBackend.at(nginx.url() + "/v/{key}").feedUrl(nginx.url() + "/changes");
  }

  @ParameterizedTest
  @CsvSource({"0, v", "2, failed: a cache on the way"})
  void anAgeThatRoundingCanExplainIsAskedAboutOnceMore(String secondAge, String outcome) {
    try (Service proxy = new Service()) {
      String url =
          proxy.on(
              "/v/",
              exchange -> {
                exchange
                    .getResponseHeaders()
                    .set("Age", proxy.requests.size() == 1 ? "2" : secondAge);
                reply(exchange, 200, "v");
              });
      try (OpenSource source =
          HttpBackend.at(url + "{key}").cacheBuster(CacheBuster.ALWAYS).openSource()) {
        // A request that takes over a second is allowed that age anyway.
        eventually()
            .untilAsserted(
                () -> {
                  proxy.requests.clear();
                  assertThat(Outcomes.of("a").from(source).get(0)).startsWith(outcome);
                  assertThat(proxy.requests).hasSize(2);
                });
      }
    }
  }
}
