/**
 * What an allocator is, and the {@code tail-blame} policy: from the model to each backend's terms.
 */
@NullMarked
package io.tailblame.allocator.plan;

import org.jspecify.annotations.NullMarked;
