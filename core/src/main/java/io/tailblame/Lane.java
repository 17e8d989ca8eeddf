package io.tailblame;

import io.tailblame.time.Tasks;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One backend's part of some {@link AppThreads}. Past its limit, tasks wait in order, and only for
 * tasks of the same lane. Any thread may call it, and it never runs a task on that thread.
 */
final class Lane implements Executor {
  private final Executor threads;
  private final ClassLoader classLoader;
  private final int maxThreads;
  private final Runnable drain = this::drain;

  // Guarded by this.
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private int running;

  Lane(Executor threads, ClassLoader classLoader, int maxThreads) {
    this.threads = threads;
    this.classLoader = classLoader;
    this.maxThreads = maxThreads;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      queue.add(task);
      if (running == maxThreads) {
        return;
      }
      running++;
    }
    try {
      threads.execute(drain);
    } catch (OutOfMemoryError noThread) {
      synchronized (this) {
        running--; // The task stays queued for the next thread.
      }
      throw noThread;
    }
  }

  /** Drops a task that has not started. */
  synchronized void remove(Runnable task) {
    queue.remove(task);
  }

  private void drain() {
    Thread thread = Thread.currentThread();
    for (Runnable task = next(); task != null; task = next()) {
      // Undo what the last task may have left.
      Thread.interrupted();
      thread.setContextClassLoader(classLoader);
      Tasks.runLogged(task);
    }
  }

  private synchronized @Nullable Runnable next() {
    Runnable task = queue.poll();
    if (task == null) {
      running--;
    }
    return task;
  }
}
