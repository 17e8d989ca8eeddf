package io.tailblame.server.sidecar;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.RawClient;
import io.tailblame.server.Shelf;
import io.tailblame.server.resp.MgetErrors;
import io.tailblame.server.resp.RespConversation;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pooled sidecar with two loops for clients, whose peers' loop is stuck in the pool's lock. */
class BusyPeersLoopTest {
  private final Rig.Time time = new Rig.Time();
  private final Deadlines deadlines = new Deadlines();
  private final Engine engine = new Engine(new ArenaStore(1 << 20), time, deadlines, 1);
  private final Network network = new Network(Security.NONE.withFleetName("test"), 2);
  private final Cell cell =
      Cell.join(engine, network, "a", CellSettings.of("east", Address.loopback(0)));
  private final SidecarPort port =
      new SidecarPort(
          network,
          Address.loopback(0),
          Sidecar.of(network, engine, 100, Balancing.NONE),
          RespConversation.protocol(MgetErrors.WHOLE, () -> ""));
  private final CompletableFuture<Void> freed = new CompletableFuture<>();
  private final List<RawClient> clients = new ArrayList<>();

  private final class Deadlines implements Scheduler {
    final Queue<Runnable> set = new LinkedBlockingQueue<>();

    @Override
    public long nanos() {
      return time.nanos();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      set.add(task);
      return () -> set.remove(task);
    }
  }

  @BeforeEach
  void holdThePeersLoop() throws IOException {
    Shelf reviews = new Shelf();
    reviews.put("1", "one");
    reviews.put("2", "two");
    engine.addBackend(BackendSettings.of("reviews", reviews).withFeed(reviews.log));
    time.advance(Duration.ofSeconds(1));
    while (clients.size() < 6) {
      clients.add(new RawClient(port.address().port()));
      assertThat(clients.get(clients.size() - 1).call("GET", "reviews:1")).isEqualTo("one");
    }
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    Runnable stick =
        () -> {
          stuck.complete(null);
          freed.join();
        };
    network
        .firstLoop()
        .execute(
            () -> {
              // The pool reads the clock under its lock.
              time.onNextReading(network.firstLoop()::inEventLoop, stick);
              var unused = engine.stallsAlone();
            });
    stuck.join();
  }

  @AfterEach
  void close() throws IOException {
    freed.complete(null);
    for (RawClient client : clients) {
      client.close();
    }
    port.close();
    cell.close();
    network.close();
    engine.close();
  }

  @Test
  void everyClientGetsItsHitsAndItsMissesEndByTheirDeadline() throws IOException {
    for (RawClient client : clients) {
      assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
      client.send(frame("GET", "reviews:2"));
    }
    await().until(() -> deadlines.set.size() == clients.size());

    time.pause(Duration.ofMillis(450));
    List.copyOf(deadlines.set).forEach(Runnable::run);

    for (RawClient client : clients) {
      assertThat(client.read()).asString().startsWith("-TIMEOUT");
    }
  }

  @Test
  void aMissThatWasLeftForItIsSoughtOnceItIsFree() throws IOException {
    clients.get(0).send(frame("GET", "reviews:2"));
    await().until(() -> deadlines.set.size() == 1);

    freed.complete(null);

    assertThat(clients.get(0).read()).isEqualTo("two");
  }
}
