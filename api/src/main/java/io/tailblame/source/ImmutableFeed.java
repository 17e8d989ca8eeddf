package io.tailblame.source;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tailblame.data.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * See {@link ChangeFeed#immutable}. Its position is the same in every process, so peers' and kept
 * entries stay good.
 */
enum ImmutableFeed implements ChangeFeed, NonBlocking {
  INSTANCE;

  private static final Position HEAD = new Position(Key.of("immutable").hash(), 0);

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return completedFuture(
        HEAD.equals(since) ? new Changes(HEAD, HEAD, List.of(), 0, false) : Changes.startAt(HEAD));
  }
}
