package io.tailblame.internal.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class LeaseTest {
  private static final long THIRTY_YEARS_NANOS = 30 * 365 * 86_400_000_000_000L;

  @Property(seed = "1")
  void aStampNeverOverstatesAndLosesLittle(
      @ForAll @LongRange(min = -2_000_000_000L, max = THIRTY_YEARS_NANOS) long evidenceNanos,
      @ForAll @LongRange(min = 100_000_000, max = 11 * 86_400_000_000_000L) long spanNanos) {
    long stamp = Lease.stamp(evidenceNanos, spanNanos);

    assertThat(stamp).isNotNegative();
    assertThat(Lease.evidenceNanos(stamp)).isBetween(evidenceNanos - 15, evidenceNanos);
    assertThat(Lease.renewalLimitNanos(stamp) - evidenceNanos)
        .isBetween(spanNanos / 4 * 3, spanNanos);
  }

  @Property(seed = "1")
  void aLongerSpanIsCutToOverElevenDaysAndIsNotDoubtful(
      @ForAll @LongRange(min = 12 * 86_400_000_000_000L, max = Lease.FOREVER - 1) long spanNanos) {
    long stamp = Lease.stamp(0, spanNanos);

    assertThat(Lease.renewalLimitNanos(stamp)).isBetween(11 * 86_400_000_000_000L, spanNanos);
    assertThat(Lease.hasUsualLeaseOnly(stamp)).isFalse();
  }

  @Example
  void onlyAnEndlessSpanIsRenewedForEver() {
    assertThat(Lease.renewalLimitNanos(Lease.stamp(5, Lease.FOREVER))).isEqualTo(Lease.FOREVER);
    assertThat(Lease.renewalLimitNanos(Lease.stamp(5, Lease.FOREVER - 1)))
        .isBetween(0L, Lease.FOREVER - 1);
    assertThat(Lease.renewable(Lease.stamp(5, 0))).isFalse();
    assertThat(Lease.renewable(Lease.stamp(5, -1))).isFalse();
  }
}
