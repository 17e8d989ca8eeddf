package io.tailblame.internal.peer;

/**
 * How much of this server's {@link DropLog} another server has shown that it has heard. Guarded by
 * the pool's lock.
 */
final class Hearing {
  Exchange exchange = new Exchange(0, Long.MIN_VALUE);

  /** An answer to an offer from before this may be another process's. */
  long sinceNanos = Long.MIN_VALUE;

  /** Names the process that last gave its status. A process may count its random run up. */
  long process;

  /** What that process and this one have told each other in the {@link RollCall}. */
  Acquaintance acquaintance = new Acquaintance();

  /** Goes by that process's pings and plain frames of drops. */
  Lag lag = new Lag();

  /** When it last gave its status. */
  long metNanos = Long.MIN_VALUE;

  private long run;

  /** Returns the position up to which it has heard every drop. */
  long through() {
    return exchange.through;
  }

  /** Returns the exchange with the log that a frame has come from, which may be a new one. */
  Exchange exchangeWith(long logId, long nowNanos) {
    if (exchange.logId != logId) {
      exchange = new Exchange(logId, nowNanos);
    }
    return exchange;
  }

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
    exchange = new Exchange(0, nowNanos);
    acquaintance = new Acquaintance();
    lag = new Lag();
    sinceNanos = nowNanos;
  }
}
