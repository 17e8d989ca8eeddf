package io.tailblame;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.ForwardingFeed;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A feed that the app wrote, called off the engine's threads. */
record AppFeed(ChangeFeed inner, AppCalls calls) implements ForwardingFeed, NonBlocking {
  /** Returns the feed itself if it never blocks. */
  static ChangeFeed around(ChangeFeed feed, AppCalls calls) {
    return feed instanceof NonBlocking ? feed : new AppFeed(feed, calls);
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    CompletableFuture<Changes> answer = new CompletableFuture<>();
    AppCalls.Started call =
        calls.<Changes>start(
            () -> inner.changesSince(since),
            changes -> answer.complete(Objects.requireNonNull(changes, "the feed answered null")),
            answer::completeExceptionally);
    var unused =
        answer.whenComplete(
            (changes, failure) -> {
              if (answer.isCancelled()) {
                call.cancel();
              }
            });
    return answer;
  }

  @Override
  public ChangeFeed rewrap(ChangeFeed other) {
    return new AppFeed(other, calls);
  }
}
