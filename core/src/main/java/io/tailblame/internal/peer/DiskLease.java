package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;

/**
 * Tells whether the fleet would wait for this server after a power cut, so that its disk may
 * confirm a drop. The pool's lock guards changes, and any thread may ask.
 *
 * <p>Peers let a server go only after ten minutes of silence, or soon after it has said that it is
 * stopping. So a server that the fleet has listed stays listed for as long as it runs. That is kept
 * as a lease which the server's own ticks extend, and which therefore runs out in a pause, in a
 * suspend and in a stop. See docs/internals/drops.md.
 */
final class DiskLease {
  static final long LEASE_NANOS = SECONDS.toNanos(20);

  /** This is four ticks, so a server keeps its lease if it runs for a quarter of the time. */
  private static final long EXTENSION_NANOS = SECONDS.toNanos(1);

  private final Clock clock;
  private volatile boolean granted;
  private volatile long untilNanos;
  private volatile long heededWokeNanos;

  DiskLease(Clock clock) {
    this.clock = clock;
    revoke(clock.nanos());
  }

  boolean isHeld() {
    return !hasRunOut(clock.nanos()) && granted;
  }

  /** Reads the fields in the reverse of the order in which they are written. */
  boolean hasRunOut(long nowNanos) {
    long sleptNanos = clock.wokeNanos() > heededWokeNanos ? clock.sleptNanos() : 0;
    return nowNanos + sleptNanos > untilNanos;
  }

  /** Takes a proof that was asked for after the last {@link #revoke}. */
  void grant() {
    granted = true;
  }

  /** Begins a new lease, which counts only once it is granted. */
  void revoke(long nowNanos) {
    granted = false;
    untilNanos = nowNanos + LEASE_NANOS;
    heededWokeNanos = clock.wokeNanos();
  }

  /** Call it on each tick. A lease that has run out stays so. */
  void extend(long nowNanos) {
    long wokeNanos = clock.wokeNanos();
    long endNanos = untilNanos - (wokeNanos > heededWokeNanos ? clock.sleptNanos() : 0);
    if (nowNanos <= endNanos) {
      untilNanos = Math.min(endNanos + EXTENSION_NANOS, nowNanos + LEASE_NANOS);
      heededWokeNanos = wokeNanos;
    }
  }
}
