package io.tailblame.time;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * A monotonic clock that takes any jump ahead by the wall clock to mean that it has stood still. If
 * the wall clock was only set forward, that costs one round of the feeds. Any thread may call it.
 */
final class MachineClock {
  /** Well over the wall clock's coarsest step, and over its drift between two comparisons. */
  private static final long JUMP_NANOS = MILLISECONDS.toNanos(50);

  private static final long COMPARE_EVERY_NANOS = MILLISECONDS.toNanos(250);

  /** Jumps that are closer together than this add up. */
  private static final long ADDED_WITHIN_NANOS = SECONDS.toNanos(10);

  static final long LONGEST_SLEEP_NANOS = DAYS.toNanos(365);

  /**
   * What was last seen.
   *
   * @param leadNanos the most by which the wall clock can then have led this one
   */
  private record Comparison(
      long nanos, long leadNanos, long leastLeadNanos, long wokeNanos, long sleptNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private final long originNanos;
  private volatile Comparison last;

  MachineClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    this.originNanos = monotonicNanos.getAsLong();
    long wallNanos = wallNanos();
    this.last = new Comparison(0, wallNanos, wallNanos - nanos(), Long.MIN_VALUE, 0);
  }

  long nanos() {
    return monotonicNanos.getAsLong() - originNanos;
  }

  /** See {@link Clock#wokeNanos}. */
  long wokeNanos() {
    Comparison seen = last;
    long wallNanos = wallNanos();
    long nowNanos = nanos();
    boolean usual =
        wallNanos - nowNanos - seen.leadNanos <= JUMP_NANOS
            && nowNanos - seen.nanos < COMPARE_EVERY_NANOS;
    return usual ? seen.wokeNanos : compare();
  }

  /** See {@link Clock#sleptNanos}. */
  long sleptNanos() {
    return last.sleptNanos;
  }

  /** Reads this clock on both sides of the other, so that a thread's own delay is no jump. */
  private synchronized long compare() {
    long beforeNanos = nanos();
    long wallNanos = wallNanos();
    long afterNanos = nanos();
    boolean jumped = wallNanos - afterNanos - last.leadNanos > JUMP_NANOS;
    long earlierNanos = last.wokeNanos > afterNanos - ADDED_WITHIN_NANOS ? last.sleptNanos : 0;
    long sleptNanos = earlierNanos + wallNanos - beforeNanos - last.leastLeadNanos + JUMP_NANOS;
    last =
        new Comparison(
            afterNanos,
            wallNanos - beforeNanos,
            wallNanos - afterNanos,
            jumped ? afterNanos : last.wokeNanos,
            jumped ? Math.min(sleptNanos, LONGEST_SLEEP_NANOS) : last.sleptNanos);
    return last.wokeNanos;
  }

  private long wallNanos() {
    return MILLISECONDS.toNanos(wallMillis.getAsLong());
  }
}
