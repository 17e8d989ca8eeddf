package io.tailblame.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.ExpressLink;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.time.Scheduler;
import org.junit.jupiter.api.Test;

class PeerLanesTest {
  private final PeerLanes lanes =
      new PeerLanes(new AtOnce(), new Candidate("a", "", new long[0]), new Deaf(), new Deaf());

  @Test
  void pollsTakeAnExpressLinkForAsLongAsItIsOpenThoughAnotherIsNewer() {
    CountingLink express = new CountingExpressLink();
    CountingLink ordinary = new CountingLink();
    lanes.opened(express);
    lanes.opened(ordinary);
    hearOffersOn(express);
    hearOffersOn(ordinary);

    assertThatAPollTakes(express);

    lanes.closed(express);
    hearOffersOn(ordinary);
    assertThatAPollTakes(ordinary);
  }

  private void hearOffersOn(Link link) {
    ByteBuf greeting = Unpooled.buffer().writeByte(0);
    new Candidate("b", "", new long[] {1}).write(greeting);
    lanes.received(link, greeting);
  }

  private void assertThatAPollTakes(CountingLink link) {
    int before = link.frames;
    lanes.laneTo("b").send(1, out -> out.writeByte(0));
    assertThat(link.frames).isEqualTo(before + 1);
  }

  private static class CountingLink implements Link {
    int frames;

    @Override
    public String remoteName() {
      return "b";
    }

    @Override
    public int format() {
      return 1;
    }

    @Override
    public boolean send(ByteBuf frame) {
      frames++;
      return true;
    }

    @Override
    public ByteBuf newFrame(int expectedBytes) {
      return Unpooled.buffer();
    }

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static final class CountingExpressLink extends CountingLink implements ExpressLink {}

  private static final class AtOnce implements Scheduler {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      task.run();
      return () -> {};
    }
  }

  private static final class Deaf implements LinkHandler {
    @Override
    public void opened(Link link) {}

    @Override
    public void received(Link link, ByteBuf frame) {}

    @Override
    public void closed(Link link) {}
  }
}
