package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpPortTest {
  private static String ask(HttpPort port, String request) throws IOException {
    try (Socket socket = new Socket(port.address().host(), port.address().port())) {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET,  shop.example:7300,   ,                           403",
    "GET,  localhost.example,   ,                           403",
    "POST, shop.example:7300,   http://shop.example:7300,   403",
    "POST, shop.example:7300,   null,                       403",
    "POST, 127.0.0.1:7300,      http://shop.example,        403",
    "GET,  127.0.0.1:7300,      ,                           200",
    "GET,  [::1]:7300,          ,                           200",
    "GET,  cache.localhost,     ,                           200",
    "GET,  myhost:7300,         ,                           200",
    "POST, localhost:8080,      http://localhost:8080,      200",
    "POST, myhost.example:7300, ,                           200"
  })
  void withNoSecretOnlyThePortsOwnPagesMayUseItFromABrowser(
      String method, String host, String origin, int status) throws IOException {
    try (Network network = new Network(Security.NONE, 1);
        HttpPort port = new HttpPort(network, Address.loopback(0), () -> true)) {
      port.route("/GET", "text/plain", () -> "keys");
      port.accept("/POST", CompletableFuture::completedStage);
      String head =
          "%1$s /%1$s HTTP/1.1\r\nHost: %2$s\r\nContent-Type: application/json\r\n"
              .formatted(method, host);
      assertThat(ask(port, head + (origin == null ? "" : "Origin: " + origin + "\r\n") + "\r\n"))
          .startsWith("HTTP/1.1 " + status);
    }
  }

  @Test
  void aHeadWithTooManyHeadersIsRefusedBeforeItEnds() throws IOException {
    try (Network network = new Network(Security.NONE, 1);
        HttpPort port = new HttpPort(network, Address.loopback(0), () -> true)) {
      assertThat(ask(port, "GET /ready HTTP/1.1\r\n" + "a:b\r\n".repeat(200)))
          .startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void readinessTellsAStopFromAFault() throws IOException {
    try (Network network = new Network(Security.NONE, 1);
        HttpPort port = new HttpPort(network, Address.loopback(0), () -> false)) {
      assertThat(ask(port, "GET /ready HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 503");
      port.announceStop();
      assertThat(ask(port, "GET /ready HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 404");
      assertThat(ask(port, "GET /health HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void idleConnectionsKeepNoProbeOut() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (Network network = new Network(Security.NONE, 1);
        HttpPort port = new HttpPort(network, Address.loopback(0), () -> true)) {
      for (int i = 0; i < 300; i++) {
        sockets.add(new Socket(port.address().host(), port.address().port()));
      }
      Socket probe = sockets.get(sockets.size() - 1);
      probe.getOutputStream().write("GET /ready HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

      assertThat(new String(probe.getInputStream().readAllBytes(), US_ASCII)).contains("200 OK");
      assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
