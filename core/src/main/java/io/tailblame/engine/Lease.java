package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The arithmetic of freshness.
 *
 * <p>Every value has <em>evidence</em>: an instant, on this server's clock, before which the
 * backend acknowledged no write that the value misses. It may be served until {@link #NANOS} after
 * that instant. An entry's stamp in the store is its own evidence, and whether a feed may renew it.
 */
final class Lease {
  /** The promised 2 s, less half a percent for a clock that runs slow. */
  static final long NANOS = MILLISECONDS.toNanos(1990);

  /** Evidence that is too old for any lookup. */
  static final long NO_EVIDENCE = -NANOS - 1;

  private Lease() {}

  static long stamp(long evidenceNanos, boolean renewable) {
    return (Math.max(evidenceNanos, NO_EVIDENCE) - NO_EVIDENCE) << 1 | (renewable ? 1 : 0);
  }

  static long evidenceNanos(long stamp) {
    return (stamp >>> 1) + NO_EVIDENCE;
  }

  static boolean renewable(long stamp) {
    return (stamp & 1) != 0;
  }
}
