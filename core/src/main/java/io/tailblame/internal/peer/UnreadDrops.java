package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.Lease;

/**
 * Tells when peers' drops may be overdue here because the pool has not been running, as in a pause.
 * The pool's lock guards changes, and any thread may ask.
 *
 * <p>On waking, the drops are in sockets, or with peers whose links have closed. The server is then
 * like one whose cut has just healed, and has heard them within the usual bound. Until then it must
 * not rely on evidence that outlasts a pause by itself.
 */
final class UnreadDrops {
  /** A shorter stall leaves a drop time to arrive within its bound. */
  private static final long STALL_NANOS = SECONDS.toNanos(1);

  private volatile long caughtUpNanos = Long.MIN_VALUE;
  private volatile long stalledAfterNanos = Long.MAX_VALUE;

  void tick(long nowNanos, boolean hasPeers) {
    if (nowNanos > stalledAfterNanos) {
      caughtUpNanos = nowNanos + Lease.USUAL_BOUND_NANOS;
    }
    stalledAfterNanos = hasPeers ? nowNanos + STALL_NANOS : Long.MAX_VALUE;
  }

  /** Reads the fields in the reverse of the order in which a tick writes them. */
  boolean areLikely(long nowNanos) {
    return nowNanos > stalledAfterNanos || nowNanos < caughtUpNanos;
  }

  void close() {
    stalledAfterNanos = Long.MAX_VALUE;
  }
}
