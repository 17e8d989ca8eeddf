package io.tailblame;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future derived from a miss's. It sends its page's misses before anyone waits for it. */
final class SendingFuture<T> extends CompletableFuture<T> {
  private final Page page;

  SendingFuture(Page page) {
    this.page = page;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new SendingFuture<>(page);
  }

  @Override
  public T join() {
    page.send();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    page.send();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    page.send();
    return super.get(timeout, unit);
  }
}
