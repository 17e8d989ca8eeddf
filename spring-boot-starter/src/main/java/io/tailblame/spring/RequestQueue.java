package io.tailblame.spring;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells how long requests wait for the threads of an overloaded web server. Each request calls it
 * as it begins, on its own thread.
 *
 * <p>A server does not note when a request joins its queue. So in an overload, an empty task joins
 * it every 10 ms as a marker. The queue is first in, first out, so a request that begins now has
 * waited for longer than every marker that is still queued.
 *
 * <p>A page that has waited long is refused, and a slow page is better than a failed one. So an
 * overload begins only once the queue has stood for a second and grown by a quarter. The queue that
 * a burst or a pause leaves only shrinks. An overload ends after a second with no long wait. See
 * journal/spring-overload.md.
 */
final class RequestQueue {
  private static final long MARKER_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(50);
  private static final long LASTING_NANOS = SECONDS.toNanos(1);
  private static final double GROWTH = 1.25;

  private final Executor threads;
  private final IntSupplier queueLength;

  /** When each queued marker joined, oldest first. */
  private final Queue<Long> markers = new ConcurrentLinkedQueue<>();

  private final AtomicLong nextMarkerNanos = new AtomicLong(Long.MIN_VALUE);

  // Of two threads that race to write these, either will do.
  private volatile long overloadEndsNanos = Long.MIN_VALUE;
  private volatile @Nullable StandingQueue standing;

  /** A queue that has not been seen empty: its shortest sample, and the time of its last. */
  private record StandingQueue(int shortest, long sampledNanos) {}

  /** Takes a pool whose queue has no bound, so that a marker takes no request's place. */
  RequestQueue(Executor threads, IntSupplier queueLength) {
    this.threads = threads;
    this.queueLength = queueLength;
  }

  /** Returns the least that a request which begins now has waited, or 0 if there is no overload. */
  long waitedNanos(long nowNanos) {
    if (hasGrown(nowNanos)) {
      overloadEndsNanos = nowNanos + LASTING_NANOS;
    }
    if (nowNanos >= overloadEndsNanos) {
      return 0;
    }
    long dueNanos = nextMarkerNanos.get();
    if (nowNanos >= dueNanos && nextMarkerNanos.compareAndSet(dueNanos, nowNanos + MARKER_NANOS)) {
      mark(nowNanos);
    }
    long waitedNanos = nowNanos - requireNonNullElse(markers.peek(), nowNanos);
    if (waitedNanos > LONG_WAIT_NANOS) {
      overloadEndsNanos = nowNanos + LASTING_NANOS;
    }
    return waitedNanos;
  }

  /** Samples the queue twice a second, but not as it forms, when a burst is still arriving. */
  private boolean hasGrown(long nowNanos) {
    int length = queueLength.getAsInt();
    StandingQueue last = standing;
    if (length == 0) {
      if (last != null) {
        standing = null;
      }
      return false;
    }
    if (last != null && nowNanos - last.sampledNanos() < LASTING_NANOS / 2) {
      return false;
    }
    int shortest = last == null ? Integer.MAX_VALUE : Math.min(length, last.shortest());
    standing = new StandingQueue(shortest, nowNanos);
    return length > GROWTH * shortest;
  }

  private void mark(Long nowNanos) {
    markers.add(nowNanos);
    try {
      threads.execute(() -> markers.remove(nowNanos));
    } catch (RejectedExecutionException stopping) {
      markers.remove(nowNanos);
    }
  }
}
