package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promises that a sidecar does not yet keep. Each has a file in journal/bugs. */
class OpenBugsTest {
  @Test
  @ExpectedToFail("replies on one connection come in order, so a hit waits for a slow miss")
  void aHitOnASharedConnectionIsAnsweredByItsOwnDeadline() throws IOException {
    try (Rig rig = new Rig()) {
      rig.engine.changeBackend(
          BackendSettings.of("reviews", rig.reviews)
              .withFeed(rig.reviews.log)
              .withDeadlineNanos(Duration.ofMillis(100).toNanos()));
      RawClient client = rig.connect();
      client.call("GET", "reviews:1");
      rig.slow.hold();
      client.send(frame("GET", "slow:1") + frame("GET", "reviews:1"));
      rig.awaitSlowFetches(1);

      rig.time.advance(Duration.ofMillis(100));
      rig.afterTimersOf(Duration.ZERO, () -> true);

      assertThat(client.socket.getInputStream().available()).as("bytes of reply").isPositive();
    }
  }

  @Test
  @ExpectedToFail("a reply that is in the socket's buffer is not checked again")
  void aClientThatReadsLateGetsNoValueThatIsPastTheBound() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.send(frame("GET", "reviews:1"));
      await().until(() -> client.socket.getInputStream().available() > 0);

      rig.reviews.put("1", "new");
      rig.time.advance(Duration.ofSeconds(3));

      assertThat(client.read()).isNotEqualTo("one");
    }
  }

  @Test
  @ExpectedToFail("only its own event loop can fail a miss, and that may be kept from its core")
  void aMissEndsByItsDeadlineWhileItsLoopHasNoCore() throws IOException {
    try (Rig rig = new Rig()) {
      Phaser core = rig.addGate("stall");
      rig.slow.hold();
      RawClient client = rig.connect();
      client.send(frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      rig.connect().send(frame("GET", "stall:1"));
      core.arriveAndAwaitAdvance();

      rig.time.advance(Duration.ofMillis(600));
      int replyBytes = client.socket.getInputStream().available();
      core.arriveAndAwaitAdvance();

      assertThat(replyBytes).as("bytes of reply").isPositive();
    }
  }
}
