package io.tailblame.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.disk.Lineage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InquiryTest {
  @Test
  void aWokenServerAmongPeersOfTheLastReleaseNeedsAnAnswerFromOnlyOne() {
    List<Peer> peers = IntStream.range(0, 100).mapToObj(rank -> new Peer("p" + rank)).toList();
    peers.forEach(peer -> peer.format = PeerStatus.FORMAT - 1);
    Inquiry inquiry = Inquiry.among(peers, "self", 0);
    assertThat(inquiry.isDoneWith(peers)).isFalse();

    inquiry.take(peers.get(7), new Standing(Lineage.UNKNOWN, false, true, true, true), null);

    assertThat(inquiry.isDoneWith(peers)).isTrue();
  }
}
