package io.tailblame.cluster.control;

import io.tailblame.allocator.plan.AllocatorSettings;

/**
 * What an operator can change while a controller runs.
 *
 * @param policy one of {@link io.tailblame.allocator.Allocators#NAMES}
 * @param observeOnly whether to show what would move, and move nothing
 */
public record ControllerSettings(String policy, AllocatorSettings allocator, boolean observeOnly) {}
