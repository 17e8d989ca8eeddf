package io.tailblame.sources.kafka;

import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a feed that could not see a restore of its database, and so vouches for nothing.
 */
final class BlindFeed implements OpenFeed {
  private static final String REASON =
      "this Kafka feed cannot see a restore or failover of the database behind the service. Name that in the feed's database, or see \"Restores and failovers\" in docs/kafka.md";

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return CompletableFuture.failedFuture(new Refusal(REASON));
  }

  @Override
  public void close() {}
}
