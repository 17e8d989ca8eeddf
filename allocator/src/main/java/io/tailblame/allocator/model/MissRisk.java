package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.PageKinds;

/** Predicts what one miss does to its page, at a backend's present speed. */
public final class MissRisk {
  private final Observation fleet;
  private final PageKinds kinds;
  private final double goalNanos;

  public MissRisk(Observation fleet, PageKinds kinds, double goalNanos) {
    this.fleet = fleet;
    this.kinds = kinds;
    this.goalNanos = goalNanos;
  }

  /**
   * Returns the chance that a miss makes its page slow, for the kind of page that it harms most. A
   * thin page and a minor page count for part of a slow page, as they do when space is priced.
   */
  public double of(String name, BackendObservation backend, LatencyModel speed) {
    double lookups = backend.cachedLookupsPerSecond();
    var model = new KindsModel();
    model.learn(name, lookups, fleet, kinds);
    if (model.claims().isEmpty()) {
      return speed.partOver(goalNanos / speed.slowdown());
    }
    double risk = 0;
    for (Claim claim : model.claims()) {
      double late = speed.partOver(claim.limitNanos() / speed.slowdown());
      risk = Math.max(risk, claim.lateWeight() * late);
    }
    return Math.min(1, risk);
  }
}
