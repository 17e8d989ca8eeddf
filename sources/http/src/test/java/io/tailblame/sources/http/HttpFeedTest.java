package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.TestCache;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpFeedTest {
  private static final String DOUBTED = "doubtful: " + NOT_FOUND;

  private record Replica(Map<String, String> headers, String value) {}

  private final Map<String, String> values = new ConcurrentHashMap<>(Map.of("7", "old"));
  private volatile ChangeEndpoint changes = Service.settledLog();
  private volatile Replica lagging;

  @AutoClose private final Service service = new Service();
  private final String feedUrl = service.feedOn("/changes", () -> changes);
  private final HttpBackend backend =
      HttpBackend.at(service.on("/v/", this::serveValue) + "{key}").feedUrl(feedUrl + "?team=a");
  @AutoClose private final OpenSource source = backend.openSource();
  @AutoClose private final OpenFeed feed = backend.openFeed();

  @Test
  void namesChangesInPiecesAndStartsAfreshAfterARestart() {
    FeedReader reader = FeedReader.caughtUp(feed);
    changes.committed("a b+é\n");
    changes.committed("");
    assertThat(reader.catchUp()).containsExactly("", "a b+é\n");
    IntStream.range(0, 20_000).forEach(i -> changes.committed("k" + i));
    assertThat(reader.catchUp()).hasSize(20_000);
    changes = Service.settledLog();
    assertThat(reader.catchUp()).containsExactly(EVERYTHING);
  }

  @Test
  void getsPastAFullReplyOfTheLongestKeys() {
    FeedReader reader = FeedReader.caughtUp(feed);
    String filler = "é".repeat(Key.MAX_BYTES / 2 - 2);
    IntStream.range(0, Changes.MAX_KEYS).forEach(i -> changes.committed(i + filler));
    changes.committed("too long to look up".repeat(1 << 20));
    assertThat(reader.catchUp()).hasSize(Changes.MAX_KEYS);
  }

  @Test
  void writesAreSeenAndTheRestStaysCached() {
    try (OpenSource trusting = backend.trust404(true).openSource();
        TestCache cache = new TestCache(trusting, feed)) {
      cache.awaitCached(Map.of("7", "old", "8", NOT_FOUND));
      cache.awaitRenewal("8");
      write("7", "new");
      write("8", "new");
      letTheBoundPass();
      assertThat(cache.get("7")).isEqualTo("new");
      assertThat(cache.get("8")).isEqualTo("new");
      cache.awaitRenewal("7");
    }
  }

  @Test
  void aFalse404ThatHasBothHeadersEndsWithItsFault() {
    try (TestCache cache = new TestCache(source, feed)) {
      values.put("1", "one");
      cache.awaitRenewal("1");
      values.remove("7");
      assertThat(cache.get("7")).isEqualTo(NOT_FOUND);

      values.put("7", "old");
      letTheBoundPass();

      assertThat(cache.get("7")).isEqualTo("old");
    }
  }

  @Test
  void whatALaggingReplicaReturnsIsRefused() {
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitRenewal("7");
      lagging = new Replica(changes.headersFor("7"), "old");
      write("7", "new");
      letTheBoundPass();
      TestCache.eventually()
          .until(
              () -> {
                String outcome = cache.tryGet("7");
                assertThat(outcome).startsWith("failed: ");
                return outcome.contains("does not cover the feed's");
              });
      lagging = null;
      assertThat(cache.get("7")).isEqualTo("new");
    }
  }

  @Test
  void whileTheFeedIsSilentAReplicaBehindAnEarlierAnswerIsRefused() {
    try (OpenFeed silent = backend.feedUrl(service.on("/silent", x -> {})).openFeed();
        TestCache cache = new TestCache(source, silent)) {
      Replica replica = new Replica(changes.headersFor("7"), "old");
      write("7", "new");
      assertThat(cache.get("8")).isEqualTo(NOT_FOUND);
      lagging = replica;
      assertThat(cache.tryGet("7")).startsWith("failed: ").contains("an earlier answer's");
      lagging = null;
      assertThat(cache.get("7")).isEqualTo("new");
    }
  }

  @Test
  void whileTheRelaysAreSilentTheServiceIsAskedHowFarItsLogHasGot() {
    try (TestCache cache = new TestCache(source, since -> new CompletableFuture<>())) {
      lagging = new Replica(changes.headersFor("7"), "old");
      write("7", "new");
      TestCache.eventually().until(() -> cache.tryGet("7").contains("does not cover"));
      lagging = null;
      assertThat(cache.get("7")).isEqualTo("new");
    }
  }

  @Test
  void aCopyThatHasLaggedIsNotBelievedWhileNothingGivesTheHead() {
    String down = service.on("/down", exchange -> reply(exchange, 503, ""));
    try (OpenSource blind = backend.feedUrl(down).openSource();
        TestCache cache = new TestCache(blind, since -> new CompletableFuture<>())) {
      Replica behind = new Replica(changes.headersFor("7"), "old");
      write("7", "second");
      letTheBoundPass();
      assertThat(cache.get("8")).as("no copy has lagged yet").isEqualTo(NOT_FOUND);
      lagging = behind;
      assertThat(cache.tryGet("7")).startsWith("failed: ");

      lagging = new Replica(changes.headersFor("7"), "second");
      write("7", "third");
      TestCache.eventually().until(() -> cache.tryGet("7").contains("a copy that lags"));
    }
  }

  @Test
  void aServiceThatIsApartFromItsFeedIsNotBelievedWhileNothingGivesTheHead() {
    try (Service primary = new Service()) {
      backend.feedUrl(primary.on("/down", exchange -> reply(exchange, 503, "")));
      try (OpenSource apart = backend.openSource();
          OpenSource declared = backend.readsPrimary(true).openSource();
          TestCache doubting = new TestCache(apart, since -> new CompletableFuture<>());
          TestCache trusting = new TestCache(declared, since -> new CompletableFuture<>())) {
        letTheBoundPass();

        assertThat(doubting.tryGet("7")).startsWith("failed: ");
        assertThat(trusting.get("7")).isEqualTo("old");
      }
    }
  }

  @Test
  void aFeedThatIsTurnedOffAgesNoValue() {
    try (OpenSource unfollowed = backend.readsPrimary(false).openSource()) {
      assertThat(Outcomes.of("7").from(unfollowed)).containsExactly("old");
      assertThat(unfollowed.asOfNanos(5)).isEqualTo(5);
    }
  }

  @Test
  void whatSuchACopyGaveIsNoHitForLongUnlessTheFeedVouchesForIt() {
    long secondAgoNanos = Clock.SYSTEM.nanos() - 1_000_000_000;
    Replica behind = new Replica(changes.headersFor("7"), "old");
    write("7", "second");
    assertThat(Outcomes.of("7").from(source)).containsExactly("second");
    assertThat(source.asOfNanos(secondAgoNanos)).isEqualTo(secondAgoNanos);

    lagging = behind;
    assertThat(Outcomes.of("7").from(source)).singleElement().asString().startsWith("failed: ");
    assertThat(source.asOfNanos(secondAgoNanos)).isLessThan(secondAgoNanos - 1_000_000_000);
  }

  @Test
  void afterACopyHasLaggedAFreshReadIsServedByThePrimaryAndNeverByACopyThatIsBehind() {
    try (Tailblame tailblame = Tailblame.builder().capacityBytes(1 << 23).build()) {
      BackendCache<String> cache = tailblame.backend("b", Codec.utf8()).feed(feed).buildOn(source);
      Replica behind = new Replica(changes.headersFor("7"), "old");
      write("7", "second");
      Outcomes.of("7").from(source);
      lagging = behind;
      assertThat(Outcomes.of("7").from(source).get(0)).contains("does not cover");

      lagging = null;
      TestCache.eventually()
          .ignoreExceptions()
          .until(() -> cache.getFresh("7"), Optional.of("second")::equals);

      lagging = new Replica(changes.headersFor("7"), "second");
      write("7", "third");
      assertThatThrownBy(() -> cache.getFresh("7")).hasMessageContaining("backend b");
    }
  }

  @Test
  void aKeyThatWasAnnouncedBeforeItsCommitIsNotRenewedUntilItSettles() {
    FeedReader reader = FeedReader.caughtUp(source.follow(feed));
    changes.changed("7");
    assertThat(Outcomes.of("7").from(source)).containsExactly("expiring: old");

    TestCache.eventually()
        .until(
            () -> {
              changes.changed("7");
              reader.catchUp();
              return Outcomes.of("7", "8").from(source);
            },
            List.of("expiring: old", DOUBTED)::equals);
  }

  @Test
  void aProvisionalValueIsNotRenewedIfItsKeySettlesWhileTheReplyIsOnItsWay() throws IOException {
    FeedReader reader = FeedReader.caughtUp(source.follow(feed));
    changes.changed("7");
    TestCache.eventually().until(() -> Outcomes.of("8").from(source), List.of(DOUBTED)::equals);
    changes.committed("held");
    reader.catchUp();
    CompletableFuture<HttpExchange> held = new CompletableFuture<>();
    service.on("/v/held", held::complete);
    Outcomes slow = Outcomes.of("held");
    source.fetch(slow);
    changes.headersFor("held").forEach(held.join().getResponseHeaders()::set);

    letTheBoundPass();
    reply(held.join(), 200, "read before the commit");

    assertThat(slow.await()).containsExactly("expiring: read before the commit");
  }

  @Test
  void theServiceIsToldTheHighestPositionSeenAndAnswersMayOvertakeEachOther() throws IOException {
    Position start = Protocol.position(changes.batchHeaders().get(Protocol.POSITION_HEADER));
    CompletableFuture<HttpExchange> held = new CompletableFuture<>();
    service.on("/v/held", held::complete);
    Outcomes slow = Outcomes.of("held").after(start);
    source.fetch(slow);
    HttpExchange overtaken = held.join();
    changes.headersFor("held").forEach(overtaken.getResponseHeaders()::set);
    write("7", "new");
    assertThat(Outcomes.of("7").after(start).from(source)).containsExactly("new");
    reply(overtaken, 200, "slow");
    assertThat(slow.await()).containsExactly("slow");

    Outcomes.of("8").after(start).from(source);
    assertThat(service.requests.get(2).getRequestHeaders().getFirst(Protocol.NOT_BEFORE_HEADER))
        .isEqualTo(changes.batchHeaders().get(Protocol.POSITION_HEADER));
  }

  @Test
  void aServiceThatRestartsUnseenByItsFeedIsServedButNotRenewed() {
    ChangeEndpoint beforeRestart = changes;
    String stuckUrl = service.feedOn("/stuck", () -> beforeRestart);
    try (OpenFeed stuck = backend.feedUrl(stuckUrl).openFeed();
        TestCache cache = new TestCache(source, stuck)) {
      cache.awaitRenewal("7");
      changes = Service.settledLog();
      write("8", "first");
      assertThat(cache.get("8")).isEqualTo("first");
      write("8", "second");
      letTheBoundPass();
      assertThat(cache.get("8")).isEqualTo("second");
    }
  }

  @Test
  void aReplicaThatIsStillInTheEpochBeforeIsRefused() {
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitRenewal("7");
      lagging = new Replica(changes.headersFor("7"), "old");
      changes = Service.settledLog();
      write("7", "new");
      letTheBoundPass();
      assertThat(cache.tryGet("7")).startsWith("failed: ");
    }
  }

  @Test
  void aLogThatGoesBackInItsEpochIsRefusedWithTheFixAndANewEpochIsServed() {
    Map<String, String> backup = changes.headersFor("7");
    Position restored = Protocol.position(backup.get(Protocol.POSITION_HEADER));
    write("7", "lost");
    assertThat(Outcomes.of("7").after(restored).from(source)).containsExactly("lost");
    lagging = new Replica(backup, "old");
    assertThat(Outcomes.of("7").after(restored).from(source).get(0))
        .startsWith("failed: ")
        .contains("new epoch");
    lagging = new Replica(Service.settledLog().headersFor("7"), "old");
    assertThat(Outcomes.of("7").after(restored).from(source)).containsExactly("expiring: old");
  }

  @Test
  void anotherSpellingIsRefusedEvenWhenNotFound() {
    String refused = "failed: the service spells this key another way; use its spelling";
    assertThat(Outcomes.of("7", "07", "08").from(source)).containsExactly("old", refused, refused);
  }

  @Test
  void anAnswerThatProvesNothingIsRefused() {
    String plain = service.on("/plain/", x -> reply(x, 200, "tailblame-batch/1\n200 1 a\nv\n"));
    try (OpenSource unproved =
        HttpBackend.at(plain + "{key}").batchUrl(plain).feedUrl(feedUrl).openSource()) {
      String refused = "failed: a service with a feed must send Tailblame-Position";
      assertThat(Outcomes.of("a").from(unproved)).containsOnly(refused);
      assertThat(Outcomes.of("a", "b").from(unproved)).containsOnly(refused);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html>\n",
        "tailblame-changes/2 current 1:6 0\n",
        "tailblame-changes/1 current 1:7 2\na\n",
        "tailblame-changes/1 current 1:6 1\nab",
        "tailblame-changes/1 current 1:6 1\na+b\n",
        "tailblame-changes/1 current 1:4 0\n",
        "tailblame-changes/1 more 1:5 0\n"
      })
  void aDoubtfulReplyIsNoEvidence(String body) {
    assertThatThrownBy(() -> parse(new Position(1, 5), body)).isInstanceOf(Refusal.class);
  }

  @Test
  void eitherLineEndWillDo() throws Refusal {
    String body = "tailblame-changes/1 current 1:6 1\r\na%2fb\r\n";
    assertThat(parse(new Position(1, 5), body).keys()).containsExactly(Key.of("a/b"));
  }

  static Changes parse(Position since, String body) throws Refusal {
    FeedReply reply = new FeedReply(since, new Allowance());
    reply.read(ISO_8859_1.encode(body));
    return reply.end();
  }

  private void write(String key, String value) {
    values.put(key, value);
    changes.committed(key);
  }

  private void serveValue(HttpExchange exchange) throws IOException {
    String id = String.valueOf(Integer.parseInt(key(exchange)));
    Replica replica = lagging;
    Replica read = replica == null ? new Replica(changes.headersFor(id), values.get(id)) : replica;
    read.headers().forEach(exchange.getResponseHeaders()::set);
    reply(exchange, read.value() == null ? 404 : 200, read.value() == null ? "" : read.value());
  }
}
