package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Link;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers that have each dialled a lane to the other. */
class LaneTest {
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

  private static PeerLink unusedLink() {
    Object link =
        Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (self, method, args) -> null);
    return new PeerLink((Link) link, new Neighbour("peer"));
  }
}
