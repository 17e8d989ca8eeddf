package io.tailblame.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Link.Kind;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Router;
import io.tailblame.lab.scenario.Scenarios;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReportTapTest {
  private static final Protocol PEERS = new Protocol("peers", 1, 1024, /* carriesValues= */ true);
  private static final LinkHandler DEAF = (link, frame) -> {};

  @Test
  void serversThatReportThroughTheTapTakeEachOtherForPeers() {
    try (Network controller = new Network(Security.NONE, 1);
        ReportTap tap =
            new ReportTap(Scenarios.withEvents("at: 1s, for: 1s, report_loss: 1"), Router.DIRECT);
        Network first = new Network(Security.NONE, 1);
        Network second = new Network(Security.NONE, 1)) {
      Address leader =
          controller.listen(Address.loopback(0), ControlCodec.PROTOCOL, "leader", DEAF).address();
      report(first, 0, tap, leader);
      report(second, 1, tap, leader);

      assertLinks(
          first, second.listen(Address.loopback(0), PEERS, "second", DEAF).address(), PEERS);
    }
  }

  private static void report(Network server, int index, ReportTap tap, Address controller) {
    var link =
        new io.tailblame.lab.fleet.Link(
            Kind.CONTROL, Node.server(index), new Node(Role.CONTROLLER, 0));
    Address inlet = Address.loopback(tap.route(link, Layout.socket(controller)).getPort());
    server.identifyServer(List.of(inlet), List.of());
    assertLinks(server, inlet, ControlCodec.PROTOCOL);
  }

  private static void assertLinks(Network from, Address to, Protocol protocol) {
    var linked = new CompletableFuture<Link>();
    from.dial(
        List.of(to),
        protocol,
        "server",
        new LinkHandler() {
          @Override
          public void opened(Link link) {
            linked.complete(link);
          }

          @Override
          public void received(Link link, ByteBuf frame) {}
        });
    assertThat(linked).succeedsWithin(Duration.ofSeconds(30));
  }
}
