package io.tailblame.allocator;

import io.tailblame.policy.Allocation;
import java.util.Map;

/** The {@code static} baseline: hard limits, equal unless configured. */
final class StaticSplit implements Allocator {
  private final AllocatorSettings settings;

  StaticSplit(AllocatorSettings settings) {
    this.settings = settings;
  }

  @Override
  public Decision step(Observation observation, Allocation current) {
    var split = new Split(settings, observation, current);
    if (split.size() == 0) {
      return Decision.keep(current);
    }
    Allocation next = split.hard(split.configured());
    return new Decision(next, split.moves(current, next, i -> "its fixed share"), Map.of());
  }
}
