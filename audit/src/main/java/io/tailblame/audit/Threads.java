package io.tailblame.audit;

import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;

/** Threads whose failure ends the audit, since a record with a hole in it proves nothing. */
public final class Threads {
  public interface Task {
    void run() throws Exception;
  }

  public interface Step<T> {
    void run(T item) throws Exception;
  }

  private Threads() {}

  public static Thread start(Task task) {
    var thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                abort(e);
              }
            });
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private static void abort(Exception cause) {
    cause.printStackTrace(System.err);
    System.exit(3);
  }

  /** Runs each task on a thread of its own, and waits for them all. */
  public static void runAll(List<Task> tasks) throws InterruptedException {
    for (Thread thread : tasks.stream().map(Threads::start).toList()) {
      thread.join();
    }
  }

  /** A task that takes that step for all the items at once. */
  public static <T> Task forEach(List<T> items, Step<T> step) {
    return () -> runAll(items.stream().<Task>map(item -> () -> step.run(item)).toList());
  }

  static void holding(Lock lock, Task task) throws Exception {
    lock.lock();
    try {
      task.run();
    } finally {
      lock.unlock();
    }
  }

  public static void sleep(double millis) {
    double until = History.now() + millis;
    for (double left = millis; left > 0; left = until - History.now()) {
      LockSupport.parkNanos((long) (left * 1e6));
    }
  }
}
