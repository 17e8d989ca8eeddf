package io.tailblame;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs one backend's callbacks. Any thread may call it.
 *
 * <p>None waits for another, since that one may be waiting for it. To keep threads from piling up,
 * futures fail while too many are blocked, which skips the stages that wanted their values.
 */
final class Callbacks implements Executor {
  static final int MAX_BLOCKED = 1024;

  private final Executor threads;
  private final ClassLoader classLoader;
  private final AtomicInteger running = new AtomicInteger();

  Callbacks(Executor threads, ClassLoader classLoader) {
    this.threads = threads;
    this.classLoader = classLoader;
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(
        () -> {
          running.incrementAndGet();
          AppThreads.runAfresh(task, classLoader);
          running.decrementAndGet();
        });
  }

  /** Throws if the callback that calls this is one too many. */
  void requireRoom() {
    if (running.get() > MAX_BLOCKED) {
      throw new RejectedExecutionException(
          MAX_BLOCKED
              + " of this backend's callbacks are blocked; move slow work to an executor of the"
              + " app's, as with thenApplyAsync");
    }
  }
}
