package io.tailblame.allocator.model;

/**
 * What one kind of page wants of one backend.
 *
 * @param weight how much the kind matters, where the main kind has 1
 * @param presence how much of that weight its recent pages have earned
 * @param optional whether the kind leaves a late lookup out
 * @param limitNanos the wait that makes a page slow, or else thin
 */
record Claim(
    double weight,
    Presence presence,
    boolean optional,
    double lookupsPerPage,
    double limitNanos,
    double goalNanos) {
  /** A thin page does this part of the harm of a slow page. */
  private static final double THIN = 1 / 32.0;

  /** Returns the claim of a fleet that lists no kinds. */
  static Claim ofEveryPage(double lookupsPerPage, double goalNanos) {
    return new Claim(1, Presence.FULL, false, lookupsPerPage, goalNanos, goalNanos);
  }

  /** Returns the harm of a page that waits past the limit, where one of the main kind has 1. */
  double lateWeight() {
    return optional ? THIN * weight : weight;
  }

  /** Returns whether the lookups are needed by a present kind that matters as much as the main. */
  boolean isVital() {
    return !optional && weight >= 1 && presence.ofGoal() == 1;
  }

  /** Returns the part of the kind's pages that wait, if this part of the lookups do. */
  double pagesWaiting(double ratio) {
    return 1 - Math.exp(-ratio * lookupsPerPage);
  }
}
