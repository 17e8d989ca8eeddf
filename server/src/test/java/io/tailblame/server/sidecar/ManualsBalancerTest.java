package io.tailblame.server.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.server.RawClient;
import io.tailblame.server.net.HttpPort;
import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A real HAProxy, set up by the lines of docs/tier.md. */
class ManualsBalancerTest {
  @Test
  void aPageInProgressOutlastsTheChecksThatFindItsServerStopping() throws Exception {
    try (Child haproxy = new Child();
        Rig rig = new Rig();
        Network network = new Network(Security.NONE, 1);
        HttpPort probes = new HttpPort(network, Address.loopback(0), () -> true)) {
      start(haproxy, rig.port(), probes.address().port());
      rig.slow.hold();
      RawClient client = rig.connect(haproxy.port());
      client.send("GET slow:1\r\n");
      rig.awaitSlowFetches(1);

      probes.announceStop();
      await().atMost(Duration.ofMinutes(1)).until(() -> isTurnedAway(rig.connect(haproxy.port())));
      rig.slow.release();

      assertThat(client.read()).isEqualTo("late");
    }
  }

  private static boolean isTurnedAway(RawClient client) {
    try (client) {
      return client.call("PING") == null;
    } catch (IOException closed) {
      return true;
    }
  }

  private static void start(Child haproxy, int port, int probePort) throws IOException {
    String manual = Files.readString(Path.of("../docs/tier.md"), UTF_8);
    String lines =
        manual
            .substring(manual.indexOf("listen cache\n"), manual.indexOf("  server b "))
            .replace(":6380\n  mode", "127.0.0.1:" + haproxy.port() + "\n  mode")
            .replace("port 7301", "port " + probePort)
            .replace("10.0.0.1:6380", "127.0.0.1:" + port);
    Path file = Files.writeString(haproxy.directory().resolve("haproxy.cfg"), lines);
    haproxy.start(List.of(BalancedTierTest.HAPROXY, "-db", "-f", file.toString()));
  }
}
