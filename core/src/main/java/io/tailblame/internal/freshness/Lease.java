package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The arithmetic of freshness.
 *
 * <p>Every value has <em>evidence</em>: an instant, on this server's clock, before which the
 * backend acknowledged no write that the value misses. It may be served until its backend's lease
 * has passed since that instant.
 *
 * <p>An entry's stamp in the store packs its own evidence (56 bits, in steps of 16 ns: 36 years)
 * and how far past that a feed may renew it (7 bits, as a small floating-point number). Both round
 * down, which errs on the safe side. One code of the span marks a value as <em>replaced</em>: this
 * server has heard that it may have changed, so no longer bound applies to it. Another marks it as
 * <em>doubtful</em>: a fault could have given it, and no feed names the end of a fault. Neither
 * kind of value is renewed.
 */
public final class Lease {
  /** The bound on staleness of a backend that sets none, and the shortest. */
  public static final long USUAL_BOUND_NANOS = SECONDS.toNanos(2);

  public static final long LONGEST_BOUND_NANOS = HOURS.toNanos(24);

  /** The lease under the usual bound. A backend's own is {@link Freshness#leaseNanos}. */
  public static final long NANOS = under(USUAL_BOUND_NANOS);

  static final long DRIFT_NANOS = USUAL_BOUND_NANOS - NANOS;

  /** Evidence that is too old for any lookup. */
  public static final long NO_EVIDENCE = -2 * LONGEST_BOUND_NANOS;

  /** A renewal span for a value whose every change is announced. */
  public static final long FOREVER = Long.MAX_VALUE;

  private static final int EVIDENCE_SHIFT = 4;
  private static final int SPAN_BITS = 7;
  private static final int FOREVER_CODE = (1 << SPAN_BITS) - 1;
  private static final int REPLACED_CODE = FOREVER_CODE - 1;
  private static final int DOUBTFUL_CODE = 96;
  private static final int SPAN_UNIT_SHIFT = 24;

  private Lease() {}

  /** Returns a bound, less what a clock that runs half a percent slow loses in that time. */
  static long under(long boundNanos) {
    return boundNanos - boundNanos / 200;
  }

  /** Packs a stamp. A span of 0 is never renewed. */
  static long stamp(long evidenceNanos, long spanNanos) {
    long steps = (Math.max(evidenceNanos, NO_EVIDENCE) - NO_EVIDENCE) >>> EVIDENCE_SHIFT;
    return steps << SPAN_BITS | spanCode(spanNanos);
  }

  /** Packs the stamp of a replaced value, which is never renewed. */
  static long replacedAfter(long evidenceNanos) {
    return stamp(evidenceNanos, 0) | REPLACED_CODE;
  }

  /** Packs the stamp of a doubtful value. */
  static long doubtful(long evidenceNanos) {
    return stamp(evidenceNanos, 0) | DOUBTFUL_CODE;
  }

  static boolean isDoubtful(long stamp) {
    return (stamp & FOREVER_CODE) == DOUBTFUL_CODE;
  }

  /** Returns whether the value is replaced or doubtful, so that no longer bound covers it. */
  static boolean hasUsualLeaseOnly(long stamp) {
    int code = (int) stamp & FOREVER_CODE;
    return code >= DOUBTFUL_CODE && code != FOREVER_CODE;
  }

  static boolean replaced(long stamp) {
    return (stamp & FOREVER_CODE) == REPLACED_CODE;
  }

  public static long evidenceNanos(long stamp) {
    return (stamp >>> SPAN_BITS << EVIDENCE_SHIFT) + NO_EVIDENCE;
  }

  static boolean renewable(long stamp) {
    int code = (int) stamp & FOREVER_CODE;
    return code != 0 && !hasUsualLeaseOnly(stamp);
  }

  /** Returns the latest evidence that a feed may give a renewable entry, or {@link #FOREVER}. */
  static long renewalLimitNanos(long stamp) {
    int code = (int) stamp & FOREVER_CODE;
    if (code == FOREVER_CODE) {
      return FOREVER;
    }
    long units = (4L + (code & 3)) << (code >>> 2);
    return evidenceNanos(stamp) + (units << SPAN_UNIT_SHIFT);
  }

  /** Five bits of exponent and two of mantissa. A span of over eleven days is cut to that. */
  private static int spanCode(long spanNanos) {
    if (spanNanos == FOREVER) {
      return FOREVER_CODE;
    }
    long units = spanNanos >> SPAN_UNIT_SHIFT;
    if (units < 4) {
      return 0;
    }
    int exponent = Long.SIZE - 3 - Long.numberOfLeadingZeros(units);
    return Math.min(DOUBTFUL_CODE - 1, exponent << 2 | ((int) (units >>> exponent) & 3));
  }
}
