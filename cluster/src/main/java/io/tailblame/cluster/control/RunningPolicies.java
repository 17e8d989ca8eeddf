package io.tailblame.cluster.control;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The policies that servers say they run. One thread at a time.
 *
 * <p>The highest version need not be the one in force. It may have come back on an old disk, or
 * from the losing side of a split. So it says only how high the next must be numbered.
 */
final class RunningPolicies {
  private final Map<ControllerId, Policy> newestByIssuer = new HashMap<>();
  private long highestCounter;

  void add(Policy applied) {
    PolicyVersion version = applied.version();
    if (!version.equals(PolicyVersion.NONE)) {
      newestByIssuer.merge(
          ControllerId.issuerOf(version),
          applied,
          (known, unused) -> version.isAfter(known.version()) ? applied : known);
      highestCounter = Math.max(highestCounter, version.counter());
    }
  }

  /** Returns a counter above all that servers have run, and all that it has returned before. */
  long nextCounter() {
    highestCounter = Math.incrementExact(highestCounter);
    return highestCounter;
  }

  /**
   * Returns the leader's newest if any of these servers runs one of its policies, or else the
   * newest from whichever controller most of them have theirs. Forgets those of any other.
   */
  Optional<Policy> inForce(List<Roster.Entry> heard, @Nullable ControllerId leader) {
    Map<ControllerId, Long> followers =
        heard.stream().collect(groupingBy(it -> ControllerId.issuerOf(it.applied()), counting()));
    newestByIssuer.keySet().retainAll(followers.keySet());
    return newestByIssuer.entrySet().stream()
        .max(
            comparing((Map.Entry<ControllerId, Policy> it) -> it.getKey().equals(leader))
                .thenComparing(it -> followers.getOrDefault(it.getKey(), 0L))
                .thenComparing(it -> it.getValue().version()))
        .map(Map.Entry::getValue);
  }
}
