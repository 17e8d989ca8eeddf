package io.tailblame.allocator.plan;

/**
 * The operator's limits on one backend, each a part of the cache from 0 to 1.
 *
 * @param staticShare its share under {@code static}, where {@code robinhood} also starts; or 0 for
 *     an equal part of what the others leave
 * @param pooled whether its entries may be read by peers
 * @param deadlineNanos that of its lookups, or 0 if it is not known
 */
public record BackendRule(
    double floor, double ceiling, double staticShare, boolean pooled, long deadlineNanos) {
  /** No limits. */
  public static final BackendRule FREE = new BackendRule(0, 1, 0, true, 0);

  public BackendRule {
    if (!(floor >= 0 && floor <= ceiling && ceiling <= 1)) {
      throw new IllegalArgumentException(
          "a floor of " + floor + " and a ceiling of " + ceiling + " must rise from 0 to 1");
    }
    if (!(staticShare >= 0 && staticShare <= 1)) {
      throw new IllegalArgumentException("a share must be from 0 to 1, not " + staticShare);
    }
  }

  public BackendRule withLimits(double newFloor, double newCeiling) {
    return new BackendRule(newFloor, newCeiling, staticShare, pooled, deadlineNanos);
  }

  /** Returns a rule that holds the backend at exactly this share. */
  public BackendRule pinnedAt(double share) {
    return withLimits(share, share);
  }

  public BackendRule withStaticShare(double share) {
    return new BackendRule(floor, ceiling, share, pooled, deadlineNanos);
  }

  public BackendRule withPooled(boolean on) {
    return new BackendRule(floor, ceiling, staticShare, on, deadlineNanos);
  }

  public BackendRule withDeadlineNanos(long nanos) {
    return new BackendRule(floor, ceiling, staticShare, pooled, nanos);
  }
}
