package io.tailblame;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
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

  /**
   * Returns whether it is open, once it is or the time is up.
   *
   * @param opensByItself whether it needs no help from any pool of the app's
   * @throws RejectedExecutionException if it may, and the waiter's pool has no thread left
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
      if (!opensByItself.getAsBoolean()) {
        throw poolIsFull;
      }
      wait.block();
    }
    return wait.isReleasable();
  }
}
