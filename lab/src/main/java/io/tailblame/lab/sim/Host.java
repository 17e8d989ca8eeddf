package io.tailblame.lab.sim;

import static io.tailblame.lab.sim.VirtualTime.HOP_NANOS;

import io.tailblame.time.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * A machine, or one run of a process on it, which can be paused or killed. Only code that runs on
 * the same machine may call it; others reach it by passing it to their own {@link #send}.
 */
final class Host implements Scheduler {
  private static final int MACHINE_BITS = 11;

  /** What a machine's processes share. Its own count orders tasks whatever the threads do. */
  private static final class Machine {
    final Agenda agenda = new Agenda();
    final LongUnaryOperator gathered;
    long nextOrder;

    Machine(int number, LongUnaryOperator gathered) {
      this.gathered = gathered;
      nextOrder = number;
    }
  }

  final Agenda agenda;
  private final Machine machine;
  private final Queue<Task> backlog = new ArrayDeque<>();
  private boolean gathering;
  private boolean paused;
  private boolean dead;
  private long busyUntilNanos;
  private boolean waking;

  /** Makes a machine, from a number of its own and the rule for when gathered tasks are due. */
  Host(int number, LongUnaryOperator gathered) {
    this(new Machine(number, gathered));
  }

  private Host(Machine machine) {
    this.machine = machine;
    this.agenda = machine.agenda;
  }

  /** Starts a process on this machine. */
  Host spawn() {
    return new Host(machine);
  }

  @Override
  public long nanos() {
    return agenda.nanos();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    return at(nanos() + Math.min(delayNanos, Long.MAX_VALUE / 2), action);
  }

  /** Runs {@code action} at a time, or now if that has passed. */
  Task at(long nanos, Runnable action) {
    return at(nanos, Task.of(this, action));
  }

  Task at(long nanos, Task task) {
    agenda.add(stamp(task, Math.max(nanos, nanos())));
    return task;
  }

  /** Runs {@code action} at {@code firstNanos}, and then once each period. */
  Task repeat(long firstNanos, long periodNanos, Runnable action) {
    return at(
        firstNanos,
        () -> {
          action.run();
          repeat(nanos() + periodNanos, periodNanos, action);
        });
  }

  /** Runs a task on its own machine, when a message that leaves now or later arrives. */
  Task send(Task task, long leavesNanos) {
    task.host.agenda.post(stamp(task, leavesNanos + HOP_NANOS));
    return task;
  }

  /** Runs {@code work}, and gathers the tasks that it makes, if {@link VirtualTime} gathers any. */
  <T> T gathering(Supplier<T> work) {
    gathering = true;
    T result = work.get();
    gathering = false;
    return result;
  }

  private Task stamp(Task task, long dueNanos) {
    task.atNanos = gathering ? Math.max(nanos(), machine.gathered.applyAsLong(dueNanos)) : dueNanos;
    task.earlyNanos = agenda.earlyNanos() + dueNanos - task.atNanos;
    task.order = machine.nextOrder;
    machine.nextOrder += 1 << MACHINE_BITS;
    return task;
  }

  /** Takes time from its one loop, during which its other tasks queue. */
  void spend(long nanos) {
    if (nanos > 0) {
      busyUntilNanos = Math.max(busyUntilNanos, nanos()) + nanos;
    }
  }

  void execute(Task task) {
    if (dead || task.cancelled) {
      return;
    }
    if (running()) {
      task.run();
    } else {
      backlog.add(task);
      wakeWhenFree();
    }
  }

  private void wakeWhenFree() {
    if (!waking && !paused && !backlog.isEmpty()) {
      waking = true;
      spawn()
          .at(
              busyUntilNanos,
              () -> {
                waking = false;
                catchUp();
              });
    }
  }

  private void catchUp() {
    while (!paused && !backlog.isEmpty() && (dead || nanos() >= busyUntilNanos)) {
      Task task = backlog.remove();
      if (!dead && !task.cancelled) {
        task.run();
      }
    }
    wakeWhenFree();
  }

  /** Whether a task would run at once. */
  boolean running() {
    return !paused && !dead && !waking && nanos() >= busyUntilNanos;
  }

  boolean isDead() {
    return dead;
  }

  /** Freezes the process, or wakes it to do at once all that fell due meanwhile. */
  void setPaused(boolean nowPaused) {
    paused = nowPaused && !dead;
    catchUp();
  }

  void kill() {
    dead = true;
    setPaused(false);
  }
}
