package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a Redis client gets when the fleet has kinds of page. */
class KindsOfPageTest {
  private static final long MS = 1_000_000;

  private final Rig rig = new Rig();
  private RawClient client;

  @BeforeEach
  void start() throws IOException {
    rig.engine.setPageKinds(
        new PageKinds(
            List.of(
                PageKind.of("product", 150 * MS).withPriority(1).withOptional("slow", 80 * MS),
                PageKind.of("checkout", 300 * MS).withPriority(2).withDeadlineNanos(1000 * MS),
                PageKind.of("teaser", 50 * MS).withPriority(1).withDeadlineNanos(100 * MS),
                PageKind.of("crawler", 450 * MS))));
    client = rig.connect();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MGET", "TB.FRESH"})
  void aWholePageHasNilInItsKindsPlace(String command) throws IOException {
    for (int time = 0; time < 2; time++) {
      assertThat(client.call(command, "@product", "reviews:1", "slow:1", "slow:none"))
          .isEqualTo(asList(null, "one", "late", null));
    }
    assertThat(client.call(command, "@crawler")).isEqualTo(asList((Object) null));
  }

  @ParameterizedTest
  @CsvSource({"2, WHOLE", "2, IN-PLACE", "3, WHOLE"})
  void aThinPageSaysWhichKeysWereLeftOutAndNotWhichWereNotFound(String protocol, String errors)
      throws IOException {
    client.call("HELLO", protocol);
    client.call("TB.ERRORS", errors);
    rig.slow.hold();
    client.send(
        frame("PING")
            + frame("MGET", "@product", "slow:1", "reviews:none", "reviews:1", "slow:a \"b\"")
            + frame("PING"));
    rig.awaitSlowFetches(2);
    rig.time.advance(Duration.ofMillis(80));

    assertThat(client.read()).isEqualTo("+PONG");
    assertThat(client.read())
        .isEqualTo(
            asList("{\"1\":\"slow:1\",\"4\":\"slow:a \\\"b\\\"\"}", null, null, "one", null));
    assertThat(client.read()).isEqualTo("+PONG");

    rig.slow.release();
    assertThat(client.call("MGET", "@product", "slow:1")).isEqualTo(asList(null, "late"));
    assertThat(rig.slow.fetches).hasValue(2);
  }

  @Test
  void anOptionalBackendsErrorLeavesItsKeyOut() throws IOException {
    rig.slow.failWith("broken");
    assertThat(client.call("MGET", "@product", "reviews:1", "slow:1"))
        .isEqualTo(asList("{\"2\":\"slow:1\"}", "one", null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PING", "TB.BEGIN", "TB.BEGIN @product"})
  void aCommandThatNamesNoKindWaitsForOptionalParts(String first) throws IOException {
    client.call(first.split(" "));
    rig.slow.hold();
    client.send(frame("MGET", "reviews:1", "slow:1"));
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(300));
    rig.slow.release();
    assertThat(client.read()).isEqualTo(List.of("one", "late"));

    rig.slow.failWith("broken");
    assertThat(client.call("GET", "slow:2")).asString().startsWith("-BACKEND");
  }

  @Test
  void theRoundsOfAPageHaveTheKindThatBeganIt() throws IOException {
    String parent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    assertThat(client.call("TB.BEGIN", "@teaser", parent)).isEqualTo("+OK");
    assertThat(client.call("MGET", "@teaser", "reviews:1")).isEqualTo(asList(null, "one"));
    assertThat(client.call("MGET", "@checkout", "reviews:1"))
        .isEqualTo("-NOKIND the open page is of kind 'teaser'; begin it with TB.BEGIN @checkout");

    rig.slow.hold();
    client.send(frame("GET", "slow:1"));
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(90));
    assertThat(client.read()).asString().endsWith("deadline of 100 ms");
  }

  @ParameterizedTest
  @ValueSource(strings = {"MGET @prodcut reviews:1", "TB.FRESH @prodcut", "TB.BEGIN @prodcut"})
  void anUnknownKindGetsAnErrorThatListsTheKinds(String command) throws IOException {
    assertThat(client.call(command.split(" ")))
        .isEqualTo(
            "-NOKIND no kind of page is named 'prodcut'; the fleet file's pages lists product,"
                + " checkout, teaser, crawler");
    assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
  }

  @Test
  void aKindsLongerDeadlineDoesNotCutShortTheSameKindAheadOfIt() throws IOException {
    rig.slow.hold();
    client.send(frame("MGET", "@checkout", "slow:1") + frame("MGET", "@checkout", "slow:2"));
    rig.awaitSlowFetches(2);
    rig.time.advance(Duration.ofMillis(899));
    rig.slow.release();

    assertThat(client.read()).isEqualTo(asList(null, "late"));
    assertThat(client.read()).isEqualTo(asList(null, null));
  }

  @Test
  void aPipelinedPageIsAnsweredByItsKindsShorterDeadline() throws IOException {
    rig.slow.hold();
    client.send(frame("MGET", "@checkout", "slow:1") + frame("MGET", "@teaser", "slow:2"));
    rig.awaitSlowFetches(2);
    rig.time.advance(Duration.ofMillis(90));

    assertThat(client.read()).asString().contains("shorter deadline of a later lookup");
    assertThat(client.read()).asString().contains("deadline of 100 ms");
  }

  @Test
  void aKindsLongerDeadlineCountsAllTheTimeThatItsRequestLayUnread() throws IOException {
    rig.slow.hold();
    rig.unread = Duration.ofMillis(600);
    client.send(frame("MGET", "@checkout", "slow:1"));
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(300));

    assertThat(client.read()).asString().contains("deadline of 1000 ms");
  }

  @Test
  void anOverloadedServerRefusesMinorPagesWhole() throws IOException {
    rig.engine.gate().refused(rig.time.nanos());
    client.call("TB.ERRORS", "WHOLE");

    assertThat(client.call("MGET", "@crawler", "reviews:1")).asString().startsWith("-OVERLOADED");
    assertThat(rig.reviews.fetches).hasValue(0);
    assertThat(client.call("MGET", "@product", "reviews:1")).isEqualTo(asList(null, "one"));
  }

  @Test
  void aLaterRoundIsServedWhereANewPageIsRefused() throws IOException {
    rig.engine.addBackend(
        BackendSettings.of(
            "costly",
            batch -> {
              rig.time.pause(Duration.ofMillis(130));
              batch.failAll("it only takes time");
            }));
    Phaser gate = rig.addGate("gate");
    List<RawClient> costly = List.of(rig.connect(), rig.connect());
    RawClient newcomer = rig.connect();
    for (RawClient each : List.of(costly.get(0), costly.get(1), newcomer)) {
      each.call("GET", "reviews:1");
    }
    client.call("TB.BEGIN");
    client.call("GET", "reviews:1");
    rig.engine.gate().refused(rig.time.nanos());

    // The pages are read in one turn, and the two that start first make the others too old.
    rig.connect().send(frame("GET", "gate:1"));
    gate.arriveAndAwaitAdvance();
    costly.get(0).send(frame("GET", "costly:1"));
    costly.get(1).send(frame("GET", "costly:2"));
    client.send(frame("GET", "reviews:2"));
    newcomer.send(frame("GET", "slow:1"));
    gate.arriveAndAwaitAdvance();

    assertThat(client.read()).isEqualTo("two");
    assertThat(newcomer.read()).asString().startsWith("-OVERLOADED");
  }

  @Test
  void aPageThatGetsOnlyItsHitsIsThinAndNotFailed() throws IOException {
    AtomicInteger fetches = new AtomicInteger();
    rig.engine.addBackend(
        BackendSettings.of(
            "costly",
            batch -> {
              fetches.incrementAndGet();
              rig.time.pause(Duration.ofMillis(300));
            }));
    rig.engine.setPageKinds(
        new PageKinds(List.of(PageKind.of("product", 150 * MS).withOptional("costly", 80 * MS))));
    Phaser gate = rig.addGate("gate");
    List<RawClient> clients = List.of(client, rig.connect(), rig.connect());
    for (RawClient each : clients) {
      each.call("GET", "reviews:1");
    }

    // The pages are read in one turn, and the two that start first make the third too old.
    rig.connect().send(frame("GET", "gate:1"));
    gate.arriveAndAwaitAdvance();
    for (int i = 0; i < clients.size(); i++) {
      clients.get(i).send(frame("MGET", "@product", "reviews:1", "costly:" + i));
    }
    gate.arriveAndAwaitAdvance();
    await().until(() -> rig.engine.gate().isStrict(rig.time.nanos()));
    rig.time.advance(Duration.ZERO);

    for (int i = 0; i < clients.size(); i++) {
      assertThat(clients.get(i).read())
          .isEqualTo(asList("{\"2\":\"costly:" + i + "\"}", "one", null));
    }
    assertThat(fetches).hasValue(2);
  }

  @Test
  void theRoundsOfAPageShareItsWaitForAnOptionalBackend() throws IOException {
    client.call("TB.BEGIN", "@product");
    rig.slow.hold();
    client.send(frame("MGET", "@product", "slow:1"));
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(50));
    rig.slow.release();
    assertThat(client.read()).isEqualTo(asList(null, "late"));

    rig.slow.hold();
    client.send(frame("MGET", "@product", "slow:2"));
    rig.awaitSlowFetches(2);
    rig.time.advance(Duration.ofMillis(29));
    assertThat(rig.engine.measure().backends().get("slow").count(Counter.LEFT_OUT)).isZero();
    rig.time.advance(Duration.ofMillis(1));
    rig.slow.release();
    assertThat(client.read()).isEqualTo(asList("{\"1\":\"slow:2\"}", null));
  }

