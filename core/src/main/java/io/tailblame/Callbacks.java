package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs one backend's callbacks, which may block. Any thread may call it.
 *
 * <p>Once blocked callbacks have half the threads, the backend is <em>crowded</em>, and its futures
 * take no new stages. Stages that were added before that, or through {@code allOf}, can still take
 * the rest, and may be waiting for others. Two things keep that from being a deadlock:
 *
 * <ul>
 *   <li>A lookup that a callback makes has its own callbacks run one level deeper, on other
 *       threads.
 *   <li>A future that waits long while every thread is blocked is failed, on a spare one.
 * </ul>
 */
final class Callbacks {
  static final int MAX_BLOCKED = 512;
  private static final int MAX_THREADS = 2 * MAX_BLOCKED;
  private static final int SPARE_THREADS = 256;
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  private static final int DEEPEST = 3;

  /** The level of the callback that a thread is running. */
  private static final ThreadLocal<@Nullable Integer> LEVEL = new ThreadLocal<>();

  private final int level;
  private final @Nullable Callbacks deeper;
  private final Scheduler scheduler;
  private final Lane lane;
  private final Lane spares;
  private final AtomicInteger unfinished = new AtomicInteger();
  private final AtomicInteger running = new AtomicInteger();

  Callbacks(AppThreads threads, Scheduler scheduler) {
    this(threads, scheduler, 0);
  }

  private Callbacks(AppThreads threads, Scheduler scheduler, int level) {
    this.level = level;
    this.deeper = level == DEEPEST ? null : new Callbacks(threads, scheduler, level + 1);
    this.scheduler = scheduler;
    lane = new Lane(new CallbackQueue(threads::start), threads.classLoader, MAX_THREADS);
    spares = new Lane(new CallbackQueue(threads::start), threads.classLoader, SPARE_THREADS);
  }

  /** Returns the level for a lookup that the calling thread makes. */
  Callbacks forCaller() {
    Integer callers = LEVEL.get();
    return callers == null || callers < level || deeper == null ? this : deeper.forCaller();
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
              run(task);
            }
          } finally {
            running.decrementAndGet();
            unfinished.decrementAndGet();
          }
        });
  }

  private void run(Runnable task) {
    LEVEL.set(level);
    task.run();
  }

  private void refuseIfStuck(AtomicBoolean taken, Runnable refuse) {
    scheduler.schedule(
        PATIENCE_NANOS,
        () -> {
          if (running.get() >= MAX_THREADS && taken.compareAndSet(false, true)) {
            spares.execute(() -> run(refuse));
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
