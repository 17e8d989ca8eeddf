package io.tailblame.allocator;

import io.tailblame.allocator.baseline.RobinHood;
import io.tailblame.allocator.baseline.StaticSplit;
import io.tailblame.allocator.overload.BudgetedAllocator;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.allocator.plan.TailBlame;
import io.tailblame.policy.Allocation;
import java.util.List;

/** Makes an allocator from its policy's name. */
public final class Allocators {
  /** The default policy. */
  public static final String TAIL_BLAME = "tail-blame";

  public static final String SHARED_LRU = "shared-lru";

  public static final List<String> NAMES = List.of(TAIL_BLAME, "robinhood", "static", SHARED_LRU);

  private Allocators() {}

  /** Returns a new allocator. The name must be one of {@link #NAMES}. */
  public static Allocator create(String policy, AllocatorSettings settings) {
    return new BudgetedAllocator(forSpace(policy, settings), settings);
  }

  private static Allocator forSpace(String policy, AllocatorSettings settings) {
    return switch (policy) {
      case TAIL_BLAME -> new TailBlame(settings);
      case "robinhood" -> new RobinHood(settings);
      case "static" -> new StaticSplit(settings);
      case SHARED_LRU -> (observation, current) -> Decision.keep(Allocation.SHARED);
      default ->
          throw new IllegalArgumentException(
              "there is no policy named '" + policy + "'; choose one of " + NAMES);
    };
  }
}
