package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The feed is 150 ms away, and a new connection to it costs one more round trip. */
class DistantFeedTest {
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(150);

  private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
  private final AtomicInteger fetches = new AtomicInteger();
  @AutoClose private final Service service = new Service();
  private final HttpBackend backend =
      HttpBackend.at(service.on("/v/", this::serveValue) + "{key}")
          .feedUrl(service.on("/changes", this::serveChanges));
  @AutoClose private final OpenSource source = backend.openSource();
  @AutoClose private final OpenFeed feed = backend.openFeed();

  private void serveValue(HttpExchange exchange) throws IOException {
    fetches.incrementAndGet();
    exchange.getResponseHeaders().set(Protocol.POSITION_HEADER, "7:0");
    exchange.getResponseHeaders().set(Protocol.KEY_HEADER, key(exchange));
    reply(exchange, 200, "v");
  }

  private void serveChanges(HttpExchange exchange) throws IOException {
    LockSupport.parkNanos(
        (connections.add(exchange.getRemoteAddress()) ? 2 : 1) * ROUND_TRIP_NANOS);
    reply(exchange, 200, "tailblame-changes/1 current 7:0 0\n");
  }

  private static void readFor(BackendCache<String> cache, int seconds) {
    eventually().during(Duration.ofSeconds(seconds)).until(() -> cache.get("a").isPresent());
  }

  @Test
  @ExpectedToFail(
      value = "each poll opens a connection, so its evidence is older than the 490 ms allowed",
      withExceptions = AssertionError.class)
  void anUnchangedKeyIsNotFetchedAgainUnderTheLongestDeadline() {
    try (Tailblame tailblame = Tailblame.builder().capacityBytes(1 << 23).build()) {
      BackendCache<String> cache =
          tailblame
              .backend("b", Codec.utf8())
              .deadline(Duration.ofMillis(1500))
              .feed(feed)
              .buildOn(source);
      readFor(cache, 3);
      fetches.set(0);

      readFor(cache, 4);

      assertThat(fetches).hasValue(0);
    }
  }
}
