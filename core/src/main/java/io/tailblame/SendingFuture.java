package io.tailblame;

import java.util.concurrent.CompletableFuture;

/** A future derived from a miss's. It sends its page's misses before anyone waits for it. */
final class SendingFuture<T> extends AwaitedFuture<T> {
  private final Page page;

  SendingFuture(Page page) {
    this.page = page;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new SendingFuture<>(page);
  }

  @Override
  boolean endsByItself() {
    return false;
  }

  @Override
  void beforeWait(long limitNanos) {
    page.send();
  }
}
