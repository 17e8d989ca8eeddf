package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.internal.stats.Counter;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommandsTest {
  private final Rig rig = new Rig();
  private final RawClient client = rig.connect();

  CommandsTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void anMgetIsOnePageOfHitsAndMissesInOrder() throws IOException {
    assertThat(client.call("GET", "reviews:2")).isEqualTo("two");
    assertThat(client.call("mget", "reviews:1", "reviews:2", "reviews:3", "slow:1", "reviews:1"))
        .isEqualTo(Arrays.asList("one", "two", null, "late", "one"));
    assertThat(client.call("MGET", "reviews:3", "reviews:1")).isEqualTo(Arrays.asList(null, "one"));
    assertThat(rig.reviews.fetches).hasValue(3);
    await().until(() -> rig.engine.measure().pages().sum() == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 10, 16_370, 16_384, 300_000, 1 << 20, 5 << 20})
  void keysAndValuesAreAnyBytesWhetherCachedOrTooLargeToBe(int size) throws IOException {
    byte[] value = new byte[size];
    new Random(size).nextBytes(value);
    String key = "a:b\r\n\0\377";
    rig.reviews.put(Key.wrap(key.getBytes(ISO_8859_1)), value);
    rig.time.advance(Duration.ofSeconds(1));
    String expected = new String(value, ISO_8859_1);
    for (int i = 0; i < 2; i++) {
      assertThat(client.call("MGET", "reviews:" + key, "reviews:1", "reviews:" + key))
          .isEqualTo(List.of(expected, "one", expected));
    }
  }

  @Test
  void aFailedLookupIsAnErrorOfOneLineAndItsSiblingsAreServed() throws IOException {
    rig.slow.failWith("disk\r\n+OK on fire");
    assertThat(client.call("MGET", "slow:1", "reviews:1", "no\r\npe:1", "bare"))
        .asInstanceOf(LIST)
        .satisfiesExactly(
            item -> assertThat(item).asString().startsWith("-BACKEND").endsWith("on fire"),
            item -> assertThat(item).isEqualTo("one"),
            item -> assertThat(item).isEqualTo("-NOBACKEND no backend is named 'no  pe'"),
            item -> assertThat(item).asString().startsWith("-NOBACKEND a key starts with"));
  }

  @Test
  void aLookupPastItsDeadlineIsAnError() throws IOException {
    rig.slow.hold();
    client.send(frame("GET", "slow:1"));
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(500));
    assertThat(client.read()).asString().startsWith("-TIMEOUT");
    await().until(() -> rig.engine.measure().failedPages() == 1);
  }

  @Test
  void aValueWhoseLeaseRanOutDuringAPauseIsNotSent() throws IOException {
    client.call("GET", "reviews:1");
    rig.slow.hold();
    client.send(frame("GET", "slow:1") + frame("MGET", "reviews:1", "reviews:1"));
    client.send(frame("GET", "slow:2"));
    rig.awaitSlowFetches(2);
    rig.time.pause(Duration.ofSeconds(3));
    rig.slow.release();
    rig.time.advance(Duration.ZERO);
    assertThat(client.read()).asString().startsWith("-TIMEOUT");
    assertThat(client.read())
        .asInstanceOf(LIST)
        .hasSize(2)
        .allSatisfy(item -> assertThat(item).asString().startsWith("-TIMEOUT"));
  }

  @Test
  void pipelinedPagesRunTogetherReplyInOrderAndCountTheWaitAsTheConnections() throws IOException {
    client.call("GET", "reviews:1");
    rig.slow.hold();
    client.send(frame("GET", "slow:1") + frame("GET", "reviews:1") + "PING\r\nGET slow:2\r\n");
    rig.awaitSlowFetches(2);
    rig.time.advance(Duration.ofMillis(200));
    rig.slow.release();
    assertThat(Arrays.asList(client.read(), client.read(), client.read(), client.read()))
        .containsExactly("late", "one", "+PONG", null);
    assertThat(rig.server.clients().pipelineWaitNanos()).isEqualTo(200_000_000);
    await().until(() -> rig.engine.measure().pages().sum() == 4);
    var measured = rig.engine.measure();
    assertThat(measured.blockedOutside().sum()).isZero();
    assertThat(measured.backends().get("slow").count(Counter.SLOW_PAGES_ON_SHARED_CONNECTIONS))
        .isOne();
  }

  @Test
  void aReplyKeepsTheProtocolThatItsCommandWasSentIn() throws IOException {
    rig.slow.hold();
    client.send("GET slow:9\r\nHELLO 3\r\nGET slow:8\r\nQUIT\r\n");
    rig.awaitSlowFetches(2);
    rig.slow.release();
    assertThat(new String(client.socket.getInputStream().readAllBytes(), UTF_8))
        .startsWith("$-1\r\n%7\r\n")
        .endsWith("_\r\n+OK\r\n");
  }

  @Test
  void aClientCanSkipTheCacheAndDropAKey() throws IOException {
    client.call("MGET", "reviews:1", "reviews:2");
    rig.reviews.putUnannounced(Key.of("1"), "uno".getBytes(UTF_8));
    rig.reviews.putUnannounced(Key.of("2"), "dos".getBytes(UTF_8));
    rig.time.advance(Duration.ofMillis(1));
    assertThat(client.call("MGET", "reviews:1", "reviews:2")).isEqualTo(List.of("one", "two"));
    assertThat(client.call("TB.FRESH", "reviews:1")).isEqualTo(List.of("uno"));
    assertThat(client.call("TB.DROP", "reviews:2", "nope:1")).asString().startsWith("-NOBACKEND");
    assertThat(client.call("TB.DROP", "reviews:2")).isEqualTo("+OK");
    rig.time.advance(Duration.ofMillis(1));
    assertThat(client.call("GET", "reviews:2")).isEqualTo("dos");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "sku*", "*:de", "user:*:cart", "{sku17}:*", "sku*:de", "*de", "2*3"})
  void aDropThatLooksLikeARedisPatternDropsThatKeyAloneAndSaysSo(String key) throws IOException {
    assertThat(client.call("GET", "reviews:" + key)).isNull();
    rig.reviews.putUnannounced(Key.of(key), "new".getBytes(UTF_8));
    assertThat(client.call("TB.DROP", "reviews:1", "reviews:" + key))
        .asString()
        .startsWith("-NOPATTERN 'reviews:" + key + "'")
        .contains("reviews:{}*");
    rig.time.advance(Duration.ofMillis(1));
    assertThat(client.call("GET", "reviews:" + key)).isEqualTo("new");
    assertThat(client.call("TB.DROP", "reviews:{}*", "reviews:{a}*")).isEqualTo("+OK");
  }

  @Test
  void severalRoundsCanBeOnePage() throws IOException {
    client.send("TB.BEGIN\r\nGET reviews:1\r\nMGET reviews:2 slow:1\r\nTB.END 12.5\r\n");
    assertThat(List.of(client.read(), client.read(), client.read(), client.read()))
        .containsExactly("+OK", "one", List.of("two", "late"), "+OK");
    assertThat(rig.engine.measure().pages().sum()).isEqualTo(1);
    assertThat(rig.engine.measure().blockedOutside().sum()).isEqualTo(1);
  }

  @Test
  void aPageThatIsNeverEndedDoesNotSwallowLaterOnes() throws IOException {
    client.call("TB.BEGIN");
    client.call("GET", "reviews:1");
    rig.time.advance(Rig.LIMITS.patience().plusSeconds(1));
    client.call("GET", "reviews:1");
    await().until(() -> rig.engine.measure().pages().sum() == 2);
  }

  @Test
  void thePageOfAClientThatGaveUpIsStillBlamed() throws IOException {
    rig.slow.hold();
    client.send(frame("GET", "slow:1"));
    rig.awaitSlowFetches(1);
    client.socket.setSoLinger(true, 0);
    client.close();
    await().until(() -> rig.server.clients().connections() == 0);
    rig.time.advance(Duration.ofMillis(500));
    await().until(() -> rig.engine.measure().failedPages() == 1);
  }

  @Test
  void aClientThatHasFinishedSendingStillGetsItsReplies() throws IOException {
    rig.slow.hold();
    client.send("GET slow:1\n");
    client.socket.shutdownOutput();
    rig.awaitSlowFetches(1);
    rig.slow.release();
    assertThat(client.read()).isEqualTo("late");
    assertThat(client.atEnd()).isTrue();
  }

  @Test
  void stoppingAnswersThePagesInFlight() throws Exception {
    rig.slow.hold();
    client.send(frame("GET", "slow:1"));
    rig.awaitSlowFetches(1);
    rig.sidecar.drain();
    rig.slow.release();
    assertThat(client.read()).isEqualTo("late");
    assertThat(client.atEnd()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "HELLO|[server, tailblame, version, 7.2.0, proto, :2",
        "HELLO 2|[server, tailblame, version, 7.2.0, proto, :2",
        "HELLO 3 SETNAME shop|[server, tailblame, version, 7.2.0, proto, :3",
        "HELLO 4|-NOPROTO",
        "HELLO 3 AUTH|-ERR Syntax error",
        "CLIENT SETINFO lib-name x|+OK",
        "CLIENT TRACKING on|-ERR a client-side cache",
        "SELECT 0|+OK",
        "SELECT 1|-ERR DB index",
        "ping hello|hello",
        "CONFIG GET save|[]",
        "AUTH guess|-ERR AUTH was called",
        "GET|-ERR wrong number of arguments for 'get'",
        "SET reviews:1 x|-ERR writes go to the backend",
        "DEL reviews:1|-ERR writes go to the backend",
        "TB.END soon|-ERR TB.END takes",
        "SUBSCRIBE news|-ERR unknown command 'SUBSCRIBE'"
      })
  void housekeepingIsAnsweredAndLeavesTheConnectionUsable(String command, String start)
      throws IOException {
    assertThat(client.call(command.split(" "))).asString().startsWith(start);
    assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
  }

  @Test
  void withASecretNothingIsReadOrDroppedWithoutIt() throws IOException {
    String secret = "0123456789abcdef";
    try (Rig guarded = new Rig(Security.withSecret(secret), Rig.LIMITS)) {
      RawClient stranger = guarded.connect();
      for (String command : List.of("GET reviews:1", "TB.DROP reviews:1", "INFO", "HELLO 3")) {
        assertThat(stranger.call(command.split(" "))).asString().startsWith("-NOAUTH");
      }
      assertThat(stranger.call("AUTH", secret + "0")).asString().startsWith("-WRONGPASS");
      assertThat(stranger.call("HELLO", "3", "AUTH", secret, "")).asString().startsWith("-WRONG");
      assertThat(stranger.call("GET", "reviews:1")).asString().startsWith("-NOAUTH");
      assertThat(guarded.reviews.fetches).hasValue(0);
      assertThat(stranger.call("AUTH", secret)).isEqualTo("+OK");
      assertThat(stranger.call("GET", "reviews:1")).isEqualTo("one");
    }
  }
}
