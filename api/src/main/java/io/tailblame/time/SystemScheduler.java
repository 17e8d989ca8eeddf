package io.tailblame.time;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Real time: {@link Clock#SYSTEM}, with timers on one daemon thread.
 *
 * <p>Its callers take only a monitor. The JDK's executors have locks that park, and before Java 24
 * virtual threads deadlock there if some of them hold monitors, as a lookup does.
 */
public final class SystemScheduler implements Scheduler, AutoCloseable {
  private static final long LONGEST_DELAY_NANOS = Long.MAX_VALUE / 2;

  private record Task(long dueNanos, long number, Runnable body) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      int byTime = Long.signum(dueNanos - other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }

  /** Also the lock. */
  private final NavigableSet<Task> pending = new TreeSet<>();

  private final Thread thread;
  private long scheduled;

  /** The thread will be awake by this task's time, even if the task has been cancelled. */
  private @Nullable Task awaited;

  private volatile boolean closed;

  public SystemScheduler() {
    this("tailblame-timer");
  }

  public SystemScheduler(String threadName) {
    thread = Tasks.daemons(threadName).newThread(this::runTasks);
    thread.start();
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
  public long sleptNanos() {
    return SYSTEM.sleptNanos();
  }

  @Override
  public long wallMillis() {
    return SYSTEM.wallMillis();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable body) {
    long dueNanos = System.nanoTime() + Math.max(0, Math.min(delayNanos, LONGEST_DELAY_NANOS));
    Task task;
    boolean isNext;
    synchronized (pending) {
      task = new Task(dueNanos, scheduled++, body);
      isNext = !closed && pending.add(task) && (awaited == null || task.compareTo(awaited) < 0);
      awaited = isNext ? task : awaited;
    }
    if (isNext) {
      LockSupport.unpark(thread);
    }
    return () -> {
      synchronized (pending) {
        pending.remove(task);
      }
    };
  }

  private void runTasks() {
    while (!closed) {
      Tasks.runLogged(this::runNextOrWait);
    }
  }

  private void runNextOrWait() {
    Task next;
    long waitNanos;
    synchronized (pending) {
      next = pending.isEmpty() ? null : pending.first();
      awaited = next;
      waitNanos = next == null ? Long.MAX_VALUE : next.dueNanos() - System.nanoTime();
      if (waitNanos <= 0) {
        pending.pollFirst();
      }
    }
    Thread.interrupted(); // One that a task has left would end every wait.
    if (next != null && waitNanos <= 0) {
      next.body().run();
    } else if (!closed) {
      LockSupport.parkNanos(waitNanos);
    }
  }

  /** Stops the thread. Tasks that have not run never will. */
  @Override
  public void close() {
    synchronized (pending) {
      closed = true;
      pending.clear();
    }
    thread.interrupt();
  }
}
