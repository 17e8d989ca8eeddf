package io.tailblame.cluster;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.cluster.control.ControllerId;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The policies that a server's peers ran when their links opened. One thread at a time.
 *
 * <p>Of one controller's policies the highest is the newest. Between two controllers it may be from
 * the losing side of a split, so they are put to a vote.
 */
final class PeerPolicies {
  private final Map<String, Policy> byPeer = new HashMap<>();

  void put(String peer, Policy policy) {
    byPeer.put(peer, policy);
  }

  /**
   * Returns the newest from the controller that most servers have theirs from, this one included.
   */
  Policy elect(Policy own) {
    return Stream.concat(Stream.of(own), byPeer.values().stream())
        .filter(policy -> !policy.version().equals(PolicyVersion.NONE))
        .collect(groupingBy(policy -> ControllerId.issuerOf(policy.version())))
        .values()
        .stream()
        .max(comparing(List<Policy>::size).thenComparing(votes -> newest(votes).version()))
        .map(PeerPolicies::newest)
        .orElse(own);
  }

  private static Policy newest(List<Policy> policies) {
    return Collections.max(policies, comparing(Policy::version));
  }
}
