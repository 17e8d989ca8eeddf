package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * How an event loop spends its time, and so how long its ticks should be. A tick trades latency for
 * processor time, so it grows only as that becomes scarce. See journal/ticks.md.
 *
 * @param running the part of the time that it is on a core
 * @param waiting the part that it is ready, and has no core
 */
record LoopLoad(double running, double waiting) {
  static final LoopLoad IDLE = new LoopLoad(0, 0);

  /** A shorter tick saves next to nothing. */
  private static final long SHORTEST_TICK_NANOS = MICROSECONDS.toNanos(1000);

  private static final long LONGEST_TICK_NANOS = MICROSECONDS.toNanos(4000);

  // Between these ratios of waiting to running, cores go from ample to scarce.
  private static final double AMPLE = 0.2;
  private static final double SCARCE = 0.7;

  /** A loop that wants a core for this part of its time has none to spare. */
  private static final double FULL = 0.92;

  /** Returns a server's tick, or 0 if it should answer each event as it comes. */
  long tickNanos() {
    long nanos = (long) (LONGEST_TICK_NANOS * scarcity());
    return nanos < SHORTEST_TICK_NANOS ? 0 : nanos;
  }

  boolean isFull() {
    return running + waiting >= FULL;
  }

  LoopLoad toward(LoopLoad other, double part) {
    return new LoopLoad(
        running + part * (other.running - running), waiting + part * (other.waiting - waiting));
  }

  private double scarcity() {
    double ratio = running == 0 ? 0 : waiting / running;
    return Math.max(0, Math.min(1, (ratio - AMPLE) / (SCARCE - AMPLE)));
  }
}
