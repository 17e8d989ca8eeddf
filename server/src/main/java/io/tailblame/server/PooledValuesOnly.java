package io.tailblame.server;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.ForwardingFeed;
import io.tailblame.source.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A feed that leaves out the values that its changes carry, while its backend has {@code pool:
 * false}.
 */
record PooledValuesOnly(ChangeFeed inner, BooleanSupplier pooled) implements ForwardingFeed {
  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return ChangeFeed.askThen(
        inner, since, changes -> pooled.getAsBoolean() ? changes : changes.withValues(List.of()));
  }

  @Override
  public ChangeFeed rewrap(ChangeFeed other) {
    return new PooledValuesOnly(other, pooled);
  }
}
