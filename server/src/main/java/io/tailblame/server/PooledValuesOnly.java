package io.tailblame.server;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A feed that leaves out the values that its changes carry, while its backend has {@code pool:
 * false}.
 */
record PooledValuesOnly(ChangeFeed inner, BooleanSupplier pooled) implements ChangeFeed {
  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return ChangeFeed.askThen(
        inner, since, changes -> pooled.getAsBoolean() ? changes : changes.withValues(List.of()));
  }

  @Override
  public ChangeFeed of(String dataset) {
    return new PooledValuesOnly(inner.of(dataset), pooled);
  }

  @Override
  public boolean disowns(Position position) {
    return inner.disowns(position);
  }

  @Override
  public boolean needsItsSource() {
    return inner.needsItsSource();
  }
}
