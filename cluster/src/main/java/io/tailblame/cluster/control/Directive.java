package io.tailblame.cluster.control;

import io.tailblame.cluster.link.Address;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.policy.Policy;
import io.tailblame.policy.Reach;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a controller tells a server, once a second. Any directive may be lost, late or out of order.
 *
 * @param leads how many servers run the controller's policies, and at least 1, if it leads;
 *     otherwise 0
 * @param tickNanos the controller's clock, for the server to echo
 * @param reportEveryNanos how often the controller wants a report
 * @param policy the one in force, if the server seems to lack it
 * @param learned something for the server to keep
 * @param wantsLearned whether the server should hand over what it keeps
 * @param cell servers of the same cell and, until the controller can give a map, contacts in the
 *     others; empty in most directives
 * @param map the fleet's cells; null in most directives
 * @param http where the controller serves its dashboard, if it leads
 * @param informed whether the controller knows the policy in force, so that a server which is sent
 *     none is not behind
 * @param grants for each backend with room to spare, the refetches a second that the server may
 *     make. They change every second and soon lapse, so they are no part of the policy.
 * @param reaches for each backend whose misses should not all travel as far as they can. They lapse
 *     likewise.
 * @param pacing whether the server may refuse pages to shorten a queue that it finds at a backend
 */
public record Directive(
    ControllerId controller,
    int leads,
    long tickNanos,
    long reportEveryNanos,
    @Nullable Policy policy,
    @Nullable Learned learned,
    boolean wantsLearned,
    List<ServerId> cell,
    @Nullable FleetMap map,
    @Nullable Address http,
    boolean informed,
    Map<String, Float> grants,
    Map<String, Reach> reaches,
    boolean pacing) {

  /** Replaces the grants and reaches of a server's backends with these, if the controller leads. */
  public void grantTo(Engine engine) {
    engine.backends().forEach(backend -> backend.pace(pacing));
    if (leads > 0) {
      for (Backend backend : engine.backends()) {
        backend.grant(grants.get(backend.name()));
        backend.limitReach(reaches.getOrDefault(backend.name(), Reach.FLEET));
      }
    }
  }
}
