package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How often one home has been too slow to fetch from one backend, which tells how good its route
 * there is. Guarded by the pool's lock.
 */
final class LateFetches {
  private static final int IN_A_ROW_ON_A_SLOW_ROUTE = 3;
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(10);

  private int inARow;
  private long lastNanos;

  void late(long nowNanos) {
    inARow = Math.min(inARow + 1, IN_A_ROW_ON_A_SLOW_ROUTE);
    lastNanos = nowNanos;
  }

  void inTime() {
    inARow = 0;
  }

  /** Returns whether its next fetch will probably be late too. */
  boolean always() {
    return inARow == IN_A_ROW_ON_A_SLOW_ROUTE;
  }

  /** Returns whether a fetch that is taking long there may well be lost. */
  boolean lately(long nowNanos) {
    return nowNanos - lastNanos < REMEMBERED_NANOS;
  }
}
