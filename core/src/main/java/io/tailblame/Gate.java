package io.tailblame;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;

/**
 * Opens once. A thread of a {@link ForkJoinPool} that waits at it runs no other task, and its pool
 * starts another thread in its place.
 */
final class Gate {
  /** Far past any deadline. By then a stage's own code may be waiting for the full pool. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  private final CountDownLatch latch = new CountDownLatch(1);

  void open() {
    latch.countDown();
  }

  /**
   * Returns whether it is open, once it is or the time is up.
   *
   * @param opensByItself whether it needs no help from any pool of the app's
   * @throws RejectedExecutionException if the waiter's pool has no thread left, and it may need
   *     such help or stays shut for seconds
   */
  boolean opensWithin(long nanos, BooleanSupplier opensByItself) throws InterruptedException {
    ForkJoinPool.ManagedBlocker wait =
        new ForkJoinPool.ManagedBlocker() {
          @Override
          public boolean block() throws InterruptedException {
            var unused = latch.await(nanos, NANOSECONDS);
            return true;
          }

          @Override
          public boolean isReleasable() {
            return latch.getCount() == 0;
          }
        };
    try {
      ForkJoinPool.managedBlock(wait);
    } catch (RejectedExecutionException poolIsFull) {
      long patienceNanos = opensByItself.getAsBoolean() ? PATIENCE_NANOS : 0;
      if (!latch.await(Math.min(nanos, patienceNanos), NANOSECONDS) && nanos > patienceNanos) {
        throw poolIsFull;
      }
    }
    return wait.isReleasable();
  }
}
