package io.tailblame.internal.peer;

import io.tailblame.internal.disk.Lineage;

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

  /** That process's {@link Lineage}, once it has been asked, and whether it has a disk. */
  int lineage = Lineage.UNKNOWN;

  boolean hasDisk;

  /** The lineage of this server that it has been told of. */
  int toldLineage = Lineage.UNKNOWN;

  private long run;

  /**
   * Takes the run that the server gives, and starts again if that is new. Returns whether it is.
   */
  boolean meet(long itsRun, long nowNanos) {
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
    lineage = Lineage.UNKNOWN;
    hasDisk = false;
    toldLineage = Lineage.UNKNOWN;
    sinceNanos = nowNanos;
  }
}
