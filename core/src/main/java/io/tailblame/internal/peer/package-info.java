/**
 * Pools memory with the other servers of a cell: where keys live, and how they are read and moved.
 */
@NullMarked
package io.tailblame.internal.peer;

import org.jspecify.annotations.NullMarked;
