package io.tailblame.lab.sim;

import io.tailblame.cluster.control.Directive;
import io.tailblame.engine.Engine;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Who decides whether servers fetch keys that a feed names and they do not hold. Only tail-blame
 * ever asks for that, so overruling the policy tells its gain apart from that of moving space.
 */
public enum Prefetch {
  POLICY,
  ON,
  OFF;

  /** Older than any controller's, but newer than an engine's first, so that it is applied. */
  private static final PolicyVersion FIRST = new PolicyVersion(0, "prefetch", 0);

  /** What a backend has when a policy does not name it. */
  private static final Share UNNAMED = new Share(0, 0, true);

  /**
   * Gives a server its grants. The controller does not know that prefetching has been turned on,
   * and would leave no room for it, so the server is then limited only to one such fetch at a time.
   */
  void grant(Directive directive, Engine engine) {
    if (this == ON) {
      engine.backends().forEach(backend -> backend.grant(Float.MAX_VALUE));
    } else {
      directive.grantTo(engine);
    }
  }

  /** Returns the policy that a server applies in place of the given one. */
  Policy overrule(Policy policy, List<BackendSpec> backends) {
    if (this == POLICY) {
      return policy;
    }
    Allocation given = policy.allocation();
    Map<String, Share> shares = new HashMap<>();
    for (BackendSpec backend : backends) {
      Share share = given.shares().getOrDefault(backend.name(), UNNAMED);
      shares.put(
          backend.name(),
          new Share(
              share.millionths(),
              share.copyMillionths(),
              share.pooled(),
              this == ON,
              share.terms()));
    }
    return new Policy(
        policy.version().isAfter(FIRST) ? policy.version() : FIRST,
        new Allocation(given.mode(), shares, given.fetchBudgets()));
  }
}
