package io.tailblame.lab.sim;

import io.tailblame.time.Scheduler;
import org.jspecify.annotations.Nullable;

/** Something to do at one virtual time. It is its own queue node, so it can be queued only once. */
abstract class Task implements Scheduler.Timer {
  final Host host;
  long atNanos;

  /** How much later it would be due if nothing that led to it had been gathered. */
  long earlyNanos;

  long order;
  @Nullable Task next;
  boolean cancelled;

  /** Makes a task that waits while its host is paused, and is dropped if its host dies. */
  Task(Host host) {
    this.host = host;
  }

  static Task of(Host host, Runnable action) {
    return new Task(host) {
      private @Nullable Runnable pending = action;

      @Override
      void run() {
        if (pending != null) {
          pending.run();
        }
      }

      /** Lets go of what the action holds, since the task stays queued until its time. */
      @Override
      public void cancel() {
        super.cancel();
        pending = null;
      }
    };
  }

  abstract void run();

  @Override
  public void cancel() {
    cancelled = true;
  }
}
