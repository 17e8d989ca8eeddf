package io.tailblame.lab.sim;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.store.Store;
import io.tailblame.lab.scenario.Scenario;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/**
 * The system that a simulation puts into a scenario's world.
 *
 * @param policy the name of the controllers' allocator
 * @param allocator its settings, which also say whether servers pool their memory
 * @param cycleSeconds how often a controller decides
 * @param stores makes a server's store from its capacity
 * @param backends changes each backend's settings, as by turning its refresh off
 * @param prefetch whether servers fetch changed keys that they do not hold
 * @param stepNanos how old a view of a backend's queue its fetches get. See {@link VirtualTime}.
 * @param capacity that of each server's link and loop
 */
public record Setup(
    String policy,
    AllocatorSettings allocator,
    int cycleSeconds,
    LongFunction<Store> stores,
    UnaryOperator<BackendSettings> backends,
    Prefetch prefetch,
    long stepNanos,
    Capacity capacity) {

  /** Describes servers of the usual capacity. */
  public Setup(
      String policy,
      AllocatorSettings allocator,
      int cycleSeconds,
      LongFunction<Store> stores,
      UnaryOperator<BackendSettings> backends,
      Prefetch prefetch,
      long stepNanos) {
    this(policy, allocator, cycleSeconds, stores, backends, prefetch, stepNanos, Capacity.USUAL);
  }

  /** Returns whether a server's messages must reach other machines within a step. */
  static boolean serversTalk(Scenario scenario, boolean pooled) {
    return pooled || scenario.relays() > 0 || scenario.pages().retries().times() > 0;
  }
}
