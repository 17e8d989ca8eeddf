package io.tailblame.cluster.control;

/**
 * What an allocator has learned. Servers keep it for the next controller, without reading it.
 *
 * @param allocator the name of the policy that learned it
 * @param steps how many observations went into it, over all controllers. The most wins.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
public record Learned(String allocator, long steps, byte[] state) {}
