package io.tailblame;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
   *     such help, or has used up its patience
   */
  boolean opensWithin(long nanos, BooleanSupplier opensByItself, Patience patience)
      throws InterruptedException {
    try {
      return opensWithSpareThread(nanos);
    } catch (RejectedExecutionException poolIsFull) {
      ForkJoinPool pool = ForkJoinTask.getPool();
      if (!opensByItself.getAsBoolean() || patience.isUsedUp(pool, System.nanoTime())) {
        throw poolIsFull;
      }
      boolean open = latch.await(Math.min(nanos, Patience.NANOS), NANOSECONDS);
      if (!open && nanos > Patience.NANOS) {
        patience.useUp(pool, System.nanoTime());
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
