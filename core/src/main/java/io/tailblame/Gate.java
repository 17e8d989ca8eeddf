package io.tailblame;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;

/**
 * Opens once. A thread of a {@link ForkJoinPool} that waits at it runs no other task, and its pool
 * starts another thread in its place.
 */
final class Gate {
  /** Far past any deadline. By then a stage's own code may be waiting for the full pool. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /** When each pool last ran out of patience. Its queued tasks must not each wait their turn. */
  private static final Map<ForkJoinPool, Long> STUCK =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final CountDownLatch latch = new CountDownLatch(1);

  void open() {
    latch.countDown();
  }

  /** Returns whether it is open, once it is or the time is up. A full pool does not refuse this. */
  boolean opensWithin(long nanos) throws InterruptedException {
    try {
      return opensWithSpareThread(nanos);
    } catch (RejectedExecutionException poolIsFull) {
      return latch.await(nanos, NANOSECONDS);
    }
  }

  /**
   * Is {@link #opensWithin(long)}, for a gate that the app's own code may hold shut.
   *
   * @param opensByItself whether it should need no help from any pool of the app's
   * @throws RejectedExecutionException if the waiter's pool has no thread left, and it may need
   *     such help, or it or another has just stayed shut for seconds
   */
  boolean opensWithin(long nanos, BooleanSupplier opensByItself) throws InterruptedException {
    try {
      return opensWithSpareThread(nanos);
    } catch (RejectedExecutionException poolIsFull) {
      ForkJoinPool pool = ForkJoinTask.getPool();
      Long stuckNanos = STUCK.get(pool);
      if (!opensByItself.getAsBoolean()
          || (stuckNanos != null && System.nanoTime() - stuckNanos < PATIENCE_NANOS)) {
        throw poolIsFull;
      }
      boolean open = latch.await(Math.min(nanos, PATIENCE_NANOS), NANOSECONDS);
      if (!open && nanos > PATIENCE_NANOS) {
        STUCK.put(pool, System.nanoTime());
        throw poolIsFull;
      }
      return open;
    }
  }

  private boolean opensWithSpareThread(long nanos) throws InterruptedException {
    ForkJoinPool.managedBlock(
        new ForkJoinPool.ManagedBlocker() {
          @Override
          public boolean block() throws InterruptedException {
            var unused = latch.await(nanos, NANOSECONDS);
            return true;
          }

          @Override
          public boolean isReleasable() {
            return isOpen();
          }
        });
    return isOpen();
  }

  private boolean isOpen() {
    return latch.getCount() == 0;
  }
}
