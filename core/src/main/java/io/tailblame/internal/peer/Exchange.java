package io.tailblame.internal.peer;

/**
 * What this server's {@link DropLog} and one peer's log know of each other. It is replaced whenever
 * the peer may have another log. Guarded by the pool's lock.
 */
final class Exchange {
  static final long NEVER = Long.MIN_VALUE;

  /** The id of the peer's log, or 0 until a frame has given it. */
  final long logId;

  /** An answer to what was sent before this may be about another log. */
  final long sinceNanos;

  /** The peer has heard every drop up to this position of this server's log. */
  long through;

  /** This server has heard every drop up to this position of the peer's log. */
  long covered;

  /** How far the peer had heard this log at each position of its own. */
  final Steps throughAt = new Steps();

  /** The latest reading of the peer's clock that has come, and when it came. */
  long itsClockNanos = NEVER;

  long clockCameNanos;

  /** How many offers the peer has been sent since its last answer. */
  int unanswered;

  /** This server has every drop between these positions of the peer's log. */
  private long spanFrom;

  private long spanTo;

  Exchange(long logId, long sinceNanos) {
    this.logId = logId;
    this.sinceNanos = sinceNanos;
  }

  /** Notes that this server has every drop after one position of the peer's log, up to another. */
  void took(long from, long to) {
    if (from > spanTo || (to >= spanFrom && from < spanFrom)) {
      spanFrom = from;
    }
    spanTo = Math.max(spanTo, to);
    covers(covered);
  }

  /** Notes that this server has every drop up to a position of the peer's log. */
  void covers(long position) {
    covered = Math.max(covered, position);
    covered = covered >= spanFrom ? Math.max(covered, spanTo) : covered;
  }
}
