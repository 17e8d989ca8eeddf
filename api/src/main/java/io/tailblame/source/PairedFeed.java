package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A feed as read for a source that it knows nothing of. Any thread may call it.
 *
 * <p>Such a feed cannot see the source's database restart or fail over, which may undo writes. So
 * each position is tagged with the {@linkplain Source#serverRun run} of that database. A position
 * is all that a kept cache, a disk or a peer has to show for its values, so none from another run
 * is renewed. The tag is one more log, and is also mixed into the epoch.
 */
final class PairedFeed implements ChangeFeed {
  private static final String OTHER_RUN = "its database restarted or failed over";

  private final ChangeFeed feed;
  private final Source source;

  PairedFeed(ChangeFeed feed, Source source) {
    this.feed = feed;
    this.source = source;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    String run = source.serverRun();
    if (run == null) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("the source has yet to log in to check for a failover"));
    }
    if (run.isEmpty()) {
      return ChangeFeed.askThen(feed, since, Padding::addUnpadded);
    }
    long tag = Key.of(run).hash() >>> 1;
    if (since != null && (since.logs() == 1 || since.offsetIn(since.logs() - 1) != tag)) {
      return ChangeFeed.askThen(
          feed, null, start -> Changes.startAt(tagged(start.to(), tag), OTHER_RUN));
    }
    return ChangeFeed.askThen(
        feed,
        since == null ? null : Position.of(since.epoch() ^ tag, since.logs() - 1, since::offsetIn),
        changes -> tagged(Padding.addUnpadded(changes), tag));
  }

  private static Changes tagged(Changes changes, long tag) {
    Position from = changes.from();
    return new Changes(
        from == null ? null : tagged(from, tag),
        tagged(changes.to(), tag),
        changes.keys(),
        changes.ageNanos(),
        changes.more(),
        changes.reason(),
        changes.provisional(),
        changes.values());
  }

  private static Position tagged(Position own, long tag) {
    return Position.of(
        own.epoch() ^ tag, own.logs() + 1, log -> log < own.logs() ? own.offsetIn(log) : tag);
  }
}
