package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.util.concurrent.SingleThreadEventExecutor;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.server.CapturedLog;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Work that comes as the event loops end is not handed to them, which Netty would log. */
@Timeout(60)
class QuietStopTest {
  @Test
  void aConnectionThatComesAsTheLoopsEndIsNoFault() throws Exception {
    CompletableFuture<Boolean> busy = new CompletableFuture<>();
    CompletableFuture<Boolean> bothWaiting = new CompletableFuture<>();
    CompletableFuture<Boolean> accepting = new CompletableFuture<>();
    CompletableFuture<Boolean> closing = new CompletableFuture<>();
    Network network = new Network(Security.NONE, 1);
    Address address =
        network.bind(Address.loopback(0), channel -> holdUp(accepting, closing)).address();
    var loop = (SingleThreadEventExecutor) network.firstLoop();
    loop.execute(() -> holdUp(busy, bothWaiting));
    busy.get();
    try (CapturedLog log = new CapturedLog();
        Socket unused = new Socket(address.host(), address.port());
        Socket second = new Socket(address.host(), address.port())) {
      bothWaiting.complete(true);
      accepting.get();
      int tasks = loop.pendingTasks();

      CompletableFuture<Void> closed = CompletableFuture.runAsync(network::close);
      await().forever().until(() -> loop.isShuttingDown() || loop.pendingTasks() > tasks);
      closing.complete(true);
      closed.get();

      assertThat(log.text()).doesNotContain(":" + second.getLocalPort() + "]");
    }
  }

  @Test
  void anAnswerThatComesAfterItsPortHasClosedIsNoFault() throws Exception {
    CompletableFuture<String> answer = new CompletableFuture<>();
    String request =
        "POST /ask HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n\r\n";
    try (Socket client = new Socket();
        Network network = new Network(Security.NONE, 1);
        HttpPort port = new HttpPort(network, Address.loopback(0), () -> true)) {
      port.accept("/ask", question -> answer);
      client.connect(new InetSocketAddress(port.address().host(), port.address().port()));
      client.getOutputStream().write(request.getBytes(US_ASCII));
      await().forever().until(() -> answer.getNumberOfDependents() > 0);
    }
    try (CapturedLog log = new CapturedLog()) {
      answer.complete("{}");

      assertThat(log.text()).doesNotContain("HttpPort$Action");
    }
  }

  private static void holdUp(CompletableFuture<Boolean> began, CompletableFuture<Boolean> until) {
    began.complete(true);
    until.join();
  }
}
