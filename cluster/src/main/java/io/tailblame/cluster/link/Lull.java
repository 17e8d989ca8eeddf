package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;

/**
 * Decides how long an event loop lets small messages gather before it reads again. For that loop
 * only.
 *
 * <p>A peer's message costs less to handle than to wake for: the sender is preempted, and the
 * receiver starts with cold processor caches. With cores to spare that is the quickest way, and
 * there is no lull. When they are short, a loop that sleeps through its messages takes many at
 * once, and so answers sooner.
 *
 * <p>The sign of a shortage is the time that the loop spends off its processor in the middle of its
 * turns. Round trips would not do, since lulls lengthen them.
 */
final class Lull {
  /** Half the least time for which a peer may be silent. */
  static final long LONGEST_NANOS = MILLISECONDS.toNanos(4);

  private static final double MEMORY_NANOS = (double) MILLISECONDS.toNanos(200);

  /** The parts of its time that a loop has lost when lulls begin, and when they are longest. */
  private static final double SOME_LOST = 0.1;

  private static final double MUCH_LOST = 0.25;

  private final Clock wall;
  private final Clock processor;
  private boolean heard;
  private long offBeforeNanos;
  private long endedNanos;
  private double lost;

  /** Takes the time, and the part of it for which the calling thread has had a processor. */
  Lull(Clock wall, Clock processor) {
    this.wall = wall;
    this.processor = processor;
    this.endedNanos = wall.nanos();
  }

  /** Notes that this turn has read a message of a kind that is worth gathering. */
  void heard() {
    if (!heard) {
      heard = true;
      offBeforeNanos = wall.nanos() - processor.nanos();
    }
  }

  /** Returns how long to wait before the next turn. */
  long endTurn() {
    if (!heard) {
      return 0;
    }
    heard = false;
    long nowNanos = wall.nanos();
    long offNanos = nowNanos - processor.nanos() - offBeforeNanos;
    double remembered = lost * Math.exp((endedNanos - nowNanos) / MEMORY_NANOS);
    lost = Math.max(0, Math.min(1, remembered + offNanos / MEMORY_NANOS));
    endedNanos = nowNanos;
    double shortage = (lost - SOME_LOST) / (MUCH_LOST - SOME_LOST);
    return (long) (LONGEST_NANOS * Math.max(0, Math.min(1, shortage)));
  }
}
