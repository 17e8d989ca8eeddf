package io.tailblame;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs one backend's callbacks, which may block. Any thread may call it.
 *
 * <p>A callback may be waiting for another of the same backend, so blocked ones must never take
 * every thread. Once they have half, the backend is <em>crowded</em>, and its futures take no new
 * stages. No more can then start to wait that way, and the other half serves those that already do.
 */
final class Callbacks implements Executor {
  static final int MAX_BLOCKED = 512;

  private final Lane lane;
  private final AtomicInteger running = new AtomicInteger();

  Callbacks(AppThreads threads) {
    lane = new Lane(new CallbackQueue(threads::start), threads.classLoader, 2 * MAX_BLOCKED);
  }

  @Override
  public void execute(Runnable task) {
    lane.execute(
        () -> {
          running.incrementAndGet();
          try {
            task.run();
          } finally {
            running.decrementAndGet();
          }
        });
  }

  boolean isCrowded() {
    return running.get() >= MAX_BLOCKED;
  }
}
