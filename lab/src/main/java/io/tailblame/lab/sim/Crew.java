package io.tailblame.lab.sim;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Threads that do numbered jobs together, millions of times. One thread may call it, and does job 0
 * itself.
 *
 * <p>A turn lasts microseconds, less than waking a thread, so they spin. Each job stays with its
 * own thread, whose processor has its data cached. But the caller takes any job that has not been
 * started promptly, so with fewer free cores than threads it slows to the speed of one thread
 * rather than to that of the operating system's scheduler.
 */
final class Crew implements AutoCloseable {
  /** Longs between two counters, so that no two share a cache line. */
  private static final int SPACING = 16;

  private static final int TURN = SPACING;
  private static final long CLOSED = -1;
  private static final int SPINS_BEFORE_TAKING = 100;
  private static final int SPINS_BEFORE_YIELDING = 5_000;
  private static final int SPINS_BEFORE_SLEEPING = SPINS_BEFORE_YIELDING + 50_000;

  private final int jobs;
  private final IntConsumer work;
  private final IntPredicate spare;

  /** The turn; then for each job twice the last turn that it ended, less one while it runs. */
  private final AtomicLongArray counters;

  private volatile @Nullable Throwable failure;

  /** Starts the threads. One that is waiting calls {@code spare} until that returns false. */
  Crew(int jobs, IntConsumer work, IntPredicate spare) {
    this.spare = spare;
    this.jobs = jobs;
    this.work = work;
    counters = new AtomicLongArray((jobs + 2) * SPACING);
    for (int job = 1; job < jobs; job++) {
      int own = job;
      Thread thread = new Thread(() -> help(own), "simulation-" + job);
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Does every job once, and returns when all are done. */
  void runAll() {
    long turn = counters.getPlain(TURN) + 1;
    counters.setRelease(TURN, turn);
    work.accept(0);
    int spins = 0;
    for (int job = 1; job < jobs; job++) {
      while (counters.get(stateOf(job)) != 2 * turn) {
        if (spins < SPINS_BEFORE_TAKING || !tryToDo(job, turn)) {
          spins = pause(0, spins);
        }
      }
    }
    if (failure != null) {
      throw new IllegalStateException("the simulation failed", failure);
    }
  }

  private void help(int job) {
    long done = 0;
    int spins = 0;
    for (long turn = 0; turn != CLOSED; turn = counters.get(TURN)) {
      if (turn == done) {
        spins = pause(job, spins);
      } else {
        tryToDo(job, turn);
        done = turn;
        spins = 0;
      }
    }
  }

  private boolean tryToDo(int job, long turn) {
    if (counters.get(stateOf(job)) != 2 * turn - 2
        || !counters.compareAndSet(stateOf(job), 2 * turn - 2, 2 * turn - 1)) {
      return false;
    }
    try {
      work.accept(job);
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    counters.setRelease(stateOf(job), 2 * turn);
    return true;
  }

  private static int stateOf(int job) {
    return (job + 1) * SPACING;
  }

  /** Waits a moment, and returns the new count of spins. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding lets a thread that holds a job run sooner.
  private int pause(int job, int spins) {
    if (spins == 0 && spare.test(job)) {
      return 0;
    }
    if (spins < SPINS_BEFORE_YIELDING) {
      Thread.onSpinWait();
    } else if (spins < SPINS_BEFORE_SLEEPING) {
      Thread.yield();
    } else {
      LockSupport.parkNanos(100_000);
    }
    return spins + 1;
  }

  @Override
  public void close() {
    counters.set(TURN, CLOSED);
  }
}
