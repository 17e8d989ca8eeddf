package io.tailblame.lab.sim;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A virtual clock with its tasks, which run in order of time. For one thread at a time.
 *
 * <p>Tasks go onto a wheel of unsorted lists, and reach a small heap only when their tick comes. A
 * cancelled timer, which is most timers, never does. A task beyond the wheel's reach just goes
 * round again.
 */
final class Agenda {
  private static final int TICK_SHIFT = 17;
  private static final int SLOT_MASK = (1 << 13) - 1;

  private final @Nullable Task[] wheel = new Task[SLOT_MASK + 1];
  private final PriorityQueue<Task> due = new PriorityQueue<>((a, b) -> a.isBefore(b) ? -1 : 1);
  private long openedTick;
  private long nowNanos;

  long nanos() {
    return nowNanos;
  }

  void add(Task task) {
    if (task.atNanos < nowNanos) {
      throw new IllegalStateException("a task arrived after its time");
    }
    long tick = task.atNanos >> TICK_SHIFT;
    if (tick <= openedTick) {
      due.add(task);
    } else {
      int slot = (int) tick & SLOT_MASK;
      task.next = wheel[slot];
      wheel[slot] = task;
    }
  }

  /** Runs every task due before a time, and leaves the clock there. */
  void runBefore(long nanos) {
    while (true) {
      while (due.isEmpty() && openedTick < nanos >> TICK_SHIFT) {
        openNextTick();
      }
      Task task = due.peek();
      if (task == null || task.atNanos >= nanos) {
        nowNanos = nanos;
        return;
      }
      due.remove();
      nowNanos = task.atNanos;
      task.host.execute(task);
    }
  }

  private void openNextTick() {
    int slot = (int) ++openedTick & SLOT_MASK;
    Task task = wheel[slot];
    if (task != null) {
      wheel[slot] = null;
    }
    while (task != null) {
      Task following = task.next;
      task.next = null;
      if (!task.cancelled) {
        add(task);
      }
      task = following;
    }
  }
}
