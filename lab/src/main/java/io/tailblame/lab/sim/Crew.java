package io.tailblame.lab.sim;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that do numbered jobs together, millions of times. Only the thread that made it may call
 * it, and that thread works too.
 *
 * <p>Each thread starts on the same jobs every turn, since its processor may still hold their data,
 * and then takes what the others have not begun. So nobody waits for a thread that is asleep or has
 * no core. A turn can be shorter than a wake-up, so an idle thread spins briefly before it sleeps.
 */
final class Crew implements AutoCloseable {
  /** Ints between two counters, so that no two share a cache line. */
  private static final int SPACING = 32;

  private static final long SPIN_NANOS = 300_000;

  /** Counts the jobs that are done, and then for each thread those of its own that have begun. */
  private record Turn(int jobs, IntConsumer work, AtomicIntegerArray counters) {}

  /**
   * A thread that gives another's id as its own. An engine batches its sampled hits by thread id,
   * so their order, and then its miss curves, would otherwise depend on which thread ran which job.
   */
  @SuppressWarnings("deprecation") // Its replacement, threadId(), is not in Java 17.
  private static final class StandIn extends Thread {
    private final Thread original;

    StandIn(Thread original, Runnable work, String name) {
      super(work, name);
      this.original = original;
      setDaemon(true);
    }

    @Override
    public long getId() {
      return original.getId();
    }
  }

  private final Thread[] threads;
  private volatile Turn turn = new Turn(0, job -> {}, new AtomicIntegerArray(0));
  private volatile boolean closed;
  private volatile @Nullable Throwable failure;

  Crew(int size) {
    threads = new Thread[size];
    threads[0] = Thread.currentThread();
    Turn none = turn;
    for (int index = 1; index < size; index++) {
      int own = index;
      threads[own] = new StandIn(threads[0], () -> help(own, none), "simulation-" + own);
      threads[own].start();
    }
  }

  /** Does every job from 0 up to {@code jobs} once, and returns when all are done. */
  void runAll(int jobs, IntConsumer work) {
    if (threads.length == 1) {
      for (int job = 0; job < jobs; job++) {
        work.accept(job);
      }
      return;
    }
    Turn next = new Turn(jobs, work, new AtomicIntegerArray((threads.length + 1) * SPACING));
    turn = next;
    wakeHelpers();
    join(next, 0);
    for (long since = System.nanoTime(); next.counters.get(0) < jobs; ) {
      pause(since);
    }
    if (failure != null) {
      throw new IllegalStateException("the simulation failed", failure);
    }
  }

  private void help(int own, Turn none) {
    Turn done = none;
    long since = System.nanoTime();
    while (!closed) {
      Turn current = turn;
      if (current.counters == done.counters) {
        pause(since);
      } else {
        join(current, own);
        done = current;
        since = System.nanoTime();
      }
    }
  }

  private void join(Turn current, int own) {
    int done = 0;
    for (int i = 0; i < threads.length; i++) {
      int owner = (own + i) % threads.length;
      for (int job = claim(current, owner); job < current.jobs; job = claim(current, owner)) {
        try {
          current.work.accept(job);
        } catch (RuntimeException | Error e) {
          failure = e;
        }
        done++;
      }
    }
    if (done > 0 && current.counters.addAndGet(0, done) == current.jobs && own != 0) {
      LockSupport.unpark(threads[0]);
    }
  }

  private int claim(Turn current, int owner) {
    return owner + threads.length * current.counters.getAndIncrement((owner + 1) * SPACING);
  }

  private static void pause(long sinceNanos) {
    if (System.nanoTime() - sinceNanos < SPIN_NANOS) {
      Thread.onSpinWait();
    } else {
      LockSupport.park();
    }
  }

  private void wakeHelpers() {
    for (int index = 1; index < threads.length; index++) {
      LockSupport.unpark(threads[index]);
    }
  }

  @Override
  public void close() {
    closed = true;
    wakeHelpers();
  }
}
