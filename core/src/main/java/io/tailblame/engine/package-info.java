/**
 * One server's read-through cache at the level of bytes: freshness, coalescing, deadlines and
 * pooling.
 */
@NullMarked
package io.tailblame.engine;

import org.jspecify.annotations.NullMarked;
