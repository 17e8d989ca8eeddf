package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchNginx;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Set-ups that break a promise, and send the same bytes as others that keep it. */
class UndetectableTest {
  @AutoClose private final Service service = new Service();

  @Test
  @ExpectedToFail(
      value = "with the feed silent, a replica that has stopped looks like a quiet primary",
      withExceptions = AssertionError.class)
  void aStoppedReplicaIsNotServedWhileTheFeedIsSilent() {
    ChangeEndpoint primary = Service.settledLog();
    Map<String, String> replica = primary.headersFor("a");
    String url =
        service.on(
            "/v/",
            exchange -> {
              replica.forEach(exchange.getResponseHeaders()::set);
              reply(exchange, 200, "old");
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").feedUrl(url).openSource()) {
      primary.committed("a");
      assertThat(Outcomes.of("a").from(source))
          .singleElement()
          .asString()
          .matches("failed: .*(does not cover|lags).*");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a cache that hides its hits and ignores the query looks like the service",
      withExceptions = AssertionError.class)
  void aCacheThatKeysOnThePathAloneIsPassed() throws IOException {
    AtomicReference<String> value = new AtomicReference<>("old");
    String url = service.on("/v/", exchange -> reply(exchange, 200, value.get()));
    String upstream = "server " + URI.create(url).getAuthority() + ";";
    String caching = "proxy_cache answers; proxy_cache_valid 200 10m; proxy_cache_key $uri;";
    try (ScratchNginx nginx = new ScratchNginx(upstream, caching);
        OpenSource source = HttpBackend.at(nginx.url() + "/v/{key}").openSource()) {
      Outcomes.of("a").from(source);
      value.set("new");
      assertThat(Outcomes.of("a").from(source))
          .singleElement()
          .asString()
          .matches("new|failed: a cache on the way.*");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a cache inside the service sends no sign of itself, so it gets no nonce",
      withExceptions = AssertionError.class)
  void aFrameworksOwnCacheIsPassed() {
    AtomicReference<String> value = new AtomicReference<>("old");
    Map<URI, String> cached = new ConcurrentHashMap<>();
    String url =
        service.on(
            "/v/",
            exchange -> {
              exchange.getResponseHeaders().set("Cache-Control", "max-age=600");
              URI asked = exchange.getRequestURI();
              reply(exchange, 200, cached.computeIfAbsent(asked, first -> value.get()));
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").openSource()) {
      Outcomes.of("a").from(source);
      value.set("new");
      assertThat(Outcomes.of("a").from(source))
          .singleElement()
          .asString()
          .matches("new|failed: a cache on the way.*");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a 304 for a reused tag is the same as a 304 for a value that has not changed",
      withExceptions = AssertionError.class)
  void aWriteThatReusesItsTagIsSeen() {
    AtomicReference<String> value = new AtomicReference<>("old");
    String url =
        service.on(
            "/v/",
            exchange -> {
              boolean hasTag = exchange.getRequestHeaders().containsKey("If-None-Match");
              exchange.getResponseHeaders().set("ETag", "\"1\"");
              reply(exchange, hasTag ? 304 : 200, hasTag ? "" : value.get());
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").etags(true).openSource();
        TestCache cache = new TestCache(source, since -> new CompletableFuture<>())) {
      cache.get("a");
      value.set("new");
      TestCache.letTheBoundPass();

      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a second log that this server is never sent to cannot be seen",
      withExceptions = AssertionError.class)
  void aWriteThroughAnInstanceThatABalancerHidesIsNamed() {
    ChangeEndpoint pinned = Service.settledLog();
    ChangeEndpoint hidden = Service.settledLog();
    String url = service.feedOn("/changes", () -> pinned);
    HttpBackend backend = HttpBackend.at(url + "/{key}").feedUrl(url);
    try (OpenSource source = backend.openSource();
        OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(source.follow(feed));
      hidden.committed("a");
      assertThat(reader.catchUp()).containsAnyOf("a", FeedReader.EVERYTHING);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a service that works on past its timeout looks like a dead connection",
      withExceptions = AssertionError.class)
  void aServiceThatIgnoresItsTimeoutGetsNoSecondFetchOfTheKey() {
    CompletableFuture<String> done = new CompletableFuture<>();
    String url = service.on("/v/", exchange -> reply(exchange, 200, done.join()));
    try (OpenSource source = HttpBackend.at(url + "{key}").openSource();
        TestCache cache = new TestCache(source, since -> new CompletableFuture<>())) {
      long endNanos = System.nanoTime() + 20_000_000_000L;
      eventually()
          .until(
              () -> {
                cache.tryGet("a");
                return service.requests.size() > 1 || System.nanoTime() > endNanos;
              });
      assertThat(service.requests).hasSize(1);
    } finally {
      done.complete("v");
    }
  }
}
