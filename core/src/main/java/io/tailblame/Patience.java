package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ForkJoinPool;

/**
 * Notes the full pools in which one kind of future has stayed shut for seconds. Its own code may be
 * waiting for that pool, whose queued tasks must not each wait their turn. Any thread may call it.
 */
final class Patience {
  /** Far past any deadline. A pool that has used it up is refused for as long again. */
  static final long NANOS = SECONDS.toNanos(5);

  /** A lookup needs only its codec, so stages that are stuck say nothing about lookups. */
  static final Patience FOR_LOOKUPS = new Patience();

  static final Patience FOR_STAGES = new Patience();

  private final Map<ForkJoinPool, Long> usedUpNanos = new WeakHashMap<>();

  synchronized boolean isUsedUp(ForkJoinPool pool, long nowNanos) {
    Long nanos = usedUpNanos.get(pool);
    return nanos != null && nowNanos - nanos < NANOS;
  }

  synchronized void useUp(ForkJoinPool pool, long nowNanos) {
    usedUpNanos.put(pool, nowNanos);
  }
}
