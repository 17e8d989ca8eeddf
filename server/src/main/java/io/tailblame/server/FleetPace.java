package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.peer.Warming.Need;
import io.tailblame.time.Clock;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces a rehearsal that is played while the server answers its peers. Nothing may wait for the
 * compiler then. So the last turns are played slowly until the compiler is quiet, unless the fleet
 * needs the server sooner.
 */
final class FleetPace implements Pace {
  /** So many load the code, which would otherwise hold up the first real pages. */
  static final int HURRIED_TURNS = 40;

  /** The JVM looks at a method once in 256 calls, so a quiet span must have that many turns. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(1);

  /** What it goes by, and whom it tells. */
  interface Cues {
    Need need();

    /** Is called for every turn. */
    boolean compilerIsQuiet();

    /** Says that {@link #FEWEST_TURNS} have been played. */
    void codeIsLoaded();

    void ended();
  }

  private final Clock clock;
  private final long endNanos;
  private final Cues cues;
  private Need lastNeed = Need.WHEN_WARM;

  FleetPace(Clock clock, long endNanos, Cues cues) {
    this.clock = clock;
    this.endNanos = endNanos;
    this.cues = cues;
  }

  @Override
  public boolean goesOn(int turns, int pooledTurns) {
    lastNeed = cues.need();
    boolean quiet = cues.compilerIsQuiet();
    if (pooledTurns == FEWEST_TURNS) {
      cues.codeIsLoaded();
    }
    if (WarmUp.isCutShort() || clock.nanos() - endNanos > OVERTIME_NANOS) {
      return false;
    } else if (lastNeed == Need.NOW) {
      return turns < HURRIED_TURNS;
    } else if (!hasTime()) {
      return pooledTurns < FEWEST_TURNS;
    } else if (pooledTurns < TURNS) {
      return true;
    }
    LockSupport.parkNanos(REST_NANOS);
    return !quiet;
  }

  @Override
  public boolean hasTime() {
    return lastNeed == Need.WHEN_WARM && clock.nanos() < endNanos;
  }

  @Override
  public void close() {
    cues.ended();
  }
}
