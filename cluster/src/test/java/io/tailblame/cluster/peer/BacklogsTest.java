package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Link;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.PeerNetwork;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A home that offers values of 1 MB to peers whose sockets take nothing. */
class BacklogsTest {
  private static final int VALUE_BYTES = 1 << 20;

  private static final class StuckLink implements Link {
    long backlogBytes;

    @Override
    public String remoteName() {
      return "peer";
    }

    @Override
    public int format() {
      return Records.FORMAT;
    }

    @Override
    public boolean send(ByteBuf frame) {
      throw new AssertionError("the test adds to the backlog itself");
    }

    @Override
    public ByteBuf newFrame(int expectedBytes) {
      return Unpooled.buffer(expectedBytes);
    }

    @Override
    public long backlogBytes() {
      return backlogBytes;
    }

    @Override
    public void close() {
      backlogBytes = 0;
    }
  }

  private final Backlogs backlogs = new Backlogs();
  private final Map<String, PeerLink> links = new HashMap<>();
  private long nowNanos;

  private final PeerNetwork network =
      new PeerNetwork() {
        @Override
        public void send(String peer, Frame frame) {}

        @Override
        public long backlogBytes() {
          return backlogs.totalBytes(nowNanos);
        }

        @Override
        public long backlogBytes(String peer) {
          return linkTo(peer).backlogBytes();
        }
      };

  @Test
  void aThousandStuckPeersStayWithinOneBudget() {
    offer(1000, 20);
    long heldBytes = links.values().stream().mapToLong(PeerLink::backlogBytes).sum();
    assertThat(heldBytes).isBetween(64L << 20, PeerNetwork.MAX_BACKLOG_BYTES + VALUE_BYTES);
    assertThat(backlogs.areSmall()).isFalse();
  }

  @Test
  void fortyStuckPeersLeaveRoomForAnotherPeersPagesButNotForItsSpares() {
    offer(40, 20);
    assertThat(network.hasRoomFor("quick", /* background= */ false)).isTrue();
    assertThat(network.hasRoomFor("quick", /* background= */ true)).isFalse();
  }

  @Test
  void theRoomComesBackWhenTheLinksEmpty() {
    offer(1000, 1);
    links.values().forEach(link -> link.link.close());
    nowNanos += 2_000_000;
    assertThat(network.hasRoomFor("peer0", /* background= */ true)).isTrue();
    assertThat(backlogs.areSmall()).isTrue();
  }

  private void offer(int peers, int valuesEach) {
    for (int value = 0; value < peers * valuesEach; value++) {
      String peer = "peer" + value % peers;
      if (backlogs.areSmall() || network.hasRoomFor(peer, /* background= */ false)) {
        backlogs.add(linkTo(peer), VALUE_BYTES);
        ((StuckLink) linkTo(peer).link).backlogBytes += VALUE_BYTES;
      }
    }
  }

  private PeerLink linkTo(String peer) {
    return links.computeIfAbsent(peer, name -> new PeerLink(new StuckLink(), new Neighbour(name)));
  }
}
