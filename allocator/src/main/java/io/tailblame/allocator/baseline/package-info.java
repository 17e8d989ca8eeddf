/** The published policies that {@code tail-blame} is compared with. */
@NullMarked
package io.tailblame.allocator.baseline;

import org.jspecify.annotations.NullMarked;
