package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no feed, a source asks whether the value that its server holds has changed. */
class EntityTagsTest {
  private final List<Integer> statuses = new CopyOnWriteArrayList<>();
  private volatile String value = "old";
  private volatile String tag = "\"a1\"";
  private volatile boolean justModified;
  private volatile Value held;

  @AutoClose private final Service service = new Service();
  private final HttpBackend backend = HttpBackend.at(service.on("/v/", this::serve) + "{key}");
  @AutoClose private final OpenSource source = backend.openSource();

  private void serve(HttpExchange exchange) throws IOException {
    boolean same = tag.equals(exchange.getRequestHeaders().getFirst("If-None-Match"));
    exchange.getResponseHeaders().set("ETag", tag);
    if (justModified) {
      exchange
          .getResponseHeaders()
          .set("Last-Modified", RFC_1123_DATE_TIME.format(ZonedDateTime.now(UTC)));
    }
    statuses.add(same ? 304 : 200);
    reply(exchange, same ? 304 : 200, same ? "" : value);
  }

  /** Fetches for a server that keeps what it is given. */
  private String fetch(OpenSource from) {
    Outcomes outcomes = Outcomes.of("a");
    from.fetch(
        new ForwardingBatch(outcomes) {
          @Override
          public Value held(int index) {
            return held;
          }
        });
    String got = outcomes.await().get(0);
    held = Value.wrap(got.getBytes(UTF_8));
    return got;
  }

  @Test
  void anEntryWhoseLeaseHasEndedIsRevalidatedAndAChangeIsSeen() {
    try (TestCache cache = new TestCache(source, since -> new CompletableFuture<>())) {
      assertThat(cache.get("a")).isEqualTo("old");
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("old");
      value = "new";
      tag = "\"b2\"";
      letTheBoundPass();

      assertThat(cache.get("a")).isEqualTo("new");
      assertThat(statuses).startsWith(200, 304).filteredOn(status -> status == 200).hasSize(2);
    }
  }

  @Test
  void aValueThatWasEvictedOrReplacedByAPeersIsFetchedWhole() {
    fetch(source);
    held = null;
    assertThat(fetch(source)).isEqualTo("old");
    held = Value.wrap("older".getBytes(UTF_8));

    assertThat(fetch(source)).isEqualTo("old");
    assertThat(statuses).containsExactly(200, 304, 200, 304, 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"W/\"a1\"", "\"0\""})
  void aWeakTagOrARowsVersionIsUsedOnlyIfAskedFor(String mayRepeat) {
    tag = mayRepeat;
    try (OpenSource lenient = backend.etags(Revalidation.ANY).openSource()) {
      List.of(source, source, lenient, lenient).forEach(this::fetch);
    }

    assertThat(statuses).containsExactly(200, 200, 200, 304);
  }

  @Test
  void aSecondWriteInTheSecondThatATagStandsForIsSeen() {
    justModified = true;
    fetch(source);
    value = "new";

    assertThat(fetch(source)).isEqualTo("new");
  }

  @Test
  void aTagLastsAMinuteAndNoneIsUsedOnceOneHasStoodForTwoValues() {
    AtomicLong seconds = new AtomicLong();
    EntityTags tags =
        new EntityTags("shop", Revalidation.STRONG, () -> SECONDS.toNanos(seconds.get()));
    Key kettle = Key.of("kettle");
    tags.remember(kettle, tag, new byte[] {1});
    seconds.set(60);
    assertThat(tags.find(kettle)).isNull();
    tags.remember(kettle, tag, new byte[] {1});
    assertThat(tags.find(kettle)).isNotNull();

    tags.remember(kettle, tag, new byte[] {2});

    assertThat(tags.find(kettle)).isNull();
  }
}
