package io.tailblame.cluster.feed;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.SystemScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnSourceTest {
  private static final Position START = new Position(1, 0);

  /** A feed that leaves some changes for its source to find, as Redis's does with expiries. */
  private static final class Partial implements ChangeFeed {
    @Override
    public CompletableFuture<Changes> changesSince(Position since) {
      return CompletableFuture.completedFuture(Changes.startAt(START));
    }

    @Override
    public boolean needsItsSource() {
      return true;
    }
  }

  @Test
  void aRelayRefusesALoaderTheFeedThatNeedsItsOwnSource() {
    try (Network network = new Network(Security.NONE, 1);
        SystemScheduler scheduler = new SystemScheduler();
        FeedServer relay = new FeedServer(network, Address.loopback(0));
        Mirror mirror = Mirror.follow("offers", new Partial(), scheduler);
        FeedClient client = new FeedClient(network, List.of(relay.address()))) {
      relay.offer("offers", "redis://offers", mirror);
      ChangeFeed feed = client.feed("offers");

      Await.until(
          "its own source is served",
          () -> feed.of("redis://offers").changesSince(null).handle((all, e) -> e == null).join());
      assertThatThrownBy(() -> feed.of("").changesSince(null).join())
          .hasMessageContaining("openSource()");
    }
  }
}
