/** Joins a cache to a fleet, and runs the controller that splits the fleet's caches. */
@NullMarked
package io.tailblame.cluster;

import org.jspecify.annotations.NullMarked;
