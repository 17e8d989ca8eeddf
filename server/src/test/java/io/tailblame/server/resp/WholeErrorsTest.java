package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** By default, no error is ever sent inside an array. */
class WholeErrorsTest {
  private static final Limits SMALL_REPLIES = new Limits(100, 1000, 1 << 20, Rig.LIMITS.patience());

  private final Rig rig = new Rig(Security.NONE, SMALL_REPLIES, 1, MgetErrors.WHOLE);
  private final RawClient client = rig.connect();

  WholeErrorsTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "MGET, slow:1, BACKEND",
    "TB.FRESH, slow:1, BACKEND",
    "MGET, nope:1, NOBACKEND",
    "MGET, bare, NOBACKEND",
    "MGET, reviews:big, TOOLARGE",
    "TB.FRESH, reviews:big, TOOLARGE"
  })
  void oneFailedKeyMakesTheReplyOneErrorThatNamesTheCauseAndTheKey(
      String command, String key, String cause) throws IOException {
    rig.slow.failWith("it is down");
    rig.reviews.put("big", "v".repeat(2000));
    rig.time.advance(Duration.ofSeconds(1));
    for (int pages = 0; pages < 2; pages++) { // The other keys miss, and then hit.
      assertThat(client.call(command, "reviews:1", key, "reviews:2"))
          .asString()
          .startsWith("-" + cause + " ")
          .endsWith("(key '" + key + "')");
    }
    assertThat(client.call("MGET", "reviews:2", "reviews:9")).isEqualTo(Arrays.asList("two", null));
    await().until(() -> rig.engine.measure().failedPages() == 2);
  }

  @Test
  void aTimeoutAndAReplyThatWentStaleBehindItAreOneErrorEach() throws IOException {
    client.call("GET", "reviews:1");
    rig.slow.hold();
    client.send(frame("MGET", "reviews:1", "slow:1") + frame("MGET", "reviews:1", "reviews:1"));
    client.send(frame("GET", "slow:2"));
    rig.awaitSlowFetches(2);
    rig.time.pause(Duration.ofSeconds(3));
    rig.time.advance(Duration.ZERO);
    assertThat(client.read()).asString().startsWith("-TIMEOUT").endsWith("(key 'slow:1')");
    assertThat(client.read()).asString().startsWith("-TIMEOUT the reply was held up");
    assertThat(client.read()).asString().startsWith("-TIMEOUT");
  }

  @Test
  void aKeyThatHoldsALineBreakCannotAddAReply() throws IOException {
    rig.slow.failWith("it is down");
    assertThat(client.call("MGET", "slow:\r\n+OK")).asString().endsWith("(key 'slow:  +OK')");
    assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
  }

  @Test
  void aConnectionChoosesForItselfAloneAndOnlyForItsLaterCommands() throws IOException {
    rig.slow.hold();
    String page = "MGET slow:1 nope:1\r\n";
    client.send(page + "tb.errors in-place\r\n" + page + "TB.ERRORS WHOLE\r\n" + page);
    rig.awaitSlowFetches(1);
    rig.slow.release();
    assertThat(client.read()).asString().startsWith("-NOBACKEND");
    assertThat(client.read()).isEqualTo("+OK");
    assertThat(client.read()).isEqualTo(List.of("late", "-NOBACKEND no backend is named 'nope'"));
    assertThat(client.read()).isEqualTo("+OK");
    assertThat(client.read()).asString().startsWith("-NOBACKEND");

    client.call("TB.ERRORS", "IN-PLACE");
    assertThat(rig.connect().call("MGET", "nope:1")).asString().startsWith("-NOBACKEND");
    assertThat(client.call("TB.ERRORS", "on")).asString().startsWith("-ERR write whole or in-pl");
    assertThat(client.call("MGET", "nope:1")).asInstanceOf(LIST).hasSize(1);
  }

  @Test
  void aTransactionRunsNothingAndFailsOnlyInItsLastReply() throws IOException {
    try (Rig own = new Rig()) {
      RawClient asker = own.connect();
      asker.send("MULTI\r\nGET slow:1\r\nEXEC\r\nGET reviews:2\r\n");
      assertThat(asker.read()).isEqualTo("+OK");
      assertThat(asker.read()).isEqualTo("+QUEUED");
      assertThat(asker.read()).asString().startsWith("-EXECABORT");
      assertThat(asker.read()).isEqualTo("two");
      assertThat(own.slow.fetches).hasValue(0);
    }
  }

  @Test
  void aClientThatExpectsNoRepliesIsGivenNoValueToMisplace() throws IOException {
    try (Rig own = new Rig()) {
      RawClient asker = own.connect();
      asker.send("CLIENT REPLY SKIP\r\nGET reviews:1\r\nGET reviews:2\r\n");
      assertThat(asker.read()).asString().startsWith("-ERR");
      assertThat(asker.atEnd()).isTrue();
    }
  }
}
