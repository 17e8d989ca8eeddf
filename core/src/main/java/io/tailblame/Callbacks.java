package io.tailblame;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs one backend's callbacks, which may block. Any thread may call it.
 *
 * <p>No callback ever waits for a blocked one's thread. Any number of them could be waiting for the
 * last in the queue, so any limit here could be a deadlock. The threads are bounded where the work
 * begins instead: while many are blocked, the backend's lookups take no new stages. Those of {@code
 * allOf} and {@link Page#ready} cannot be refused, so while far more are, its misses are refused.
 * Those for which the system has no thread count as blocked, which bounds the queue.
 */
final class Callbacks implements Executor {
  static final int MAX_BLOCKED_FOR_STAGES = 512;
  static final int MAX_BLOCKED_FOR_MISSES = 2048;

  private final CallbackQueue queue;
  private final Lane lane;
  private final AtomicInteger running = new AtomicInteger();

  Callbacks(AppThreads threads) {
    queue = new CallbackQueue(threads::start);
    lane = new Lane(queue, threads.classLoader, Integer.MAX_VALUE);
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

  boolean takesStages() {
    return blocked() < MAX_BLOCKED_FOR_STAGES;
  }

  boolean takesMisses() {
    return blocked() < MAX_BLOCKED_FOR_MISSES;
  }

  private int blocked() {
    return running.get() + queue.stranded();
  }

  static RejectedExecutionException refusal() {
    return new RejectedExecutionException(
        "too many of this backend's callbacks are blocked; move slow work to an executor of the"
            + " app's, as with thenApplyAsync");
  }
}
