package io.tailblame.faults;

import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** One run of a server's process. Its clock has its own origin and speed, and it can be stopped. */
final class Host implements Scheduler {
  private final Time time;
  private final long startedNanos;
  private final double speed;
  private final List<Runnable> backlog = new ArrayList<>();
  boolean noticesSuspends = true;

  /** How far its wall clock has been set forward. */
  long wallAheadMillis;

  private boolean paused;
  private boolean dead;
  private long busyUntilNanos;
  private long resumedNanos = -1;
  private long uncountedNanos;
  private long wokeNanos = Long.MIN_VALUE;

  Host(Time time, double speed) {
    this.time = time;
    this.startedNanos = time.now();
    this.speed = speed;
  }

  @Override
  public long nanos() {
    return (long) ((time.now() - startedNanos - uncountedNanos) * speed);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Runnable[] pending = {task};
    time.after((long) Math.ceil(delayNanos / speed) + 1, () -> run(() -> pending[0].run()));
    return () -> pending[0] = () -> {};
  }

  /** Runs a task now, or on waking, or never. */
  void run(Runnable task) {
    if (paused) {
      backlog.add(task);
    } else if (!dead) {
      task.run();
    }
  }

  /** Runs a task that takes so long of the process's one loop, after those that came before it. */
  void work(long nanos, Runnable task) {
    if (nanos == 0) {
      run(task);
    } else {
      busyUntilNanos = Math.max(busyUntilNanos, time.now()) + nanos;
      time.after(busyUntilNanos - time.now(), () -> run(task));
    }
  }

  void pause() {
    paused = true;
  }

  /** Wakes up. Timers, replies and requests then run in any order, as on separate threads. */
  void resume(Random random) {
    paused = false;
    resumedNanos = time.now();
    List<Runnable> tasks = new ArrayList<>(backlog);
    backlog.clear();
    Collections.shuffle(tasks, random);
    tasks.forEach(this::run);
  }

  /** Lets time pass that its clock does not count, and leaves it paused. */
  void suspendFor(long nanos) {
    pause();
    time.pass(nanos + Time.MS);
    uncountedNanos += nanos;
    wokeNanos = noticesSuspends ? nanos() : wokeNanos;
  }

  /** Wakes up, and runs one task before anything that was waiting. */
  void resumeWith(Runnable first, Random random) {
    paused = false;
    first.run();
    resume(random);
  }

  @Override
  public long wokeNanos() {
    return wokeNanos;
  }

  @Override
  public long sleptNanos() {
    return uncountedNanos;
  }

  @Override
  public long wallMillis() {
    return time.now() / Time.MS + wallAheadMillis;
  }

  void kill() {
    dead = true;
  }

  boolean isDead() {
    return dead;
  }

  boolean stoppedSince(long nanos) {
    return dead || paused || resumedNanos >= nanos;
  }
}
