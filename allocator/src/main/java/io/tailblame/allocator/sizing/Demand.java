package io.tailblame.allocator.sizing;

import io.tailblame.allocator.model.Profile;
import io.tailblame.allocator.plan.BackendRule;

/**
 * One backend's demand for space. Sizes are what the mean server of the present fleet would hold.
 *
 * @param missCost what the stores take one of its misses to cost, from 0 to 1
 * @param pooled whether more servers give it more space
 */
public record Demand(Profile profile, BackendRule rule, double missCost, boolean pooled) {
  /** Servers, and the samples of them, differ in size by about this part. */
  private static final double SPREAD = 0.15;

  /** Some fetches are for writes and new keys, whatever the curve says. */
  private static final double MOST_CURABLE = 0.95;

  /** Among zones, a miss at one cell's home is sometimes served by another cell. */
  private static final double FETCHED_AMONG_ZONES = 0.8;

  /**
   * Returns the bytes whose hits are worth a price. A band is half held when its worth equals the
   * price, since its keys differ by a factor of two, and the store only estimates their heat.
   */
  double bytesWorth(double price) {
    double bytes = 0;
    for (Profile.Band band : profile.bands()) {
      double worth = band.density() * profile.lookupsPerSecond() * missCost;
      double dearness = worth > 0 ? price / worth : Double.POSITIVE_INFINITY;
      bytes += band.bytes() / (1 + dearness * dearness * dearness);
    }
    return bytes;
  }

  /** Returns what it holds, leaving out entries that the sample has no use for. */
  double usedBytes() {
    return Math.min(
        profile.homeBytes(), profile.bands().stream().mapToDouble(Profile.Band::bytes).sum());
  }

  /** Returns its size at another price, going by what it really holds at the present one. */
  double bytesAt(double price, double presentPrice) {
    double present = bytesWorth(presentPrice);
    double then = bytesWorth(price);
    return then < present
        ? profile.homeBytes() * then / present
        : profile.homeBytes() + then - present;
  }

  /**
   * Returns its fetches a second after a change of size. The curve gives only the difference, since
   * no store is exactly what the curve assumes.
   */
  double fetchesAfter(double fromBytes, double toBytes, boolean zoned) {
    double fetches = profile.fetchesPerSecond();
    double before = curableAbout(fromBytes);
    double after = curableAbout(toBytes);
    if (after >= before) {
      double more = (after - before) * (zoned ? FETCHED_AMONG_ZONES : 1);
      return Math.max(fetches, Math.min(profile.lookupsPerSecond(), fetches + more));
    }
    return fetches - Math.min(before, MOST_CURABLE * fetches) * (1 - after / before);
  }

  private double curableAbout(double bytes) {
    return (curableAt(bytes * (1 - SPREAD)) + curableAt(bytes * (1 + SPREAD))) / 2;
  }

  /** Returns the misses a second that more than this many bytes would cure. */
  private double curableAt(double bytes) {
    double misses = 0;
    double left = bytes;
    for (Profile.Band band : profile.bands()) {
      double held = Math.min(left, band.bytes());
      misses += (band.bytes() - held) * band.density();
      left -= held;
    }
    return misses * profile.lookupsPerSecond();
  }
}
