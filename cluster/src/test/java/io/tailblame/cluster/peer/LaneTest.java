package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneTest {
  /** Two servers have each dialled a lane to the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothEndsUseTheSameLaneWhicheverOpenedFirst(boolean lowersFirst) {
    Lane lane = new Lane();
    PeerLink lowers = unusedLink();
    PeerLink highers = unusedLink();

    for (PeerLink link : lowersFirst ? List.of(lowers, highers) : List.of(highers, lowers)) {
      lane.opened(link, link == lowers);
    }

    assertThat(lane.link()).isSameAs(lowers);
    lane.closed(lowers);
    assertThat(lane.link()).isSameAs(highers);
  }

  /** The other end tells a lane by its first record, and any thread may be sending a drop. */
  @Test
  void aLaneHasNamedItselfBeforeAnyoneCanSendOnIt() throws Exception {
    try (Network network = new Network(Security.withSecret("a secret for one test"), 1)) {
      Router router =
          new Router(
              new Seat("self", "cell", 1),
              network.ticker(),
              new TickChoice(nanos -> 0, () -> 0),
              Clock.SYSTEM);
      var firstKind = new CompletableFuture<Byte>();
      router.opened(linkTo("peer", frame -> {}), true);

      PeerLink lane =
          router.openedLane(linkTo("peer", frame -> firstKind.complete(frame.getByte(0))), true);
      router.send(lane, Records.DIRECT, 0, Unpooled.EMPTY_BUFFER);

      assertThat(firstKind.get(1, MINUTES)).isEqualTo(Records.LANE);
    }
  }

  private static Link linkTo(String name, Consumer<ByteBuf> frames) {
    return new Link() {
      @Override
      public String remoteName() {
        return name;
      }

      @Override
      public int format() {
        return Records.FORMAT;
      }

      @Override
      public boolean send(ByteBuf frame) {
        frames.accept(frame);
        return true;
      }

      @Override
      public ByteBuf newFrame(int expectedBytes) {
        return Unpooled.buffer(expectedBytes);
      }

      @Override
      public long backlogBytes() {
        return 0;
      }

      @Override
      public void close() {}
    };
  }

  private static PeerLink unusedLink() {
    return new PeerLink(linkTo("peer", frame -> {}), new Neighbour("peer"));
  }
}
