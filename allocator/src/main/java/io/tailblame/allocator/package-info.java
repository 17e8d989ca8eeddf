/**
 * Turns the fleet's reports into shares. Nothing here has a clock, a thread or a socket: a {@link
 * io.tailblame.allocator.ReportMerger} makes observations, and an {@link
 * io.tailblame.allocator.Allocator} turns each into a decision.
 */
@NullMarked
package io.tailblame.allocator;

import org.jspecify.annotations.NullMarked;
