package io.tailblame.sources.redis;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Redis's feed, which renews only what its own source has read. Any thread may call it.
 *
 * <p>Redis names an expired key only when it deletes it, which can be hours later. The source asks
 * for each key's time to live, and a loader has no way to give one.
 */
record RedisFeed(OpenFeed follower, String feedDataset) implements OpenFeed {
  private static final String OTHER_SOURCE =
      "Redis names an expired key late, so its feed renews only what its own source has read."
          + " Build this backend on openSource() of a RedisBackend with the same URL and prefix";

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return follower.changesSince(since);
  }

  @Override
  public boolean needsItsSource() {
    return true;
  }

  @Override
  public ChangeFeed of(String dataset) {
    return dataset.equals(feedDataset)
        ? follower
        : since -> CompletableFuture.failedFuture(new Refusal(OTHER_SOURCE));
  }

  @Override
  public void close() {
    follower.close();
  }
}
