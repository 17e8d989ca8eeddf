package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Spaces the redials of several {@link Dialer}s. A lost zone closes hundreds of links at once, and
 * dialling them again and again would take the loop from its pages just as those increase. The
 * dialers must share one event loop.
 *
 * <p>Machines that were lost lately have a queue of their own. They are the likeliest to be alive,
 * and must not wait behind those that have left for good.
 */
public final class DialPace {
  private static final long GAP_NANOS = MILLISECONDS.toNanos(100);
  private static final int BURST = 4;

  private static final long LATELY_NANOS = SECONDS.toNanos(15);

  final DialWindow window = new DialWindow();

  /** The latest turn of the machines that were lost lately, and of the rest. */
  private final long[] lastNanos = {Long.MIN_VALUE, Long.MIN_VALUE};

  /**
   * Takes a turn for a machine whose link closed at an instant, and returns the wait until then.
   */
  long nanosToTurn(long lostNanos, long nowNanos) {
    int queue = lostNanos > nowNanos - LATELY_NANOS ? 0 : 1;
    lastNanos[queue] = Math.max(lastNanos[queue] + GAP_NANOS, nowNanos - (BURST - 1) * GAP_NANOS);
    return Math.max(0, lastNanos[queue] - nowNanos);
  }
}
