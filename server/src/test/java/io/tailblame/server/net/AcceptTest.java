package io.tailblame.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AcceptTest {
  private static final int CLIENTS = 50;

  @Test
  @Timeout(60)
  void takesEveryWaitingConnectionInOneTurnOfTheLoop() throws Exception {
    AtomicInteger accepted = new AtomicInteger();
    CompletableFuture<Integer> afterFirstTurn = new CompletableFuture<>();
    CompletableFuture<Boolean> busy = new CompletableFuture<>();
    CompletableFuture<Boolean> allWaiting = new CompletableFuture<>();
    List<Socket> clients = new ArrayList<>();
    try (Network network = new Network(Security.NONE, 1)) {
      Port port =
          new Port(
              network,
              Address.loopback(0),
              (channel, count) -> {
                accepted.set(count);
                channel.eventLoop().execute(() -> afterFirstTurn.complete(accepted.get()));
              });
      network
          .loops()
          .execute(
              () -> {
                busy.complete(true);
                allWaiting.join();
              });
      busy.get();
      while (clients.size() < CLIENTS) {
        clients.add(new Socket(port.address().host(), port.address().port()));
      }
      allWaiting.complete(true);
      assertThat(afterFirstTurn.get()).isEqualTo(CLIENTS);
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }

  @Test
  @Timeout(60)
  void aStopTakesTheConnectionsThatTheKernelHasQueued() throws Exception {
    AtomicInteger accepted = new AtomicInteger();
    CompletableFuture<Boolean> busy = new CompletableFuture<>();
    CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    List<Socket> clients = new ArrayList<>();
    try (Network network = new Network(Security.NONE, 1)) {
      Port port = new Port(network, Address.loopback(0), (channel, count) -> accepted.set(count));
      var loop = (SingleThreadEventExecutor) network.firstLoop();
      loop.execute(
          () -> {
            busy.complete(true);
            stopping.join();
          });
      busy.get();
      while (clients.size() < CLIENTS) {
        clients.add(new Socket(port.address().host(), port.address().port()));
      }

      CompletableFuture<Void> stopped = CompletableFuture.runAsync(port::stopAccepting);
      await().forever().until(() -> loop.pendingTasks() > 0);
      stopping.complete(true);
      stopped.get();

      assertThat(accepted).hasValue(CLIENTS);
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }
}
