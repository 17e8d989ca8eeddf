package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces the redials of several {@link Dialer}s. A lost zone closes hundreds of links at once, and
 * dialling them all again would take the loop from its pages just as those increase. Thread-safe.
 */
public final class DialPace {
  private static final long GAP_NANOS = MILLISECONDS.toNanos(100);
  private static final int BURST = 4;

  private long lastNanos = Long.MIN_VALUE;

  /** Takes the next turn, and returns how long it is until then. */
  synchronized long nanosToTurn(long nowNanos) {
    lastNanos = Math.max(lastNanos + GAP_NANOS, nowNanos - (BURST - 1) * GAP_NANOS);
    return Math.max(0, lastNanos - nowNanos);
  }
}
