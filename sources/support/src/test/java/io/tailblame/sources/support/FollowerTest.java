package io.tailblame.sources.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.testkit.FeedReader;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FollowerTest {
  @Test
  void anErrorEndsItsSessionAndNotTheFeed() {
    AtomicInteger started = new AtomicInteger();
    Follower.Sessions sessions =
        log ->
            new Follower.Session() {
              @Override
              public void start() {
                log.restartAt(new Position(started.incrementAndGet(), 0));
              }

              @Override
              public void catchUp() {
                if (started.get() == 1) {
                  throw new NoClassDefFoundError("a class of the driver");
                }
              }

              @Override
              public void close() {}
            };

    try (OpenFeed feed = Follower.start("test", sessions)) {
      assertThat(FeedReader.caughtUp(feed).position()).isEqualTo(new Position(2, 0));
    }
  }
}
