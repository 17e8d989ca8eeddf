package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Threads for the app's own code, which may block for any time. One is started whenever none is
 * idle, so no task waits for another. {@link Lane}s limit how many each backend may take.
 *
 * <p>Its callers never park, for the reason that {@link io.tailblame.time.SystemScheduler} gives.
 */
final class AppThreads {
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  /**
   * Idle threads end this far apart. While thousands end at once, the JVM can start no thread for
   * over a second. See journal/bugs/ending-threads-stall-new-ones.md.
   */
  private static final long ENDS_APART_NANOS = MILLISECONDS.toNanos(10);

  /** At a close, so many threads may end together. */
  private static final int FEW = 100;

  /** The class loader of the thread that built the cache, which is the app's. */
  final ClassLoader classLoader = Thread.currentThread().getContextClassLoader();

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final SynchronousQueue<Runnable> toIdle = new SynchronousQueue<>();
  private final ThreadFactory factory;
  private final long idleNanos;

  /** The threads that are waiting for their turn to end. Each may yet take a task instead. */
  private final AtomicInteger ending = new AtomicInteger();

  /** If a close has found more than a few threads, the turns to end that none has taken yet. */
  private final AtomicInteger lastTurns = new AtomicInteger();

  private volatile boolean retired;

  AppThreads(ThreadFactory factory) {
    this(factory, IDLE_NANOS);
  }

  AppThreads(ThreadFactory factory, long idleNanos) {
    this.factory = factory;
    this.idleNanos = idleNanos;
  }

  void start(Runnable task) {
    if (!toIdle.offer(task)) {
      Thread thread = factory.newThread(() -> work(task));
      thread.start();
      threads.removeIf(each -> !each.isAlive());
      threads.add(thread);
    }
  }

  private void work(Runnable first) {
    for (Runnable task = first; task != null; task = next()) {
      task.run();
    }
    try {
      NANOSECONDS.sleep(lastTurns.getAndUpdate(left -> Math.max(0, left - 1)) * ENDS_APART_NANOS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private @Nullable Runnable next() {
    Runnable task = nextWithin(idleNanos);
    if (task != null) {
      return task;
    }
    task = nextWithin(ending.incrementAndGet() * ENDS_APART_NANOS);
    ending.decrementAndGet();
    return task;
  }

  private @Nullable Runnable nextWithin(long nanos) {
    Thread.interrupted();
    try {
      return retired ? null : toIdle.poll(nanos, NANOSECONDS);
    } catch (InterruptedException e) {
      return null;
    }
  }

  /**
   * Makes each thread end once it is idle and has had its turn, and waits for that until a reading
   * of {@link System#nanoTime}. Later tasks still run, so that no future is left incomplete.
   */
  void retire(long untilNanos) {
    threads.removeIf(each -> !each.isAlive());
    lastTurns.set(threads.size() > FEW ? threads.size() : 0);
    retired = true;
    wakeTheIdle();
    try {
      for (Thread thread : threads) {
        while (thread.isAlive()
            && !thread.equals(Thread.currentThread())
            && untilNanos - System.nanoTime() > 0) {
          thread.join(1);
          wakeTheIdle(); // One may have been just about to wait.
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void wakeTheIdle() {
    while (toIdle.offer(() -> {})) {}
  }
}
