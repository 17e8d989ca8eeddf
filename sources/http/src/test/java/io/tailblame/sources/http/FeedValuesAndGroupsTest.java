package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedValuesAndGroupsTest {
  private record Row(long version, String text) {}

  private final ChangeEndpoint changes = Service.settledLog();
  private volatile Row row = new Row(1, "first");

  @AutoClose private final Service service = new Service();
  private final HttpBackend backend =
      HttpBackend.at(service.on("/v/", this::serve) + "{key}")
          .feedUrl(service.feedOn("/changes", () -> changes));
  @AutoClose private final OpenSource source = backend.openSource();
  @AutoClose private final OpenFeed feed = backend.openFeed();

  /** Gives every key the one row, or fails if there is none. */
  private void serve(HttpExchange exchange) throws IOException {
    changes.headersFor(key(exchange)).forEach(exchange.getResponseHeaders()::set);
    Row read = row;
    if (read == null) {
      reply(exchange, 500, "");
    } else {
      exchange.getResponseHeaders().set(ChangeEndpoint.VERSION_HEADER, "" + read.version());
      reply(exchange, 200, read.text());
    }
  }

  private static Changes parse(String line) throws Refusal {
    return HttpFeedTest.parse(
        new Position(1, 5), "tailblame-changes/1 current 1:6 1\n" + line + "\n");
  }

  @Test
  void aServerThatHoldsAKeyTakesItsNewValueWithNoFetch() {
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitRenewal("a b");
      row = null;
      changes.committed("a b", 2, "second\né".getBytes(UTF_8));
      letTheBoundPass();

      assertThat(cache.get("a b")).isEqualTo("second\né");
    }
  }

  @Test
  void aValueThatIsLoggedAfterALaterWriteIsNotServed() {
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitRenewal("a");
      row = new Row(3, "third");
      changes.committed("a");
      changes.committed("a", 2, "second".getBytes(UTF_8));
      letTheBoundPass();

      assertThat(cache.get("a")).isEqualTo("third");
    }
  }

  @Test
  void aGroupsChangeReachesEachOfItsKeys() {
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("{kettle}:de", "first", "{kettle}:fr", "first"));
      row = new Row(2, "second");
      changes.committed("{kettle}*");
      letTheBoundPass();

      assertThat(Stream.of("{kettle}:de", "{kettle}:fr").map(cache::get)).containsOnly("second");
    }
  }

  @Test
  void aReaderThatDoesNotAskForValuesGetsOnlyKeys() {
    String start = changes.batchHeaders().get(Protocol.POSITION_HEADER);
    changes.committed("a", 2, "v".getBytes(UTF_8));

    assertThat(changes.reply(start, null)).endsWith(" 1\na\n");
    assertThat(changes.reply(start, "values")).endsWith(" 1\na v=2 dg==\n");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "16384, 1", "16385, 0", "1000000, 0"})
  void aValueThatIsTooLongToCarryStillNamesItsKey(int size, int carried) throws Refusal {
    Changes read = parse("a v=2 " + Base64.getEncoder().encodeToString(new byte[size]));

    assertThat(read.keys()).containsExactly(Key.of("a"));
    assertThat(read.values()).hasSize(carried).allMatch(each -> each.value().sizeBytes() == size);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tea pot", "size 2 pots", "a v=2", "a v=-1 dg==", "a v=2 d g"})
  void aLineThatMayBeAnUnescapedKeyIsRefused(String line) {
    assertThatThrownBy(() -> parse(line)).isInstanceOf(Refusal.class);
  }

  @Test
  void aBatchsRecordMayGiveAVersion() throws Refusal {
    List<Item> items = Job.of(Outcomes.of("a", "b")).items();
    List<Long> versions = new ArrayList<>();
    new BatchReader(
            new HashMap<>(Map.of("a", items.get(0), "b", items.get(1))),
            new Body(new Allowance(), new Tally(new Allowance())),
            (item, value) -> versions.add(value.version()))
        .read(UTF_8.encode("tailblame-batch/1\n200 1 a v=7\nx\n200 1 b\ny\n"));

    assertThat(versions).containsExactly(7L, Value.NO_VERSION);
  }
}
