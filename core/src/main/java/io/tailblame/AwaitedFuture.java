package io.tailblame;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A future whose waiter only waits. A plain one's runs other tasks of its pool meanwhile, on its
 * own stack and for as long as they take, so a lookup would come back late and with an old value.
 */
abstract class AwaitedFuture<T> extends CompletableFuture<T> {
  /** Does what must come before a wait, within this time. */
  abstract void beforeWait(long limitNanos) throws InterruptedException;

  /**
   * Returns whether it will end with no help from any pool of the app's. If not, a waiter whose
   * pool has no thread left is refused, as the JDK's are: that pool could be deadlocked.
   */
  abstract boolean endsByItself();

  Patience patience() {
    return Patience.FOR_STAGES;
  }

  /** Returns whether it is done, once it is or the time is up. */
  private boolean isDoneWithin(long limitNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    beforeWait(limitNanos);
    if (super.isDone()) {
      return true;
    }
    long leftNanos = limitNanos - (System.nanoTime() - startNanos);
    if (leftNanos <= 0) {
      return false;
    }
    Gate gate = new Gate();
    // Unlike a stage of this future, anyOf takes itself off it when the wait is given up.
    CompletableFuture<Boolean> givenUp = new CompletableFuture<>();
    var unused = anyOf(this, givenUp).whenComplete((value, failure) -> gate.open());
    try {
      return gate.opensWithin(leftNanos, this::endsByItself, patience()) || super.isDone();
    } finally {
      givenUp.complete(true);
    }
  }

  /**
   * Returns a stage that runs on whichever thread completes this future, and so ends as it does.
   */
  private <U> CompletableFuture<U> direct(CompletableFuture<U> stage) {
    if (stage instanceof SendingFuture<U> ours && endsByItself()) {
      ours.markEndsByItself();
    }
    return stage;
  }

  @Override
  public final <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> step) {
    return direct(super.thenApply(step));
  }

  @Override
  public final CompletableFuture<Void> thenAccept(Consumer<? super T> step) {
    return direct(super.thenAccept(step));
  }

  @Override
  public final CompletableFuture<Void> thenRun(Runnable step) {
    return direct(super.thenRun(step));
  }

  @Override
  public final <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> step) {
    return direct(super.handle(step));
  }

  @Override
  public final CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> step) {
    return direct(super.whenComplete(step));
  }

  @Override
  public final CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> step) {
    return direct(super.exceptionally(step));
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
