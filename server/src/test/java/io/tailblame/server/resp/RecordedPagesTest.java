package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.LatencyScale;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each page is recorded once, from its arrival, with the outcome that its client saw. */
class RecordedPagesTest {
  private static void assertRecorded(Rig rig, long pages, long failed) {
    var measured = rig.engine.measure();
    assertThat(List.of(measured.pages().sum(), measured.failedPages()))
        .isEqualTo(List.of(pages, failed));
  }

  @Test
  void aPageWithAnyErrorHasFailed() throws IOException {
    try (Rig rig = new Rig(Security.NONE, new Limits(10, 5, 1 << 20, Rig.LIMITS.patience()))) {
      RawClient client = rig.connect();
      List<String> failing =
          List.of(
              "MGET reviews:1 absent:1",
              "GET reviews:" + "k".repeat(1025),
              "MGET" + " reviews:1".repeat(1025),
              "TB.FRESH reviews:1 reviews:2",
              "MGET reviews:1 reviews:1");
      assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
      for (int i = 0; i < failing.size(); i++) {
        assertThat(client.call(failing.get(i).split(" "))).asString().containsPattern("-(NOB|TOO)");
        assertRecorded(rig, i + 2, i + 1);
      }
    }
  }

  @Test
  void aPageOfSeveralRoundsFailsOnce() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      for (String command : List.of("TB.BEGIN", "GET a:1", "GET b:1", "GET reviews:1", "TB.END")) {
        client.call(command.split(" "));
      }
      assertRecorded(rig, 1, 1);
    }
  }

  @Test
  void aReplyThatWasHeldUpUntilItWasStaleHasFailed() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.call("GET", "reviews:1");
      rig.slow.hold();
      client.send(frame("GET", "slow:1") + frame("GET", "reviews:1"));
      rig.awaitSlowFetches(1);
      rig.time.pause(Duration.ofSeconds(3));
      rig.time.advance(Duration.ZERO);

      assertThat(List.of(client.read(), client.read()))
          .allMatch(reply -> reply.toString().startsWith("-TIMEOUT"));
      assertRecorded(rig, 3, 2);
    }
  }

  @Test
  void aPageWhoseConnectionIsResetHasFailed() throws IOException {
    assertAnAbandonedPageHasFailed(true);
  }

  @Test
  void aPageWhoseClientClosesItsSocketHasFailed() throws IOException {
    assertAnAbandonedPageHasFailed(false);
  }

  private static void assertAnAbandonedPageHasFailed(boolean reset) throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      rig.slow.hold();
      client.send(frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      client.socket.setSoLinger(reset, 0);
      client.close();
      await().until(() -> !reset || rig.server.clients().connections() == 0);
      rig.connect().call("PING"); // The one event loop has then seen the close.

      rig.slow.release();

      await().until(() -> rig.engine.measure().pages().sum() == 1);
      rig.afterTimersOf(Duration.ZERO, () -> true);
      assertRecorded(rig, 1, 1);
    }
  }

  @Test
  void pagesThatAreShedHaveFailed() throws IOException {
    try (Rig rig = new Rig()) {
      Phaser gate = rig.addGate("gate");
      rig.engine.addBackend(
          BackendSettings.of("costly", batch -> rig.time.pause(Duration.ofMillis(100))));
      List<RawClient> clients = new ArrayList<>();
      for (int i = 0; i < 10; i++) {
        clients.add(rig.connect());
        clients.get(i).call("PING");
      }

      // Shedding a page takes time too, so the last are given nothing at all.
      rig.connect().send(frame("GET", "gate:1"));
      gate.arriveAndAwaitAdvance();
      for (int i = 0; i < clients.size(); i++) {
        clients.get(i).send(frame("GET", "costly:" + i));
      }
      rig.time.onNextReading(
          () -> rig.server.clients().shedPages() > 0, () -> rig.time.pause(Duration.ofMillis(5)));
      gate.arriveAndAwaitAdvance();
      await().until(() -> rig.server.clients().shedPages() == 6);
      rig.afterTimersOf(Duration.ZERO, () -> true);
      rig.time.advance(Duration.ofMillis(500));
      List<Object> replies = new ArrayList<>();
      for (RawClient client : clients) {
        replies.add(client.read());
      }

      assertThat(replies).contains("-OVERLOADED this server is too far behind to look it up");
      await().untilAsserted(() -> assertRecorded(rig, 11, 11));
    }
  }

  @ParameterizedTest
  @CsvSource({"230, GET reviews:1", "5000, GET reviews:1", "230, TB.BEGIN;GET reviews:1;TB.END"})
  void aPageCountsTheTimeThatItLayUnread(long unreadMillis, String commands) throws IOException {
    try (Rig rig = new Rig()) {
      rig.unread = Duration.ofMillis(unreadMillis);
      RawClient client = rig.connect();
      for (String command : commands.split(";", -1)) {
        assertThat(client.call(command.split(" "))).isIn("+OK", "one");
      }

      assertRecorded(rig, 1, 0);
      assertThat(rig.engine.measure().pages().get(LatencyScale.bucket(rig.unread.toNanos())))
          .isOne();
    }
  }
}
