package io.tailblame.cluster.control;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.cluster.link.Address;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A controller's view after one round. Immutable.
 *
 * @param nanos when, on the controller's clock
 * @param leader the name of the controller that leads, if one is known to
 * @param leaderHttp where that one serves its dashboard, if it has said
 * @param policy the one in force, without fetch budgets that have lapsed
 * @param recent the same over the last few seconds, of the servers that were heard
 * @param decision what its allocator chose, which took effect only if it was leading
 * @param servers by name
 * @param changes the servers that came or went since the last round
 */
public record Status(
    long nanos,
    Role role,
    @Nullable String leader,
    @Nullable Address leaderHttp,
    Policy policy,
    Observation observation,
    Observation recent,
    Decision decision,
    List<Server> servers,
    Map<String, Change> changes) {
  /** How a server came or went. A restart is a new run with no clean stop before it. */
  public enum Change {
    STARTED,
    RESTARTED,
    STOPPED,
    /** It has been silent for so long that it no longer counts as part of the fleet. */
    FORGOTTEN
  }

  /**
   * One server, as of its latest report.
   *
   * @param ageNanos how long ago that report was made
   * @param heard whether it is recent enough to count in the observation
   * @param policyLagNanos how long it took to apply the last policy from this controller
   */
  public record Server(
      ServerId id,
      long capacityBytes,
      PolicyVersion applied,
      long ageNanos,
      boolean heard,
      long policyLagNanos) {}

  /** Returns the time in which this controller's latest policies reached 99% of heard servers. */
  public long policyLagNanos() {
    long[] lags =
        servers.stream().filter(Server::heard).mapToLong(Server::policyLagNanos).sorted().toArray();
    return lags.length == 0 ? 0 : lags[(lags.length * 99 - 1) / 100];
  }
}
