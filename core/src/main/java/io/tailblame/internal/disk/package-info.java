/**
 * The engine's side of the second tier: what is worth writing, and the notes that outlast a power
 * cut. Whether a value on disk is fresh is decided in {@code internal.freshness}.
 */
@NullMarked
package io.tailblame.internal.disk;

import org.jspecify.annotations.NullMarked;
