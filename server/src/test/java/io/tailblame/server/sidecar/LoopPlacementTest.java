package io.tailblame.server.sidecar;

import static io.tailblame.server.RawClient.frame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which threads serve the clients of a sidecar with four event loops. */
class LoopPlacementTest {
  private static final int LOOPS = 4;

  private final Rig rig = new Rig(Security.NONE, Rig.LIMITS, LOOPS);
  private final List<RawClient> clients = new ArrayList<>();

  @BeforeEach
  void connect() throws IOException {
    rig.engine.addBackend(
        BackendSettings.of(
            "thread",
            batch ->
                batch.answer(0, Value.wrap(Thread.currentThread().getName().getBytes(UTF_8)))));
    for (int i = 0; i < LOOPS; i++) {
      clients.add(rig.connect());
    }
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void connectionsGatherAfterAQuietSpellAndSpreadAtOnceUnderLoad() throws IOException {
    for (int round = 0; round < 3; round++) {
      run(0.5, LoopPlacement.QUIET_SAMPLES - 1);
      assertThat(threads()).hasSize(LOOPS);
      run(0.5, 1);
      assertThat(threads()).hasSize(1);
      run(0.7, 1);
      assertThat(threads()).hasSize(LOOPS);
    }
  }

  @Test
  void aLongWaitForALoopThatUsesLittleTimeSpreadsThemToo() throws IOException {
    run(0.1, LoopPlacement.QUIET_SAMPLES);
    assertThat(threads()).hasSize(1);
    rig.sidecar.placement().waited(Duration.ofMillis(10).toNanos());
    assertThat(threads()).hasSize(LOOPS);
  }

  @Test
  void aConnectionMovesOnlyOnceItsPageIsAnsweredAndLosesNoInput() throws IOException {
    rig.slow.hold();
    run(0, LoopPlacement.QUIET_SAMPLES);
    threads();
    String next = frame("GET", "reviews:2");
    for (int i = 0; i < LOOPS; i++) {
      clients.get(i).send(frame("MGET", "reviews:1", "slow:x" + i) + next.substring(0, 9));
    }
    rig.awaitSlowFetches(LOOPS);
    rig.busyCores = 1;
    rig.time.advance(Duration.ofNanos(LoopPlacement.SAMPLE_NANOS));
    rig.connect().call("PING");
    rig.slow.release();
    for (RawClient client : clients) {
      assertThat(client.read()).hasToString("[one, null]");
      client.send(next.substring(9));
      assertThat(client.read()).isEqualTo("two");
    }
    assertThat(threads()).hasSize(LOOPS);
  }

  @Test
  void connectionsWhosePagesOverlapStaySpread() throws IOException {
    rig.slow.hold();
    for (int i = 0; i < LOOPS; i++) {
      clients.get(i).send(frame("GET", "slow:a" + i) + frame("GET", "slow:b" + i));
    }
    rig.awaitSlowFetches(2 * LOOPS);
    rig.slow.release();
    for (RawClient client : clients) {
      client.read();
      client.read();
    }
    run(0, LoopPlacement.QUIET_SAMPLES);
    assertThat(threads()).hasSize(LOOPS);
  }

  @Test
  void clientsThatLeaveWhileMovingHoldNothing() throws IOException {
    run(0, LoopPlacement.QUIET_SAMPLES);
    for (int i = 0; i < 200; i++) {
      RawClient client = rig.connect();
      client.send(frame("GET", "reviews:1"));
      if (i % 2 == 0) {
        assertThat(client.read()).isEqualTo("one");
      }
      client.close();
    }
    await().until(() -> rig.server.clients().connections() == LOOPS);
    await().until(() -> rig.server.clients().heldBytes() == 0);
  }

  @Test
  void clientsThatResetInTheTurnThatMovesThemFreeTheirSlots() throws IOException {
    assertThat(threads()).hasSize(LOOPS);
    run(0, LoopPlacement.QUIET_SAMPLES);

    try (Closeable unused = rig.holdLoops()) {
      for (RawClient client : clients) {
        client.send(frame("GET", "reviews:1"));
        client.socket.setSoLinger(true, 0);
        client.close();
      }
    }

    await().until(() -> rig.server.clients().connections() == 0);
    await().until(() -> rig.server.clients().heldBytes() == 0);
  }

  @Test
  void clientsThatHalfCloseInTheTurnThatMovesThemGetWholeReplies() throws IOException {
    String value = "x".repeat(1_000_000);
    rig.reviews.put("big", value);
    clients.get(0).call("GET", "reviews:big");
    assertThat(threads()).hasSize(LOOPS);
    run(0, LoopPlacement.QUIET_SAMPLES);

    try (Closeable unused = rig.holdLoops()) {
      for (RawClient client : clients) {
        client.send(frame(("MGET" + " reviews:big".repeat(12)).split(" ")));
        client.socket.shutdownOutput();
      }
    }

    for (RawClient client : clients) {
      assertThat(client.read()).isEqualTo(Collections.nCopies(12, value));
    }
  }

  private void run(double busyCores, int samples) throws IOException {
    rig.busyCores = busyCores;
    for (int i = 0; i < samples; i++) {
      rig.time.advance(Duration.ofNanos(LoopPlacement.SAMPLE_NANOS));
      clients.get(0).call("PING");
    }
  }

  private Set<Object> threads() throws IOException {
    Set<Object> names = new HashSet<>();
    for (int i = 0; i < LOOPS; i++) {
      rig.time.pause(Duration.ofNanos(1));
      names.add(clients.get(i).call("TB.FRESH", "thread:" + i));
    }
    return names;
  }
}
