package io.tailblame;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Threads for the app's own code, which may block for any time. One is started whenever none is
 * idle, so no task waits for another. {@link Lane}s limit how many each backend may take.
 */
final class AppThreads {
  private static final int IDLE_SECONDS = 10;

  /** The class loader of the thread that built the cache, which is the app's. */
  final ClassLoader classLoader = Thread.currentThread().getContextClassLoader();

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor pool;

  AppThreads(ThreadFactory factory) {
    ThreadFactory tracked =
        worker -> {
          Thread thread = factory.newThread(worker);
          threads.removeIf(each -> each.getState() == Thread.State.TERMINATED);
          threads.add(thread);
          return thread;
        };
    pool =
        new ThreadPoolExecutor(
            0, Integer.MAX_VALUE, IDLE_SECONDS, SECONDS, new SynchronousQueue<>(), tracked);
  }

  void start(Runnable task) {
    pool.execute(task);
  }

  /**
   * Makes each thread end as soon as it is idle, and waits for that until a reading of {@link
   * System#nanoTime}. Later tasks still run, so that no future is left incomplete.
   */
  void retire(long untilNanos) {
    pool.setKeepAliveTime(0, SECONDS);
    try {
      for (Thread thread : threads) {
        if (!thread.equals(Thread.currentThread())) {
          NANOSECONDS.timedJoin(thread, untilNanos - System.nanoTime());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
