package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.freshness.Lease;
import io.tailblame.time.Clock;

/**
 * Tells when peers' drops may be overdue here because the pool has not been running, as in a pause
 * or a suspend. The pool's lock guards changes, and any thread may ask.
 *
 * <p>On waking, the drops are in sockets, or with peers whose links have closed. No entry is
 * renewed until the {@link Admission} has found that they have been heard, or has ended the
 * entries.
 *
 * <p>Drops may also have gone to another process that has this server's name.
 */
final class UnreadDrops {
  /** A shorter stall leaves a drop time to arrive within its bound. */
  private static final long STALL_NANOS = SECONDS.toNanos(1);

  private final Clock clock;
  private volatile boolean behind;
  private volatile long awakeNanos = Long.MIN_VALUE;
  private volatile long stalledAfterNanos = Long.MAX_VALUE;
  private volatile long heededWokeNanos = Long.MAX_VALUE;

  /** Whether such a process is running. */
  volatile boolean hasNamesake;

  UnreadDrops(Clock clock) {
    this.clock = clock;
  }

  /** Returns whether the pool has just woken. */
  boolean tick(long nowNanos, boolean hasPeers) {
    long wokeNanos = clock.wokeNanos();
    boolean woke = nowNanos > stalledAfterNanos || wokeNanos > heededWokeNanos;
    if (woke) {
      awakeNanos = nowNanos + Lease.USUAL_BOUND_NANOS;
      behind = true;
    }
    boolean watches = hasPeers || behind;
    heededWokeNanos = watches ? wokeNanos : Long.MAX_VALUE;
    stalledAfterNanos = watches ? nowNanos + STALL_NANOS : Long.MAX_VALUE;
    return woke;
  }

  /** Reads the fields in the reverse of the order in which a tick writes them. */
  boolean areLikely(long nowNanos) {
    return nowNanos > stalledAfterNanos
        || clock.wokeNanos() > heededWokeNanos
        || behind
        || hasNamesake;
  }

  /** Returns whether it woke so lately that a feed may have yet to name what changed meanwhile. */
  boolean wokeLately(long nowNanos) {
    return nowNanos < awakeNanos;
  }

  /** Returns whether it has woken, and has yet to catch up. */
  boolean isBehind() {
    return behind;
  }

  void caughtUp() {
    behind = false;
  }

  void close() {
    hasNamesake = false;
    behind = false;
    heededWokeNanos = Long.MAX_VALUE;
    stalledAfterNanos = Long.MAX_VALUE;
  }
}
