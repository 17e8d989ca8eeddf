package io.tailblame.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.FleetMap;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.Policy;
import io.tailblame.time.SystemScheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ControlLinkTest {
  private record Recording(int format, ByteBuf sent) implements Link {
    Recording(int format) {
      this(format, Unpooled.buffer());
    }

    @Override
    public String remoteName() {
      return "controller";
    }

    @Override
    public ByteBuf newFrame(int expectedBytes) {
      return sent;
    }

    @Override
    public boolean send(ByteBuf frame) {
      return true;
    }

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  @Test
  void eachControllerGetsTheWholeReport() {
    var measurements = new Recorder(1).measure(ArenaStore.sizesOnly(64 << 20), 0);
    Report report =
        new Reporter(new ServerId("s", 1, "", null)).report(Policy.INITIAL, measurements, 0);
    List<Recording> links = List.of(new Recording(5), new Recording(4), new Recording(5));

    ControlLink.send(report, List.copyOf(links));

    for (Recording link : links) {
      ByteBuf expected = Unpooled.buffer();
      ControlCodec.writeReport(expected, report);
      assertThat(link.sent()).isEqualTo(expected);
    }
  }

  @Test
  void aServerTakesItselfForTheWholeFleetOnlyOnceAControllerHasMappedIt() {
    AtomicReference<FleetMap> map = new AtomicReference<>();
    AtomicInteger echoes = new AtomicInteger();
    LinkHandler controller =
        (link, frame) -> {
          echoes.addAndGet(ControlCodec.readReport(frame).echoes().size());
          link.send(1024, out -> ControlCodec.writeDirective(out, directiveWith(map.get())));
        };
    try (var network = new Network(Security.NONE.withFleetName("test"), 1);
        var scheduler = new SystemScheduler();
        var engine = new Engine(new ArenaStore(1 << 20), scheduler, 1);
        var port = network.listen(Address.loopback(0), ControlCodec.PROTOCOL, "c", controller);
        var cell = Cell.join(engine, network, "s", CellSettings.of("east", Address.loopback(0)));
        var control =
            new ControlLink(
                network,
                List.of(port.address()),
                new ServerId("s", 1, "east", cell.advertised()),
                engine,
                new PolicyKeeper(null, engine::apply),
                cell)) {
      Await.until("it has had directives", () -> echoes.get() >= 2);
      assertThat(control.isToldOfNoPeer()).isFalse();

      map.set(new FleetMap(1, List.of(new FleetMap.Listing("east/0", 1, List.of()))));

      Await.until("it is the whole fleet", control::isToldOfNoPeer);
    }
  }

  private static Directive directiveWith(FleetMap map) {
    return new Directive(
        new ControllerId("c", 1),
        0,
        0,
        0,
        null,
        null,
        false,
        List.of(),
        map,
        null,
        false,
        Map.of(),
        Map.of(),
        false);
  }
}
