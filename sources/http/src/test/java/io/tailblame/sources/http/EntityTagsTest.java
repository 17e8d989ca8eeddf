package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** With no feed, a source asks whether the value that its server holds has changed. */
class EntityTagsTest {
  private final List<Integer> statuses = new CopyOnWriteArrayList<>();
  private volatile String value = "old";
  private volatile String tag = "\"a1\"";
  private volatile boolean justModified;
  private volatile Value held;

  @AutoClose private final Service service = new Service();
  private final String url = service.on("/v/", this::serve) + "{key}";
  @AutoClose private final OpenSource source = HttpBackend.at(url).etags(true).openSource();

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
          public long maxAgeNanos() {
            return SECONDS.toNanos(1);
          }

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

  @Test
  void byDefaultATagThatRepeatsHidesNoWrite() {
    try (OpenSource usual = HttpBackend.at(url).openSource()) {
      fetch(usual);
      value = "new";

      assertThat(fetch(usual)).isEqualTo("new");
    }
  }

  @Test
  void aFreshReadSendsNoTag() {
    try (Tailblame tailblame = Tailblame.builder().capacityBytes(1 << 23).build()) {
      BackendCache<String> cache = tailblame.backend("b", Codec.utf8()).buildOn(source);
      eventually().ignoreExceptions().until(() -> cache.get("a").isPresent());
      value = "new";

      assertThat(
              eventually().ignoreExceptions().until(() -> cache.getFresh("a"), Optional::isPresent))
          .hasValue("new");
    }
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
    EntityTags tags = new EntityTags("shop", true, () -> SECONDS.toNanos(seconds.get()));
    Key kettle = Key.of("kettle");
    tags.remember(kettle, tag, new byte[] {1});
    seconds.set(60);
    assertThat(tags.find(kettle)).isNull();
    tags.remember(kettle, tag, new byte[] {1});
    assertThat(tags.find(kettle)).isNotNull();

    tags.remember(kettle, tag, new byte[] {2});

    assertThat(tags.find(kettle)).isNull();
  }

  @Test
  void manyBackendsShareOneBoundAndNoTags() {
    AtomicReferenceArray<EntityTags.Tagged> slots = new AtomicReferenceArray<>(1024);
    List<Key> keys = IntStream.range(0, 1000).mapToObj(i -> Key.of("k" + i)).toList();
    Map<String, EntityTags> backends = new HashMap<>();
    for (int i = 0; i < 20; i++) {
      String name = "shop" + i;
      backends.put(name, new EntityTags(name, true, () -> 0, slots));
      keys.forEach(key -> backends.get(name).remember(key, name, new byte[0]));
    }

    List<Boolean> areOwn = new ArrayList<>();
    backends.forEach(
        (name, tags) ->
            keys.stream()
                .map(tags::find)
                .filter(Objects::nonNull)
                .forEach(it -> areOwn.add(it.tag().equals(name))));

    assertThat(areOwn).hasSizeBetween(1000, 1024).containsOnly(true);
  }
}
