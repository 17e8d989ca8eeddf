package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** What several tests ask of a feed. */
final class FeedChecks {
  private FeedChecks() {}

  /** Returns a service's feed that names no slice, for a test that lists every change. */
  static KafkaFeed unsweptService(KafkaCluster cluster) {
    return KafkaFeed.ofService(cluster)
        .restoresAnnounced()
        .timeToLive(Duration.ofMillis(Long.MAX_VALUE));
  }

  /** Checks that, for the next 2 s, the feed vouches for no write that is acknowledged from now. */
  static void assertStopsVouching(ChangeFeed feed, Position position) {
    long stoppedNanos = Clock.SYSTEM.nanos();
    while (Clock.SYSTEM.nanos() - stoppedNanos < SECONDS.toNanos(2)) {
      long askedNanos = Clock.SYSTEM.nanos();
      Changes changes = feed.changesSince(position).exceptionally(failure -> null).join();
      if (changes != null) {
        assertThat(changes.ageNanos()).isGreaterThanOrEqualTo(askedNanos - stoppedNanos);
        position = changes.to();
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(20));
    }
  }

  /** Waits until the feed resets a reader at this position, and returns its reason. */
  static String awaitReset(ChangeFeed feed, Position position) {
    return eventually()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> feed.changesSince(position).get(3, SECONDS), changes -> changes.from() == null)
        .reason();
  }
}
