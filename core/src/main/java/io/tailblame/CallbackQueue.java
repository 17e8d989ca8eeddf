package io.tailblame;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs a burst of tasks on as few threads as it can, though any of them may block. Any thread may
 * call it.
 *
 * <p>While tasks are queued, one more thread is always on its way. If those at work are quick, it
 * finds nothing left. If they block, it takes the next task and sends for another.
 */
final class CallbackQueue implements Executor {
  private final Executor threads;
  private final Runnable work = this::work;

  // Guarded by this.
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private boolean threadComing;

  /** Whether the system has refused the last thread that was sent for. */
  private volatile boolean refused;

  /** Takes what gives each of its tasks a thread at once. */
  CallbackQueue(Executor threads) {
    this.threads = threads;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      queue.add(task);
    }
    sendForThread();
  }

  /** Returns how many tasks wait because the system has refused them a thread. It asks again. */
  int stranded() {
    if (!refused) {
      return 0;
    }
    sendForThread();
    synchronized (this) {
      return refused ? queue.size() : 0;
    }
  }

  private void work() {
    synchronized (this) {
      threadComing = false;
    }
    for (Runnable task = next(); task != null; task = next()) {
      sendForThread();
      task.run();
    }
  }

  private synchronized @Nullable Runnable next() {
    return queue.poll();
  }

  private void sendForThread() {
    synchronized (this) {
      if (threadComing || queue.isEmpty()) {
        return;
      }
      threadComing = true;
      refused = false;
    }
    try {
      threads.execute(work);
    } catch (OutOfMemoryError noThread) {
      synchronized (this) {
        refused = true;
        threadComing = false; // The tasks stay queued for a thread that is at work, or the next.
      }
    }
  }
}
