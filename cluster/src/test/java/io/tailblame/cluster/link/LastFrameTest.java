package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.control.ControlCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class LastFrameTest {
  private static final Security FLEET = Security.NONE.withFleetName("test");

  @Test
  void aFrameThatIsSentJustBeforeItsNetworkClosesLeavesThoughItsLoopIsBehind() {
    AtomicBoolean arrived = new AtomicBoolean();
    CompletableFuture<Link> opened = new CompletableFuture<>();
    LinkHandler sender =
        new LinkHandler() {
          @Override
          public void opened(Link link) {
            opened.complete(link);
            LockSupport.parkNanos(MILLISECONDS.toNanos(500));
          }

          @Override
          public void received(Link link, ByteBuf frame) {}
        };
    try (var other = new Network(FLEET, 1);
        var port =
            other.listen(
                Address.loopback(0), ControlCodec.PROTOCOL, "c", (link, in) -> arrived.set(true))) {
      try (var network = new Network(FLEET, 1)) {
        EventLoop loop = network.upkeepLoop();
        network.dial(loop, List.of(port.address()), ControlCodec.PROTOCOL, "s", sender);
        Link link = opened.join();

        link.send(1, out -> out.writeByte(1));
      }

      Await.until("the frame has arrived", arrived::get);
    }
  }
}
