package io.tailblame.time;

/** A clock with timers. Any thread may call it. Tasks are short, and must not block. */
public interface Scheduler extends Clock {
  /** Runs {@code task} once, after {@code delayNanos}, and never inside this call. */
  Timer schedule(long delayNanos, Runnable task);

  /** A task that has yet to run. */
  @FunctionalInterface
  interface Timer {
    /** Drops the task. One that is already starting may still run. */
    void cancel();
  }
}
