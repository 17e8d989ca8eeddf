package io.tailblame.audit;

import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Threads whose failure ends the audit, since a record with a hole in it proves nothing. */
final class Threads {
  interface Task {
    void run() throws Exception;
  }

  private Threads() {}

  static Thread start(Task task) {
    var thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                Audit.abort(e);
              }
            });
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /** Runs each task on a thread of its own, and waits for them all. */
  static void runAll(List<Task> tasks) throws InterruptedException {
    for (Thread thread : tasks.stream().map(Threads::start).toList()) {
      thread.join();
    }
  }

  static void sleep(double millis) {
    double until = History.now() + millis;
    for (double left = millis; left > 0; left = until - History.now()) {
      LockSupport.parkNanos((long) (left * 1e6));
    }
  }
}
