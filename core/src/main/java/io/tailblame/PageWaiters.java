package io.tailblame;

import io.tailblame.engine.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides who completes a page's futures. Any thread may call it.
 *
 * <p>A caller that is waiting for the page, or for one of its futures, is about to ask for the
 * rest. So those are left for it for a while, which saves waking a thread for each.
 */
final class PageWaiters {
  /** How often futures that were left for a caller are checked. */
  static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Page page;
  private final Tailblame cache;

  // Guarded by this.
  private final List<MissFuture<?>> left = new ArrayList<>();
  private final List<Round> rounds = new ArrayList<>(1);
  private int blockedCallers;
  private int unendedLookups;
  private long handOverNanos;
  private @Nullable Callbacks callbacks;

  /** One for each call of {@link #whole}, since a caller may complete its own, as by a timeout. */
  private List<MissFuture<Page>> wholes = List.of();

  PageWaiters(Page page, Tailblame cache) {
    this.page = page;
    this.cache = cache;
  }

  synchronized void lookupMissed(Round round, Callbacks itsCallbacks, long itsHandOverNanos) {
    if (!rounds.contains(round)) {
      rounds.removeIf(earlier -> !earlier.waiting());
      rounds.add(round);
    }
    unendedLookups++;
    callbacks = itsCallbacks;
    handOverNanos = itsHandOverNanos;
  }

  /** Takes a future whose misses have all ended. */
  void lookupEnded(MissFuture<?> future) {
    future.release();
    List<MissFuture<Page>> ready = List.of();
    synchronized (this) {
      if (--unendedLookups == 0) {
        rounds.clear();
        ready = wholes;
        wholes = List.of();
      }
    }
    for (MissFuture<Page> whole : ready) {
      if (whole.countDown()) {
        whole.release();
      }
    }
  }

  /** See {@link Page#ready}. */
  synchronized CompletableFuture<Page> whole() {
    if (unendedLookups == 0 || callbacks == null) {
      return SendingFuture.completed(page, page);
    }
    var whole = new MissFuture<>(page, this, callbacks, handOverNanos, 1, this::finishLeft);
    if (wholes.isEmpty()) {
      wholes = new ArrayList<>(1);
    }
    wholes.add(whole);
    return whole;
  }

  private Page finishLeft() {
    List<MissFuture<?>> ended;
    synchronized (this) {
      ended = List.copyOf(left);
    }
    ended.forEach(MissFuture::finishIfFree);
    sweep();
    return page;
  }

  /**
   * Fails the page's misses whose time is up, and returns how long it is until the next is due. A
   * blocked caller does this itself, since the one timer thread may be short of a core.
   */
  long failOverdue() {
    List<Round> sent;
    synchronized (this) {
      sent = List.copyOf(rounds);
    }
    long nextNanos = sent.stream().mapToLong(Round::failOverdue).min().orElse(Long.MAX_VALUE);
    return nextNanos == Long.MAX_VALUE ? SWEEP_NANOS : nanosUntil(nextNanos);
  }

  long nanosUntil(long instantNanos) {
    return instantNanos - cache.engine().scheduler().nanos();
  }

  /** Notes that a caller is about to wait for one of the page's futures. */
  synchronized void beginWait() {
    blockedCallers++;
  }

  synchronized void endWait() {
    blockedCallers--;
  }

  /** Keeps a ready future for a caller and returns true, unless there is no caller or no time. */
  boolean leaveForCaller(MissFuture<?> future) {
    synchronized (this) {
      if ((blockedCallers == 0 && wholes.isEmpty()) || isDue(future)) {
        return false;
      }
      if (left.isEmpty()) {
        cache.leftForCallers.add(this);
      }
      left.add(future);
    }
    if (cache.closed) {
      sweep();
    }
    return true;
  }

  /** Hands over what the caller has not come for, or has passed to {@code allOf} meanwhile. */
  void sweep() {
    handOver(future -> isDue(future) || future.getNumberOfDependents() > 0);
  }

  /** Hands over all that is left, as no caller will come for it. */
  void close() {
    handOver(future -> true);
  }

  private boolean isDue(MissFuture<?> future) {
    return cache.closed || cache.engine().scheduler().nanos() + SWEEP_NANOS > future.handOverNanos;
  }

  private synchronized void handOver(Predicate<MissFuture<?>> due) {
    boolean removed =
        left.removeIf(
            future -> {
              if (future.unclaimed()) {
                if (!due.test(future)) {
                  return false;
                }
                future.handOver();
              }
              return true;
            });
    if (removed && left.isEmpty()) {
      cache.leftForCallers.remove(this);
    }
  }

  /** Returns where the app wants callbacks to run, if it has said. */
  @Nullable Executor appExecutor() {
    return cache.executor;
  }
}
