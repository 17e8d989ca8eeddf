package io.tailblame.lab.sim;

import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The one clock and task queue of a simulation. Tasks run in order of time, and then of queueing.
 * For one thread.
 *
 * <p>Messages all take the same time, so a plain queue keeps them in order. Other tasks go onto a
 * wheel of unsorted lists, and reach a small heap only when their tick comes; a cancelled timer,
 * which is most timers, never does. A task beyond the wheel's reach just goes round again.
 */
final class VirtualTime implements Clock {
  /** How long a message between two processes takes. */
  static final long HOP_NANOS = 250_000;

  private static final int TICK_SHIFT = 15;
  private static final int SLOT_MASK = (1 << 16) - 1;

  private final ArrayDeque<Task> messages = new ArrayDeque<>();
  private final @Nullable Task[] wheel = new Task[SLOT_MASK + 1];
  private final PriorityQueue<Task> due = new PriorityQueue<>((a, b) -> a.isBefore(b) ? -1 : 1);
  private long openedTick;
  private long nowNanos;
  private long queued;

  @Override
  public long nanos() {
    return nowNanos;
  }

  /** Queues a task for a time, or for now if that has passed. */
  void at(long nanos, Task task) {
    task.atNanos = Math.max(nanos, nowNanos);
    task.order = queued++;
    place(task);
  }

  /** Queues a task for when a message sent now arrives. */
  void afterHop(Task task) {
    task.atNanos = nowNanos + HOP_NANOS;
    task.order = queued++;
    messages.add(task);
  }

  /** Runs every task due up to and including a time, and leaves the clock there. */
  void runUntil(long nanos) {
    while (true) {
      Task message = messages.peek();
      long limitNanos = message == null ? nanos : Math.min(nanos, message.atNanos);
      while (due.isEmpty() && openedTick < limitNanos >> TICK_SHIFT) {
        openNextTick();
      }
      Task timer = due.peek();
      boolean timerFirst = timer != null && (message == null || timer.isBefore(message));
      Task task = timerFirst ? timer : message;
      if (task == null || task.atNanos > nanos) {
        nowNanos = nanos;
        return;
      }
      if (timerFirst) {
        due.remove();
      } else {
        messages.remove();
      }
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
        place(task);
      }
      task = following;
    }
  }

  private void place(Task task) {
    long tick = task.atNanos >> TICK_SHIFT;
    if (tick <= openedTick) {
      due.add(task);
    } else {
      int slot = (int) tick & SLOT_MASK;
      task.next = wheel[slot];
      wheel[slot] = task;
    }
  }
}
