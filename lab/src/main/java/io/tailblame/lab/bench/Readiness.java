package io.tailblame.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.lab.fleet.FleetException;
import io.tailblame.lab.fleet.HealthCheck;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.ProcessFleet;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.traffic.Resp;
import io.tailblame.time.Clock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waits for a fleet to start. A server is ready once it has fetched from every backend: it is asked
 * for rank 0, which none has, so the caches stay as good as empty.
 */
final class Readiness {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(300);
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int RETRY_MILLIS = 100;

  private interface Probe {
    void run() throws IOException;
  }

  private Readiness() {}

  static void await(Setup setup, List<Node> nodes, ProcessFleet fleet, @Nullable String secret)
      throws InterruptedException {
    Layout layout = setup.layout();
    List<String> page = new ArrayList<>(List.of("MGET"));
    layout.scenario().backends().forEach(backend -> page.add(backend.name() + ":0"));
    for (Node node : nodes) {
      if (node.role() != Role.BACKENDS) {
        retry(
            node.toString(),
            () -> {
              fleet.requireAlive();
              if (node.role() != Role.SERVER) {
                connect(Layout.socket(layout.link(node))).close();
              } else if (setup.embedded()) {
                connect(Layout.socket(layout.client(node))).close();
              } else if (HealthCheck.isReady(layout.admin(node))) {
                ask(Layout.socket(layout.client(node)), secret, page);
              } else {
                throw new IOException("/ready does not say so");
              }
            });
      }
    }
  }

  static void awaitLoad(LoadPlan plan) throws InterruptedException {
    for (String host : plan.hosts()) {
      retry("the load on " + host, () -> connect(Layout.socket(plan.address(host))).close());
    }
  }

  private static void retry(String what, Probe probe) throws InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
    while (true) {
      try {
        probe.run();
        return;
      } catch (IOException notYet) {
        if (Clock.SYSTEM.nanos() > giveUpNanos) {
          throw new FleetException(what + " is not ready: " + notYet.getMessage());
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  private static void ask(InetSocketAddress server, @Nullable String secret, List<String> page)
      throws IOException {
    try (Socket socket = connect(server)) {
      BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      if (secret != null) {
        call(socket, in, List.of("AUTH", secret), 1);
      }
      call(socket, in, page, page.size());
    }
  }

  private static void call(Socket socket, BufferedReader in, List<String> words, int replyLines)
      throws IOException {
    socket.getOutputStream().write(Resp.request(words));
    for (int i = 0; i < replyLines; i++) {
      String line = in.readLine();
      if (line == null || line.startsWith("-")) {
        throw new IOException(line == null ? "it hung up" : line.substring(1));
      }
    }
  }

  private static Socket connect(InetSocketAddress address) throws IOException {
    Socket socket = new Socket();
    socket.connect(address, TIMEOUT_MILLIS);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }
}
