package io.tailblame.lab.sim;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.internal.store.Store;
import java.util.function.LongFunction;

/**
 * The system that a simulation puts into a scenario's world.
 *
 * @param policy the name of the controllers' allocator
 * @param allocator its settings, which also say whether servers pool their memory
 * @param cycleSeconds how often a controller decides
 * @param stores makes a server's store from its capacity
 * @param refresh whether servers fetch changed hot keys in the background
 * @param prefetch whether they also fetch changed keys that they do not hold
 * @param stepNanos how old a view of a backend's queue its fetches get. See {@link VirtualTime}.
 */
public record Setup(
    String policy,
    AllocatorSettings allocator,
    int cycleSeconds,
    LongFunction<Store> stores,
    boolean refresh,
    Prefetch prefetch,
    long stepNanos) {}
