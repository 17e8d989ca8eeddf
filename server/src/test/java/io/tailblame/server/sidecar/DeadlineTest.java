package io.tailblame.server.sidecar;

import static io.tailblame.server.RawClient.frame;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client gets from a server that is short of time. */
class DeadlineTest {
  @Test
  void anOverloadedServerCountsTheWaitAndThenServesOnlyHits() throws IOException {
    try (Rig rig = new Rig()) {
      Phaser gate = rig.addGate("gate");
      rig.engine.addBackend(
          BackendSettings.of("costly", batch -> rig.time.pause(Duration.ofMillis(100))));
      List<RawClient> clients = new ArrayList<>();
      for (int i = 0; i < 6; i++) {
        clients.add(rig.connect());
        clients.get(i).call("GET", "reviews:1");
      }

      // The pages arrive while the loop is held, so that it reads them in one turn.
      rig.connect().send(frame("GET", "gate:1"));
      gate.arriveAndAwaitAdvance();
      for (int i = 0; i < clients.size(); i++) {
        clients.get(i).send(frame("MGET", "reviews:1", "costly:" + i));
      }
      gate.arriveAndAwaitAdvance();
      await().until(() -> rig.server.clients().shedPages() == 2);

      // Four pages began 0, 100, 200 and 300 ms late. All end 450 ms after they arrived.
      rig.time.advance(Duration.ofMillis(50));
      List<Object> replies = new ArrayList<>();
      for (RawClient client : clients) {
        replies.add(client.read());
      }
      Object late =
          List.of("one", "-TIMEOUT backend costly: no answer within the deadline of 500 ms");
      Object shed = List.of("one", "-OVERLOADED this server is too far behind to fetch it in time");
      assertThat(replies).containsExactlyInAnyOrder(late, late, late, late, shed, shed);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "100, 349, late",
    "100, 350, -TIMEOUT",
    "400, 49, late",
    "400, 50, -TIMEOUT",
    "5000, 199, late",
    "5000, 200, -TIMEOUT"
  })
  void aDeadlineCountsFromWhenTheRequestReachedTheMachineButALongPauseLeavesTimeToFetch(
      long unreadMillis, long fetchMillis, String reply) throws IOException {
    try (Rig rig = new Rig()) {
      rig.unread = Duration.ofMillis(unreadMillis);
      rig.slow.hold();
      RawClient client = rig.connect();
      client.send(frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      rig.time.advance(Duration.ofMillis(fetchMillis));
      rig.slow.release();
      assertThat(client.read()).asString().startsWith(reply);
    }
  }

  @Test
  void stallsDoNotFailAMissThatIsAnsweredWithinItsDeadline() throws IOException {
    try (Rig rig = new Rig()) {
      rig.slow.hold();
      RawClient client = rig.connect();
      client.send(frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      for (int i = 0; i < 2; i++) {
        rig.connect().call("GET", "reviews:1");
        rig.time.pause(Duration.ofMillis(160));
        rig.time.advance(Duration.ZERO);
      }

      rig.time.advance(Duration.ofMillis(80));
      rig.slow.release();

      assertThat(client.read()).isEqualTo("late");
    }
  }

  @Test
  void whatADueTimerLeavesToDoComesBeforeABacklogOfPages() throws Exception {
    try (Rig rig = new Rig();
        Network network = new Network(Security.NONE, 1)) {
      EventLoop loop = network.firstLoop();
      List<String> done = new CopyOnWriteArrayList<>();

      AdmissionQueue queue = loop.submit(new Loop(loop, rig.engine)::admissions).get();
      AdmissionQueue.Member usingUpItsTurn =
          () -> {
            var unused = loop.schedule(() -> loop.execute(() -> done.add("timeout")), 0, SECONDS);
            rig.time.pause(Duration.ofMillis(10));
          };

      loop.execute(
          () ->
              List.of(usingUpItsTurn, () -> done.add("page")).forEach(each -> queue.join(each, 0)));

      await().until(() -> done.size() == 2);
      assertThat(done).containsExactly("timeout", "page");
    }
  }

  @Test
  void theDeadlinesOfAPipelineAllCountFromItsArrival() throws IOException {
    try (Rig rig = new Rig()) {
      rig.engine.addBackend(
          BackendSettings.of("costly", batch -> rig.time.pause(Duration.ofMillis(100))));
      RawClient client = rig.connect();
      client.send(frame("GET", "costly:1") + frame("GET", "costly:2") + frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      rig.time.advance(Duration.ofMillis(250));
      assertThat(client.read()).asString().startsWith("-TIMEOUT");
      assertThat(client.read()).asString().startsWith("-TIMEOUT");
      assertThat(client.read()).isEqualTo("late");
      assertThat(rig.server.clients().shedPages()).isZero();
    }
  }
}
