package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replies come in order. Here "reviews" has a deadline of 100 ms, and "slow" one of 500 ms. */
class SharedConnectionTest {
  private final Rig rig = new Rig();
  private final RawClient client;

  SharedConnectionTest() throws IOException {
    rig.engine.changeBackend(
        BackendSettings.of("reviews", rig.reviews)
            .withFeed(rig.reviews.log)
            .withDeadlineNanos(Duration.ofMillis(100).toNanos()));
    client = rig.connect();
    client.call("GET", "reviews:1");
    rig.slow.hold();
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  /** A last miss shows when the commands have all been started. */
  private void start(String commands, int slowMisses) throws IOException {
    client.send(commands + frame("GET", "slow:last"));
    rig.awaitSlowFetches(slowMisses + 1);
  }

  @Test
  void aHitOnASharedConnectionIsAnsweredByItsOwnDeadline() throws IOException {
    start(
        frame("GET", "slow:1") + frame("PING") + frame("GET", "slow:2") + frame("GET", "reviews:1"),
        2);

    rig.time.advance(Duration.ofMillis(100));

    await().until(() -> client.socket.getInputStream().available() > 0);
    assertThat(client.read()).asString().startsWith("-TIMEOUT").contains("a later lookup");
    assertThat(client.read()).isEqualTo("+PONG");
    assertThat(client.read()).asString().startsWith("-TIMEOUT");
    assertThat(client.read()).isEqualTo("one");
    rig.slow.release();
    assertThat(client.read()).as("the miss behind the hit").isNull();
  }

  @Test
  void aMissThatEndsInTimeForTheHitBehindItIsServed() throws IOException {
    start(frame("GET", "slow:1") + frame("GET", "reviews:1"), 1);

    assertTheFirstIsServedAfter(Duration.ofMillis(89));
  }

  @Test
  void commandsWithNoShorterDeadlineTakeNoTimeFromAMiss() throws IOException {
    start(
        frame("GET", "slow:1")
            + frame("PING")
            + frame("GET", "unknown:1")
            + frame("MGET", "reviews:1", "slow:2"),
        2);

    assertTheFirstIsServedAfter(Duration.ofMillis(449));
  }

  private void assertTheFirstIsServedAfter(Duration fetch) throws IOException {
    rig.time.advance(fetch);
    rig.slow.release();
    assertThat(client.read()).isEqualTo("late");
  }
}
