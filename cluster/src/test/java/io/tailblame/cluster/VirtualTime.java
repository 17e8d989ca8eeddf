package io.tailblame.cluster;

import io.tailblame.time.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A scheduler whose clock moves only when it is told to. */
public final class VirtualTime implements Scheduler {
  private record Task(long dueNanos, long order, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private long nanos;
  private long scheduled;
  private long wokeNanos = Long.MIN_VALUE;

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable work) {
    Task task = new Task(nanos + delayNanos, scheduled++, work);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long wokeNanos() {
    return wokeNanos;
  }

  /** Says that the clock has just stood still for some time. */
  public void wake() {
    wokeNanos = nanos;
  }

  public void runMillis(long millis) {
    long endNanos = nanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nanos = task.dueNanos();
      task.work().run();
    }
    nanos = endNanos;
  }
}
