/** Merges the servers' reports into one observation of the fleet. */
@NullMarked
package io.tailblame.allocator.observe;

import org.jspecify.annotations.NullMarked;