  @Test
  void aPageOfAnUnknownKindFailsNoOtherKind() throws IOException {
    assertThat(client.call("MGET", "@typo", "reviews:1")).asString().startsWith("-NOKIND");
    assertThat(rig.engine.measure().allFailedPages()).isZero();
    assertThat(rig.server.clients().unknownKinds()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMajorPageGoesBeforeABacklogOfOtherPages(boolean overHttp) throws IOException {
    List<String> fetched = new CopyOnWriteArrayList<>();
    rig.engine.addBackend(
        BackendSettings.of(
            "log",
            batch -> {
              fetched.add(new String(batch.keys().get(0).toBytes(), UTF_8));
              batch.answer(0, Value.NOT_FOUND);
            }));
    List<RawClient> crowd = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      crowd.add(rig.connect());
      crowd.get(i).call("PING");
    }
    String body = "{\"keys\":[\"log:major\"],\"kind\":\"checkout\"}";
    String post = "POST /v1/page HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n";
    try (var unused = rig.holdLoops()) {
      for (int i = 0; i < crowd.size(); i++) {
        crowd.get(i).send(frame("MGET", "@product", "log:" + i));
      }
      client.send(overHttp ? post + body : frame("MGET", "@checkout", "log:major"));
    }
    await().until(() -> fetched.size() == 41);
    assertThat(fetched.indexOf("major")).isLessThan(16);
  }
}
