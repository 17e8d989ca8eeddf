package io.tailblame;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future whose waiter only waits. A plain one's runs tasks of the common pool meanwhile, on its
 * own stack and for as long as they take, so a lookup would come back late and with an old value.
 */
class AwaitedFuture<T> extends CompletableFuture<T> {
  /** A waiter helps only an executor that is itself a pool. */
  @Override
  @SuppressWarnings("UnnecessaryMethodReference") // It hides the pool.
  public final Executor defaultExecutor() {
    return super.defaultExecutor()::execute;
  }

  /** Does what must come before a wait, within this time. */
  void beforeWait(long limitNanos) throws InterruptedException {}

  /**
   * Returns whether it will end with no help from any pool of the app's. If not, a waiter whose
   * pool has no thread left is refused, as the JDK's are: that pool could be deadlocked.
   */
  boolean endsByItself() {
    return true;
  }

  /** Returns whether it is done, once it is or the time is up. */
  final boolean isDoneWithin(long limitNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    beforeWait(limitNanos);
    boolean poolIsFull = false;
    while (!super.isDone()) {
      long leftNanos = limitNanos - (System.nanoTime() - startNanos);
      if (leftNanos <= 0) {
        return false;
      }
      try {
        if (poolIsFull) {
          MILLISECONDS.sleep(1);
        } else {
          super.get(leftNanos, NANOSECONDS);
        }
      } catch (RejectedExecutionException e) {
        if (!endsByItself()) {
          throw e;
        }
        poolIsFull = true;
      } catch (ExecutionException | CancellationException | TimeoutException e) {
        // The caller asks for the outcome.
      }
    }
    return true;
  }

  @Override
  public final T join() {
    boolean interrupted = false;
    for (boolean done = false; !done; ) {
      try {
        done = isDoneWithin(Long.MAX_VALUE);
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return super.join();
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    var unused = isDoneWithin(Long.MAX_VALUE);
    return super.get();
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (!isDoneWithin(Math.max(0, unit.toNanos(timeout)))) {
      throw new TimeoutException();
    }
    return super.get();
  }
}
