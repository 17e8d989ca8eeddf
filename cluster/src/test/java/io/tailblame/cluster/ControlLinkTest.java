package io.tailblame.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Link;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.Policy;
import java.util.List;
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
}
