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
import org.junit.jupiter.api.Test;

class HttpPortTest {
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
