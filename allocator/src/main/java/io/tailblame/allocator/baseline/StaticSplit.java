package io.tailblame.allocator.baseline;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.allocator.plan.Split;
import io.tailblame.policy.Allocation;
import java.util.Map;

/** The {@code static} baseline: hard limits, equal unless configured. */
public final class StaticSplit implements Allocator {
  private AllocatorSettings settings;

  public StaticSplit(AllocatorSettings settings) {
    this.settings = settings;
  }

  @Override
  public void configure(AllocatorSettings next) {
    settings = next;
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
