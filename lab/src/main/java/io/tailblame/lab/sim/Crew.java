package io.tailblame.lab.sim;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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
  private static final long SPIN_NANOS = 300_000;

  /** Jobs to be done together. Its flags say which of them have begun. */
  private static final class Turn {
    final int[] jobs;
    final IntConsumer work;
    final AtomicIntegerArray begun;
    final AtomicInteger unfinished;

    Turn(int[] jobs, IntConsumer work) {
      this.jobs = jobs;
      this.work = work;
      begun = new AtomicIntegerArray(jobs.length);
      unfinished = new AtomicInteger(jobs.length);
    }
  }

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
  private volatile Turn turn = new Turn(new int[0], job -> {});
  private final AtomicInteger sleepers = new AtomicInteger();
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

  /** Does each of these jobs once, and returns when all are done. */
  void runAll(int[] jobs, IntConsumer work) {
    if (threads.length == 1 || jobs.length <= 1) {
      for (int job : jobs) {
        work.accept(job);
      }
      return;
    }
    Turn next = new Turn(jobs, work);
    turn = next;
    wakeSleepers();
    join(next, 0);
    await(() -> next.unfinished.get() == 0);
    if (failure != null) {
      throw new IllegalStateException("the simulation failed", failure);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void help(int own, Turn none) {
    for (Turn current = none; !closed; current = turn) {
      Turn joined = current;
      join(joined, own);
      await(() -> turn != joined || closed);
    }
  }

  private void join(Turn current, int own) {
    int done = 0;
    for (int i = 0; i < current.jobs.length; i++) {
      done += current.jobs[i] % threads.length == own && tryJob(current, i) ? 1 : 0;
    }
    for (int i = current.jobs.length - 1; i >= 0; i--) {
      done += tryJob(current, i) ? 1 : 0;
    }
    if (done > 0 && current.unfinished.addAndGet(-done) == 0) {
      wakeSleepers();
    }
  }

  /** Does a job and returns true, unless another thread has begun it. */
  private boolean tryJob(Turn current, int index) {
    if (current.begun.get(index) != 0 || current.begun.getAndSet(index, 1) != 0) {
      return false;
    }
    try {
      current.work.accept(current.jobs[index]);
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    return true;
  }

  /** Waits for a condition. Whoever makes it true must then call {@link #wakeSleepers}. */
  private void await(BooleanSupplier condition) {
    for (long sinceNanos = System.nanoTime(); !condition.getAsBoolean(); ) {
      if (System.nanoTime() - sinceNanos < SPIN_NANOS) {
        Thread.onSpinWait();
      } else {
        sleepers.incrementAndGet();
        if (!condition.getAsBoolean()) {
          LockSupport.park();
        }
        sleepers.decrementAndGet();
      }
    }
  }

  private void wakeSleepers() {
    if (sleepers.get() > 0) {
      for (Thread thread : threads) {
        LockSupport.unpark(thread);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    wakeSleepers();
  }
}
