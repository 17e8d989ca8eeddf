package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs one backend's callbacks, which may block. Any thread may call it.
 *
 * <p>A callback may be waiting for another of the same backend, so blocked ones must not take every
 * thread. Once they have half, the backend is <em>crowded</em>, and its futures take no new stages.
 *
 * <p>Stages that were added before that can still take the rest. A future that then waits long for
 * a thread is failed on a spare one, which frees any callback that is waiting for it.
 */
final class Callbacks {
  static final int MAX_BLOCKED = 512;
  private static final int MAX_THREADS = 2 * MAX_BLOCKED;
  private static final int SPARE_THREADS = 256;
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final Lane lane;
  private final Lane spares;
  private final AtomicInteger unfinished = new AtomicInteger();
  private final AtomicInteger running = new AtomicInteger();

  Callbacks(AppThreads threads, Scheduler scheduler) {
    this.scheduler = scheduler;
    lane = new Lane(new CallbackQueue(threads::start), threads.classLoader, MAX_THREADS);
    spares = new Lane(new CallbackQueue(threads::start), threads.classLoader, SPARE_THREADS);
  }

  /** Runs the task, or else {@code refuse} if it can have no thread. */
  void execute(Runnable task, Runnable refuse) {
    AtomicBoolean taken = new AtomicBoolean();
    if (unfinished.incrementAndGet() > MAX_THREADS) {
      refuseIfStuck(taken, refuse);
    }
    lane.execute(
        () -> {
          running.incrementAndGet();
          try {
            if (taken.compareAndSet(false, true)) {
              task.run();
            }
          } finally {
            running.decrementAndGet();
            unfinished.decrementAndGet();
          }
        });
  }

  private void refuseIfStuck(AtomicBoolean taken, Runnable refuse) {
    scheduler.schedule(
        PATIENCE_NANOS,
        () -> {
          if (running.get() >= MAX_THREADS && taken.compareAndSet(false, true)) {
            spares.execute(refuse);
          } else if (!taken.get()) {
            refuseIfStuck(taken, refuse);
          }
        });
  }

  boolean isCrowded() {
    return running.get() >= MAX_BLOCKED;
  }

  static RejectedExecutionException refusal() {
    return new RejectedExecutionException(
        MAX_BLOCKED
            + " of this backend's callbacks are blocked; move slow work to an executor of the"
            + " app's, as with thenApplyAsync");
  }
}
