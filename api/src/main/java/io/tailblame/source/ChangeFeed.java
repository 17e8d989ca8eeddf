package io.tailblame.source;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Tells which of a backend's keys have changed. A change is published only once reads see it. */
@FunctionalInterface
public interface ChangeFeed {
  /**
   * Asks for the changes after a position. Any thread may call this, so it must not block. Only a
   * plugin's feed may, since it is given threads of its own. The caller may ask again before it has
   * an answer, and cancels a future that it has given up on.
   *
   * @param since where the caller is, or null if it has no position yet
   */
  CompletableFuture<Changes> changesSince(@Nullable Position since);

  /**
   * Returns this feed as read for a {@linkplain Source#dataset dataset}. One that knows that it
   * follows other data then fails every request. A feed that wraps another must pass the call on.
   */
  default ChangeFeed of(String dataset) {
    return this;
  }

  /**
   * Returns whether it leaves some changes, such as expiries, for its backend's own source to find.
   * A relay then serves it only to a reader that names that source's dataset. A feed that wraps
   * another for a relay must pass the call on.
   */
  default boolean needsItsSource() {
    return false;
  }

  /**
   * Returns whether it knows that a position is from a history that was undone, as by a restore. A
   * relay asks this at each poll, so it must be quick. A feed that wraps another for a relay must
   * pass the call on.
   */
  default boolean disowns(Position position) {
    return false;
  }

  /**
   * Returns the feed for a backend whose values never change and are never deleted, as when a key
   * holds its content's hash. A value then stays cached until it is evicted. "Not found" is not
   * renewed, since the key may yet be written, and spot checks still catch a value that changes.
   */
  static ChangeFeed immutable() {
    return ImmutableFeed.INSTANCE;
  }

  /** Calls {@link #changesSince}, and returns whatever that throws as a failed future. */
  static CompletableFuture<Changes> ask(ChangeFeed feed, @Nullable Position since) {
    try {
      return feed.changesSince(since);
    } catch (Throwable e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Asks, and passes the answer through {@code step}. Cancelling the result cancels the request.
   */
  static CompletableFuture<Changes> askThen(
      ChangeFeed feed, @Nullable Position since, UnaryOperator<Changes> step) {
    CompletableFuture<Changes> asked = ask(feed, since);
    CompletableFuture<Changes> result = asked.thenApply(step);
    var unused = result.whenComplete((changes, failure) -> asked.cancel(false));
    return result;
  }
}
