package io.tailblame.cluster.control;

import io.tailblame.allocator.Decision;
import io.tailblame.allocator.Observation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A controller's view after one round. Immutable.
 *
 * @param nanos when, on the controller's clock
 * @param leader the name of the controller that leads, if one is known to
 * @param policy the newest that it knows of
 * @param decision what its allocator chose, which took effect only if it was leading
 * @param servers by name
 */
public record Status(
    long nanos,
    Role role,
    @Nullable String leader,
    Policy policy,
    Observation observation,
    Decision decision,
    List<Server> servers) {
  /**
   * One server, as of its latest report.
   *
   * @param ageNanos how long ago that report was made
   * @param heard whether it came in the last few seconds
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
