package io.tailblame;

import io.tailblame.engine.Miss;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of a lookup that missed. Completing it runs the app's codec and callbacks, so the
 * engine's thread only marks it ready. Then one of these completes it:
 *
 * <ul>
 *   <li>The thread that waits for it or asks about it, if it has no callbacks. That caller depends
 *       on no pool, however many callbacks are blocked.
 *   <li>One of its backend's callback threads, otherwise.
 * </ul>
 */
final class MissFuture<T> extends AwaitedFuture<T> {
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicIntegerFieldUpdater<MissFuture> STATE =
      AtomicIntegerFieldUpdater.newUpdater(MissFuture.class, "state");

  private static final int READY = 0;
  private static final int CLAIMED = -1;

  /** The time by which another thread must take it, to complete it within its deadline. */
  final long handOverNanos;

  private final Page page;
  private final PageWaiters waiters;
  private final Callbacks callbacks;
  private final Supplier<T> decode;

  /** Only a lookup may be refused. Nobody handles a failure of {@link Page#ready}. */
  private boolean isLookup;

  private @Nullable Runnable whenMissEnds;

  /** How many of its misses have yet to end, which falls to READY, and then becomes CLAIMED. */
  private volatile int state;

  /** What waiting threads block on. The first of them makes it. */
  private volatile @Nullable Gate gate;

  MissFuture(
      Page page,
      PageWaiters waiters,
      Callbacks callbacks,
      long handOverNanos,
      int misses,
      Supplier<T> decode) {
    this.page = page;
    this.waiters = waiters;
    this.callbacks = callbacks;
    this.handOverNanos = handOverNanos;
    this.state = misses;
    this.decode = decode;
  }

  /**
   * Has the engine's thread run a short task as each miss ends, before any caller sees the result.
   */
  void whenMissEnds(Runnable task) {
    whenMissEnds = task;
  }

  /** Follows one of its misses, which has not been sent yet. */
  void follow(Miss miss) {
    isLookup = true;
    miss.whenEnded(this::missEnded);
  }

  /** Runs on the engine's thread. */
  private void missEnded() {
    if (whenMissEnds != null) {
      whenMissEnds.run();
    }
    if (countDown()) {
      page.lookupEnded();
      waiters.lookupEnded(this);
    }
  }

  /** Notes the end of one thing that it waits for, and returns whether that made it ready. */
  boolean countDown() {
    return STATE.decrementAndGet(this) == READY;
  }

  /** Sees to it that some thread will complete it, now that it is ready. */
  void release() {
    if (getNumberOfDependents() > 0 || !waiters.leaveForCaller(this)) {
      handOver();
    }
    openGate();
  }

  /** Returns whether it is ready, and nobody has started to complete it. */
  boolean unclaimed() {
    return state == READY;
  }

  /** Has another thread complete it, unless its caller does so first. */
  void handOver() {
    callbacks.execute(this::finishOnExecutor);
  }

  private void refuse(Throwable cause) {
    if (!isLookup || getNumberOfDependents() == 0) {
      finish(); // Its caller may yet come for the value.
    } else {
      completeExceptionally(cause);
    }
  }

  /** The app's executor is its own code too: it may block, or run a task on the calling thread. */
  private void finishOnExecutor() {
    Executor executor = waiters.appExecutor();
    if (executor == null) {
      finish();
      return;
    }
    try {
      executor.execute(this::finish);
    } catch (Throwable refused) {
      refuse(refused);
    }
  }

  private void finish() {
    if (!STATE.compareAndSet(this, READY, CLAIMED)) {
      return;
    }
    T value;
    try {
      value = decode.get();
    } catch (Throwable failure) {
      completeExceptionally(failure);
      return;
    }
    complete(value);
  }

  /** Completes it on this thread if it is ready, unless that would run somebody's callbacks. */
  void finishIfFree() {
    if (unclaimed() && getNumberOfDependents() == 0) {
      finish();
    }
  }

  /** Returns a gate that opens once this future is ready, or is done in some other way. */
  private Gate gate() {
    Gate made;
    synchronized (decode) { // Not this, which the app can lock.
      made = gate;
      if (made == null) {
        made = new Gate();
        gate = made;
      }
    }
    if (!mustWait()) {
      made.open();
    }
    return made;
  }

  private void openGate() {
    Gate made = gate;
    if (made != null) {
      made.open();
    }
  }

  private boolean mustWait() {
    return state > READY && !super.isDone();
  }

  /** Returns once it is ready or done, or the time is up. */
  @Override
  void beforeWait(long limitNanos) throws InterruptedException {
    if (!mustWait()) {
      page.send();
      finishIfFree();
      return;
    }
    waiters.beginWait();
    try {
      page.send();
      long startNanos = System.nanoTime();
      long stepNanos = waiters.nanosUntil(handOverNanos);
      for (long leftNanos = limitNanos;
          leftNanos > 0 && !opensWithin(Math.min(stepNanos, leftNanos));
          leftNanos = limitNanos - (System.nanoTime() - startNanos)) {
        stepNanos = waiters.failOverdue();
      }
    } finally {
      waiters.endWait();
    }
    finishIfFree();
  }

  /**
   * Until some thread has claimed it, it may be waiting for the app's executor, if there is one.
   */
  @Override
  boolean endsByItself() {
    return state == CLAIMED || waiters.appExecutor() == null;
  }

  @Override
  Patience patience() {
    return Patience.FOR_LOOKUPS;
  }

  private boolean opensWithin(long nanos) throws InterruptedException {
    return !mustWait() || gate().opensWithin(nanos);
  }

  @Override
  public T getNow(T valueIfAbsent) {
    finishIfFree();
    return super.getNow(valueIfAbsent);
  }

  @Override
  public boolean isDone() {
    finishIfFree();
    return super.isDone();
  }

  @Override
  public boolean isCompletedExceptionally() {
    finishIfFree();
    return super.isCompletedExceptionally();
  }

  /** Every stage that is added to this future asks for one of these first. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    finishIfFree();
    if (isLookup && !callbacks.takesStages() && !super.isDone() && getNumberOfDependents() == 0) {
      // The stage then runs on its caller's thread, and is not left to queue.
      completeExceptionally(Callbacks.refusal());
    }
    return new SendingFuture<>(page);
  }

  /** A stage that is composed with this future calls this first. */
  @Override
  public CompletableFuture<T> toCompletableFuture() {
    finishIfFree();
    return this;
  }

  @Override
  public boolean complete(T value) {
    boolean first = super.complete(value);
    openGate();
    return first;
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    boolean first = super.completeExceptionally(failure);
    openGate();
    return first;
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    boolean cancelled = super.cancel(mayInterrupt);
    openGate();
    return cancelled;
  }
}
