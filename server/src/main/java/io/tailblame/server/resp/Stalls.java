package io.tailblame.server.resp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;

/**
 * Forecasts how late one event loop will run a deadline's timer. For that loop only.
 *
 * <p>A loop that is short of processor time, or held by the collector, stalls. What a page lost to
 * that before it started can be measured, but not what it will lose at its end. So while pages
 * arrive or wait, a short timer is kept going, to see how late it runs. One pause foretells
 * nothing, so it is the second longest of the recent stalls that stands for the next, and for one
 * to spare.
 */
final class Stalls {
  static final long PROBE_NANOS = MILLISECONDS.toNanos(20);
  static final long MEMORY_NANOS = MILLISECONDS.toNanos(2000);
  private static final int ALLOWED = 2;
  private static final long IDLE = Long.MAX_VALUE;

  private record Stall(long lengthNanos, long endedNanos) {
    long fadedNanos(long nowNanos) {
      return (long)
          (lengthNanos * Math.max(0, 1 - (nowNanos - endedNanos) / (double) MEMORY_NANOS));
    }
  }

  private final Scheduler scheduler;
  private volatile long dueNanos = IDLE;
  private volatile Stall longest = new Stall(0, 0);
  private volatile Stall second = longest;

  /** Takes a scheduler that runs a timer on the loop that set it. */
  Stalls(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the forecast as of {@code nowNanos}. */
  long expectedNanos(long nowNanos) {
    if (dueNanos == IDLE) {
      dueNanos = nowNanos + PROBE_NANOS;
      scheduler.schedule(PROBE_NANOS, this::measure);
    }
    return ALLOWED * secondLongestNanos(nowNanos);
  }

  /** Returns whether the loop is known to be turning quickly, so that nothing lies unread. */
  boolean prompt(long nowNanos) {
    return dueNanos != IDLE && nowNanos < dueNanos && longest.fadedNanos(nowNanos) < PROBE_NANOS;
  }

  /** Counts the stall that is going on, if the timer is overdue. */
  private long secondLongestNanos(long nowNanos) {
    return Math.max(
        second.fadedNanos(nowNanos), Math.min(nowNanos - dueNanos, longest.fadedNanos(nowNanos)));
  }

  private void measure() {
    long nowNanos = scheduler.nanos();
    if (secondLongestNanos(nowNanos) > second.fadedNanos(nowNanos)) {
      second = new Stall(secondLongestNanos(nowNanos), nowNanos);
    }
    if (nowNanos - dueNanos > longest.fadedNanos(nowNanos)) {
      longest = new Stall(nowNanos - dueNanos, nowNanos);
    }
    dueNanos = IDLE;
  }
}
