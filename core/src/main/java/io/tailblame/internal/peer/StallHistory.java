package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells from the pool's last 32 ticks whether this server keeps stalling. Ticks go on when a load
 * balancer has taken the server's pages away, which the probes of the gate for processor time do
 * not. Guarded by the pool's lock.
 */
final class StallHistory {
  static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  /** A server that is only overloaded refuses pages long before its loop is this late. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(50);

  private static final int MANY = 4;
  private static final long NEVER = Long.MAX_VALUE;

  /** A bit for each tick, set if it was late. */
  private int lateTicks;

  private long dueNanos = NEVER;
  private boolean stalling;

  void tick(long nowNanos) {
    lateTicks = (lateTicks << 1) | (nowNanos - STALL_NANOS > dueNanos ? 1 : 0);
    dueNanos = nowNanos + TICK_NANOS;
    stalling = Integer.bitCount(lateTicks) >= (stalling ? MANY / 2 : MANY);
  }

  boolean keepsStalling() {
    return stalling;
  }

  /** Returns whether it is clearly better off than a server that keeps stalling. */
  boolean isSteady() {
    return Integer.bitCount(lateTicks) < MANY / 2;
  }
}
