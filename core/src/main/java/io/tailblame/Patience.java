package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ForkJoinPool;

/**
 * How long the last threads of each full pool have waited in vain for one kind of future. The
 * future's own code may be waiting for that pool, whose queued tasks must not each wait their turn.
 * Any thread may call it.
 */
final class Patience {
  /** Far past any deadline. A pool that has used it up is refused for as long again. */
  static final long NANOS = SECONDS.toNanos(5);

  /** A lookup needs only its codec, so stages that are stuck say nothing about lookups. */
  static final Patience FOR_LOOKUPS = new Patience();

  static final Patience FOR_STAGES = new Patience();

  /** Waits that ran out, with none between them that succeeded. Overlaps count once. */
  private record Wasted(long nanos, long untilNanos) {}

  private final Map<ForkJoinPool, Wasted> byPool = new WeakHashMap<>();

  synchronized boolean isUsedUp(ForkJoinPool pool, long nowNanos) {
    return wasted(pool, nowNanos).nanos() >= NANOS;
  }

  synchronized void waitedInVain(ForkJoinPool pool, long beganNanos, long nowNanos) {
    Wasted before = wasted(pool, beganNanos);
    long moreNanos = Math.min(nowNanos - beganNanos, nowNanos - before.untilNanos());
    byPool.put(pool, new Wasted(before.nanos() + Math.max(0, moreNanos), nowNanos));
  }

  synchronized void waitSucceeded(ForkJoinPool pool, long nowNanos) {
    if (!isUsedUp(pool, nowNanos)) {
      byPool.remove(pool);
    }
  }

  private Wasted wasted(ForkJoinPool pool, long atNanos) {
    Wasted last = byPool.get(pool);
    return last != null && atNanos - last.untilNanos() < NANOS ? last : new Wasted(0, atNanos);
  }
}
