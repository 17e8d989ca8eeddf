/** Forecasts of each backend's load in a fleet of another size. No policy depends on them. */
@NullMarked
package io.tailblame.allocator.sizing;

import org.jspecify.annotations.NullMarked;
