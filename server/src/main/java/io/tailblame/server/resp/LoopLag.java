package io.tailblame.server.resp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.util.concurrent.Executor;

/**
 * Estimates how much of a page's deadline goes in waiting for one event loop. For that loop only.
 *
 * <p>A client's deadline runs from when it sends, but a busy loop takes a turn to accept it, one to
 * read and one to reply. So pages start a short timer, and how late it runs is the length of a
 * turn. An idle loop has no timer.
 *
 * <p>Two late timers in a row are overload, which will delay the reply too, and is remembered for a
 * moment. One may be a pause or the start of overload, so it counts only briefly, and only so far.
 */
final class LoopLag {
  static final long PROBE_NANOS = MILLISECONDS.toNanos(10);

  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);
  private static final long SUSPICION_NANOS = MILLISECONDS.toNanos(75);
  private static final long IDLE = Long.MAX_VALUE;

  private final Clock clock;
  private final Executor afterProbeTime;
  private long dueNanos = IDLE;
  private long lastNanos;
  private long sustainedNanos;
  private long measuredAtNanos;

  /** Takes what runs a task on the loop, {@link #PROBE_NANOS} later. */
  LoopLag(Clock clock, Executor afterProbeTime) {
    this.clock = clock;
    this.afterProbeTime = afterProbeTime;
  }

  /** Returns the time to take from the deadline of a page that is read at {@code nowNanos}. */
  long lostNanos(long nowNanos) {
    if (dueNanos == IDLE) {
      dueNanos = nowNanos + PROBE_NANOS;
      afterProbeTime.execute(this::measure);
    }
    long turnNanos = sustained(nowNanos);
    long waitedNanos = Math.max(nowNanos - dueNanos, turnNanos);
    long justNanos = nowNanos - measuredAtNanos < SUSPICION_NANOS ? lastNanos : 0;
    long suspectedNanos = Math.min(Math.max(waitedNanos, justNanos), SUSPICION_NANOS);
    return waitedNanos + 2 * Math.max(turnNanos, suspectedNanos);
  }

  private void measure() {
    long nowNanos = clock.nanos();
    long lateNanos = Math.max(0, nowNanos - dueNanos);
    boolean inARow = dueNanos - measuredAtNanos < MEMORY_NANOS;
    sustainedNanos = Math.max(sustained(nowNanos), inARow ? Math.min(lateNanos, lastNanos) : 0);
    lastNanos = lateNanos;
    measuredAtNanos = nowNanos;
    dueNanos = IDLE;
  }

  private long sustained(long nowNanos) {
    return (long)
        (sustainedNanos * Math.max(0, 1 - (double) (nowNanos - measuredAtNanos) / MEMORY_NANOS));
  }
}
