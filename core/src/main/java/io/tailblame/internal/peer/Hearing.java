package io.tailblame.internal.peer;

/**
 * How much of this server's {@link DropLog} another server has shown that it has heard. Guarded by
 * the pool's lock.
 */
final class Hearing {
  /** It has heard every drop up to this position. */
  long through;

  /** How many offers it has been sent since its last answer. */
  int unanswered;

  /** An answer to an offer from before this may be another process's. */
  long sinceNanos = Long.MIN_VALUE;

  /** Names the process that last gave its status. A process may count its random run up. */
  long process;

  /** What that process last answered in the {@link RollCall}, and when it was asked. */
  Standing standing = Standing.UNKNOWN;

  long askedNanos = Long.MIN_VALUE;

  /** Whether it has been asked since, on this turn. */
  boolean owesAnswer;

  /** This server's standing, as that process has been told it. */
  Standing told = Standing.UNKNOWN;

  /** When it last gave its status. */
  long metNanos = Long.MIN_VALUE;

  private long run;

  /**
   * Takes the run that the server gives, and starts again if that is new. Returns whether it is.
   */
  boolean meet(long itsRun, long nowNanos) {
    metNanos = nowNanos;
    if (run == itsRun) {
      return false;
    }
    part(nowNanos);
    run = itsRun;
    process = itsRun >>> Integer.SIZE;
    return true;
  }

  /** Starts again, since whoever is next reached by its name may have older entries. */
  void part(long nowNanos) {
    run = 0;
    through = 0;
    standing = Standing.UNKNOWN;
    askedNanos = Long.MIN_VALUE;
    owesAnswer = false;
    told = Standing.UNKNOWN;
    sinceNanos = nowNanos;
  }
}
