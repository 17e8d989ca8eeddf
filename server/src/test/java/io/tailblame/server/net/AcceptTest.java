package io.tailblame.server.net;

import static org.assertj.core.api.Assertions.assertThat;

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
}
