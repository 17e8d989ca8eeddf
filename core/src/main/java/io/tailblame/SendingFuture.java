package io.tailblame;

import java.util.concurrent.CompletableFuture;

/**
 * A future that a page gave complete, or that derives from any of its. It sends its page's misses
 * before anyone waits for it.
 */
final class SendingFuture<T> extends AwaitedFuture<T> {
  private final Page page;
  private volatile boolean endsByItself;

  SendingFuture(Page page) {
    this.page = page;
  }

  /** Returns one that is complete, so that a stage of it may still wait for a miss. */
  static <T> CompletableFuture<T> completed(Page page, T value) {
    SendingFuture<T> future = new SendingFuture<>(page);
    future.complete(value);
    return future;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new SendingFuture<>(page);
  }

  void markEndsByItself() {
    endsByItself = true;
  }

  @Override
  boolean endsByItself() {
    return endsByItself;
  }

  @Override
  void beforeWait(long limitNanos) {
    if (!isDone()) {
      page.send();
    }
  }
}
