package io.tailblame.lab.sim;

import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** One run of one process in virtual time: its timers and mail, which can be paused or killed. */
final class Host implements Scheduler {
  private final VirtualTime time;
  private final Queue<Task> backlog = new ArrayDeque<>();
  private boolean paused;
  private boolean dead;

  Host(VirtualTime time) {
    this.time = time;
  }

  @Override
  public long nanos() {
    return time.nanos();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    Task task = Task.of(this, action);
    time.at(time.nanos() + Math.min(delayNanos, Long.MAX_VALUE / 2), task);
    return task;
  }

  void at(long nanos, Runnable action) {
    time.at(nanos, Task.of(this, action));
  }

  /** Runs {@code action} here when a message sent now arrives. */
  void deliver(Runnable action) {
    time.afterHop(Task.of(this, action));
  }

  /** Runs {@code action} at {@code firstNanos}, and then once each period. */
  void repeat(long firstNanos, long periodNanos, Runnable action) {
    at(
        firstNanos,
        () -> {
          action.run();
          repeat(nanos() + periodNanos, periodNanos, action);
        });
  }

  void execute(Task task) {
    if (paused) {
      backlog.add(task);
    } else if (!dead && !task.cancelled) {
      task.run();
    }
  }

  /** Whether a task would run at once. */
  boolean running() {
    return !paused && !dead;
  }

  boolean dead() {
    return dead;
  }

  /** Freezes the process, or wakes it to do at once all that fell due meanwhile. */
  void setPaused(boolean nowPaused) {
    paused = nowPaused && !dead;
    while (!paused && !backlog.isEmpty()) {
      execute(backlog.remove());
    }
  }

  void kill() {
    dead = true;
    setPaused(false);
  }
}
