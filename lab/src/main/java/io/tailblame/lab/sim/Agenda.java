package io.tailblame.lab.sim;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One machine's virtual clock and its tasks, which run in order of time. Any thread may {@link
 * #post}; the rest is for one thread at a time.
 *
 * <p>The heap keeps the times in an array of their own, so that ordering tasks does not load them.
 */
final class Agenda {
  private final AtomicReference<@Nullable Task> inbox = new AtomicReference<>();
  private final Queue<Task> dueNow = new ArrayDeque<>();
  private long[] times = new long[64];
  private Task[] tasks = new Task[64];
  private int size;
  private long firstNanos = Long.MAX_VALUE;
  private long nowNanos;
  private long earlyNanos;

  long nanos() {
    return nowNanos;
  }

  /** Returns the {@link Task#earlyNanos} of the task that is running. */
  long earlyNanos() {
    return earlyNanos;
  }

  /** Takes a task from another machine. It must not be due before the end of the present run. */
  void post(Task task) {
    task.next = inbox.get();
    while (!inbox.compareAndSet(task.next, task)) {
      task.next = inbox.get();
    }
  }

  void add(Task task) {
    if (task.atNanos < nowNanos) {
      throw new IllegalStateException("a task arrived after its time");
    }
    if (size == times.length) {
      times = Arrays.copyOf(times, 2 * size);
      tasks = Arrays.copyOf(tasks, 2 * size);
    }
    int slot = size++;
    while (slot > 0 && !precedes((slot - 1) / 2, task.atNanos, task)) {
      slot = moveInto(slot, (slot - 1) / 2);
    }
    place(slot, task.atNanos, task);
  }

  boolean mayHaveWorkBefore(long nanos) {
    return firstNanos < nanos || inbox.get() != null;
  }

  /** Runs every task due before a time, and leaves the clock there. */
  void runBefore(long nanos) {
    for (Task task = inbox.get() == null ? null : inbox.getAndSet(null); task != null; ) {
      Task following = task.next;
      task.next = null;
      add(task);
      task = following;
    }
    while (firstNanos < nanos) {
      nowNanos = firstNanos;
      while (firstNanos == nowNanos) {
        dueNow.add(removeFirst());
      }
      for (Task task = dueNow.poll(); task != null; task = dueNow.poll()) {
        earlyNanos = task.earlyNanos;
        task.host.execute(task);
      }
    }
    nowNanos = nanos;
  }

  @SuppressWarnings("NullAway") // Slots past the size are never read.
  private Task removeFirst() {
    Task first = tasks[0];
    long lastNanos = times[--size];
    Task last = tasks[size];
    tasks[size] = null;
    if (size == 0) {
      firstNanos = Long.MAX_VALUE;
      return first;
    }
    int slot = 0;
    for (int child = 1; child < size; child = 2 * slot + 1) {
      if (child + 1 < size && precedes(child + 1, times[child], tasks[child])) {
        child++;
      }
      if (!precedes(child, lastNanos, last)) {
        break;
      }
      slot = moveInto(slot, child);
    }
    place(slot, lastNanos, last);
    return first;
  }

  private boolean precedes(int slot, long nanos, Task task) {
    return times[slot] < nanos || (times[slot] == nanos && tasks[slot].order < task.order);
  }

  private int moveInto(int slot, int from) {
    times[slot] = times[from];
    tasks[slot] = tasks[from];
    return from;
  }

  private void place(int slot, long nanos, Task task) {
    times[slot] = nanos;
    tasks[slot] = task;
    firstNanos = times[0];
  }
}
