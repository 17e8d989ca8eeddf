package io.tailblame.allocator;

import io.tailblame.policy.Allocation;

/** The {@code tail-blame} policy. So far it moves space by blocking counts alone. */
final class TailBlame implements Allocator {
  private final RobinHood counts;

  TailBlame(AllocatorSettings settings) {
    counts = new RobinHood(settings.withRobinHood(1_000_000_000L, 0.01));
  }

  @Override
  public Decision step(Observation observation, Allocation current) {
    return counts.step(observation, current);
  }
}
