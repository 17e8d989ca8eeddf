package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.source.Changes;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A service that keeps its log in memory is replaced behind a TCP balancer. New connections go to
 * the new process, and the old process goes on answering those that are open.
 */
class DeployTest {
  private final Map<String, String> database = new ConcurrentHashMap<>(Map.of("a", "old"));

  @AutoClose private final Release draining = new Release(database);
  @AutoClose private final Forwarder balancer = new Forwarder(draining.service.port());
  private final String url = "http://127.0.0.1:" + balancer.port();
  private final HttpBackend backend = HttpBackend.at(url + "/v/{key}").feedUrl(url + "/changes");
  @AutoClose private final OpenSource source = backend.openSource();
  @AutoClose private final OpenFeed feed = backend.openFeed();

  DeployTest() throws IOException {}

  private static final class Release implements AutoCloseable {
    final Service service = new Service();
    private final ChangeEndpoint changes = new ChangeEndpoint();
    private final Map<String, String> values;

    Release(Map<String, String> values) {
      this.values = values;
      service.on("/v/", this::serve);
      service.feedOn("/changes", () -> changes);
    }

    private void serve(HttpExchange exchange) throws IOException {
      changes.headersFor(key(exchange)).forEach(exchange.getResponseHeaders()::set);
      reply(exchange, 200, values.getOrDefault(key(exchange), "other"));
    }

    void write(String key, String value) {
      values.put(key, value);
      changes.committed(key);
    }

    @Override
    public void close() {
      service.close();
    }
  }

  /** Misses all the time, so that no connection closes for idleness. */
  private static void keepBusy(TestCache cache, int seconds) {
    long endNanos = System.nanoTime() + SECONDS.toNanos(seconds);
    eventually()
        .until(
            () -> !cache.tryGet("k" + System.nanoTime()).isEmpty() && System.nanoTime() > endNanos);
  }

  @Test
  void theFirstPollAfterTheSwitchVouchesForNothing() {
    FeedReader reader = FeedReader.caughtUp(feed);
    letTheBoundPass();
    reader.catchUp();
    try (Release successor = new Release(database)) {
      balancer.moveTo(successor.service.port());

      assertThat(feed.changesSince(reader.position()).join().ageNanos())
          .isEqualTo(Changes.NO_EVIDENCE);
    }
  }

  @Test
  void writesThroughEitherProcessAreSeenAndRenewalResumesWhenTheOldOneEnds() {
    try (TestCache cache = new TestCache(source, feed);
        Release successor = new Release(database)) {
      cache.awaitRenewal("a");
      balancer.moveTo(successor.service.port());
      successor.write("a", "through the new");
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("through the new");

      draining.write("a", "through the old");
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("through the old");

      draining.close();
      cache.awaitRenewal("a");
    }
  }

  @Test
  void aWriteThatTheOldProcessFinishesAfterClosingItsIdleConnectionsIsSeen() {
    try (TestCache cache = new TestCache(source, feed);
        Release successor = new Release(database)) {
      cache.awaitCached(Map.of("a", "old"));
      balancer.moveTo(successor.service.port());
      draining.close();
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("old");

      draining.write("a", "new");
      letTheBoundPass();

      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void fetchesLeaveAnOldProcessThatHasItsOwnCopyOfTheData() {
    try (TestCache cache = new TestCache(source, feed);
        Release successor = new Release(new ConcurrentHashMap<>(database))) {
      keepBusy(cache, 1);
      balancer.moveTo(successor.service.port());
      successor.write("a", "new");
      keepBusy(cache, 2);

      assertThat(cache.tryGet("a")).doesNotContain("old", "does not cover");
      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void aDeployThatIsRolledBackResetsEvenAReaderThatDidNotPollDuringIt() {
    FeedReader absent = FeedReader.caughtUp(feed);
    try (Release successor = new Release(database)) {
      balancer.moveTo(successor.service.port());
      feed.changesSince(absent.position()).join();
      successor.write("a", "new");
      balancer.moveTo(draining.service.port());
    }

    assertThat(absent.catchUp()).containsExactly(EVERYTHING);
  }
}
