package io.tailblame.sources.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names a cluster in its feed's positions, so that a server can tell when it reads one cluster and
 * its relay another. It is one more log, which has no changes, and whose offset is the name.
 */
record ClusterMark(long offset) implements ChangeFeed {
  /** It sorts after every node's id, so its offset is a position's last. */
  static final String LOG_NAME = "~cluster";

  private static final int KIND_SHIFT = 56;
  private static final long KIND = 'c';

  static ClusterMark of(SlotMap map) {
    return new ClusterMark(KIND << KIND_SHIFT | map.primariesHash() >>> (Long.SIZE - KIND_SHIFT));
  }

  /** Returns whether the position names another cluster. An app's own feed names none. */
  boolean isForeign(@Nullable Position feed) {
    long last = feed == null ? 0 : feed.offsetIn(feed.logs() - 1);
    return last >>> KIND_SHIFT == KIND && last != offset;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    Position only = new Position(0, offset);
    return completedFuture(
        only.equals(since) ? new Changes(only, only, List.of(), 0, false) : Changes.startAt(only));
  }
}
