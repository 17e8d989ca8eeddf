package io.tailblame.server;

import io.tailblame.time.Scheduler;

/**
 * Paces a rehearsal that has the process to itself. Its pages wait for the compiler, so few are
 * needed. If the JVM has cores for several optimisers, only the last pages wait. See
 * journal/warm-up.md.
 */
final class LonePace implements Pace {
  /**
   * With several optimisers, so many turns go on without them, and the rest wait for what is left.
   */
  private static final int UNWAITED_TURNS = 2000;

  private final EagerCompiling eager = new EagerCompiling();
  private final int unwaitedTurns = EagerCompiling.optimisesInParallel() ? UNWAITED_TURNS : 0;
  private final Scheduler scheduler;
  private final long endNanos;
  private final String awaitedMethods;
  private long overNanos;

  /** Takes the methods as {@link EagerCompiling#begin} does. */
  LonePace(Scheduler scheduler, long endNanos, String awaitedMethods) {
    this.scheduler = scheduler;
    this.endNanos = endNanos;
    this.awaitedMethods = awaitedMethods;
  }

  @Override
  public boolean goesOn(int turns, int pooledTurns) {
    long nowNanos = scheduler.nanos();
    if (turns == 0) {
      overNanos = Math.max(endNanos, nowNanos);
    }
    if (turns == unwaitedTurns && nowNanos < endNanos) {
      eager.begin(awaitedMethods);
      scheduler.schedule(endNanos - nowNanos, eager::close);
    }
    return !WarmUp.isCutShort()
        && nowNanos - overNanos < OVERTIME_NANOS
        && pooledTurns < (nowNanos < overNanos ? TURNS : FEWEST_TURNS);
  }

  @Override
  public boolean hasTime() {
    return scheduler.nanos() < endNanos;
  }

  @Override
  public void close() {
    eager.close();
  }
}
