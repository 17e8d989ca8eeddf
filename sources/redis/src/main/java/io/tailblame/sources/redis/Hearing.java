package io.tailblame.sources.redis;

import io.tailblame.sources.redis.SlotMap.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Gathers one survey's answers, and keeps those of one cluster. For one thread at a time.
 *
 * <p>Redis gives a cluster no id, and a node keeps its own id when it is taken into another
 * cluster. So an answer is ours only if it lists most of the primaries that were ours. Only the
 * configured address can lead to another cluster.
 */
final class Hearing {
  private final long beganNanos;
  private final Set<String> members;
  private final Set<String> primaries;
  private final List<Claim> ours = new ArrayList<>();

  /** The answer from the configured address, if it has slots and is not ours. */
  private List<Claim> strange = List.of();

  /** Takes the ids of the nodes that were last known, and of those among them that had slots. */
  Hearing(long beganNanos, Set<String> members, Set<String> primaries) {
    this.members = members;
    this.beganNanos = beganNanos;
    this.primaries = primaries;
  }

  void add(List<Claim> answer, boolean isFromSeed) {
    if (2 * answer.stream().filter(this::wasPrimary).count() > primaries.size()) {
      ours.addAll(answer);
    } else if (isFromSeed && answer.stream().anyMatch(Claim::hasSlots)) {
      strange = answer;
    }
  }

  /** Returns whether most of the primaries at the configured address are new to us. */
  boolean seedHasMoved() {
    List<Claim> owners = strange.stream().filter(Claim::hasSlots).toList();
    return 2 * owners.stream().filter(it -> members.contains(it.node().id())).count()
        < owners.size();
  }

  /** Returns the map so far. With no answer of ours, the cluster may have shrunk unseen. */
  SlotMap map() {
    return new SlotMap(beganNanos, seedHasMoved() || ours.isEmpty() ? strange : ours);
  }

  boolean hasAnyOfOurs() {
    return !ours.isEmpty();
  }

  private boolean wasPrimary(Claim claim) {
    return primaries.contains(claim.node().id());
  }
}
