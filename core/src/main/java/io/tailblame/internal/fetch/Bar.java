package io.tailblame.internal.fetch;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key from being fetched until an instant has come and its last fetch has stopped.
 *
 * @param takesPlace whether that fetch counts toward {@code max_fetches} until the instant
 */
public record Bar(long endsNanos, Future<?> stopped, boolean takesPlace) {
  /** Stands for a fetch whose end cannot be seen, and which is taken to stop when it is told to. */
  static final CompletableFuture<?> UNSEEN = CompletableFuture.completedFuture(true);

  /** That of a flight which time alone does not end. */
  static final Bar ENDLESS = until(Long.MAX_VALUE);

  static Bar until(long endsNanos) {
    return new Bar(endsNanos, UNSEEN, false);
  }

  static Bar later(@Nullable Bar one, Bar other) {
    return one != null && one.endsNanos > other.endsNanos ? one : other;
  }

  Bar withoutPlace() {
    return new Bar(endsNanos, stopped, false);
  }

  public boolean isOver(long nowNanos) {
    return nowNanos >= endsNanos && stopped.isDone();
  }
}
