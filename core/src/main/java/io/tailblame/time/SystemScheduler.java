package io.tailblame.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/** Real time: {@link Clock#SYSTEM}, with timers on one daemon thread. */
public final class SystemScheduler implements Scheduler, AutoCloseable {

  private final ScheduledThreadPoolExecutor executor;

  public SystemScheduler() {
    executor =
        new ScheduledThreadPoolExecutor(
            1, Tasks.daemons("tailblame-timer"), new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
  }

  @Override
  public long nanos() {
    return SYSTEM.nanos();
  }

  @Override
  public long wokeNanos() {
    return SYSTEM.wokeNanos();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future = Tasks.schedule(executor, delayNanos, NANOSECONDS, task);
    return () -> future.cancel(false);
  }

  /** Stops the thread. Tasks that have not run never will. */
  @Override
  public void close() {
    executor.shutdownNow();
  }
}
