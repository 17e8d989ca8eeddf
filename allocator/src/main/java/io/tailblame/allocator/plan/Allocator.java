package io.tailblame.allocator.plan;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.Allocation;

/**
 * A policy for splitting the cache. The same calls always give the same decisions. One thread at a
 * time.
 */
public interface Allocator {
  /**
   * Learns from an observation, and decides. It expects about one call a second.
   *
   * @param current the allocation in force. A controller that only observes, or stands by, passes
   *     what the servers run and discards the result: the allocator learns all the same.
   */
  Decision step(Observation observation, Allocation current);

  /** Changes its settings from the next step on, and keeps all that it has learned. */
  default void configure(AllocatorSettings settings) {}

  /** Returns what it has learned, for a successor. It is under 1 KB for each backend. */
  default byte[] learned() {
    return new byte[0];
  }

  /**
   * Replaces what it has learned with a predecessor's {@link #learned()}. Empty bytes change
   * nothing.
   *
   * @throws IllegalArgumentException if they are damaged or of another version; nothing changes
   */
  default void restore(byte[] learned) {}
}
