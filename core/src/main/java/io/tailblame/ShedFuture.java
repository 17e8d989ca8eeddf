package io.tailblame;

import io.tailblame.engine.LookupException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The result of a miss that was shed. An ordinary future makes a stack trace at each {@link #join},
 * which costs more than a hit, and would keep an overloaded app overloaded.
 */
final class ShedFuture<T> extends CompletableFuture<T> {
  private final LookupException failure;

  ShedFuture(LookupException failure) {
    this.failure = failure;
    completeExceptionally(failure);
  }

  @Override
  public T join() {
    throw new Traceless(failure);
  }

  private static final class Traceless extends CompletionException {
    Traceless(LookupException cause) {
      super(cause.getMessage(), cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
