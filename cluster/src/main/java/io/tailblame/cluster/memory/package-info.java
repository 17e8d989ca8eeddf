/** Keeps a server's cache in shared memory, so that it outlives the process. Linux only. */
@NullMarked
package io.tailblame.cluster.memory;

import org.jspecify.annotations.NullMarked;
