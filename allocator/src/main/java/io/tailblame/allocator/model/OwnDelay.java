package io.tailblame.allocator.model;

/**
 * The most of a backend's latency that can be the fleet's own doing.
 *
 * <p>A server that is short of processor time sees every answer late, which looks just like a queue
 * at the backend. But that delay is added to all backends alike, so it is no more than the least
 * that any other backend shows.
 *
 * @param atMostNanos the lowest median latency of the other backends
 * @param addedNanos the least that any of those medians is above its usual
 */
record OwnDelay(double atMostNanos, double addedNanos) {
  /** For a backend with no other to compare it with. */
  static final OwnDelay NONE = new OwnDelay(0, 0);

  /** Stalls come in bursts, so one backend's median can catch this many times another's delay. */
  private static final double UNEVENNESS = 3;

  OwnDelay least(OwnDelay other) {
    return new OwnDelay(
        Math.min(atMostNanos, other.atMostNanos), Math.min(addedNanos, other.addedNanos));
  }

  /** Returns whether it can account for a rise in latency. */
  boolean explains(double riseNanos) {
    return riseNanos < UNEVENNESS * addedNanos;
  }

  /** Returns how much of a latency is surely the backend's, even if no usual latency is known. */
  double backendsPartOf(double nanos) {
    return nanos - UNEVENNESS * atMostNanos;
  }
}
