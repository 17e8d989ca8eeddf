/** The one bound on the heap that backends, feeds and clients can make a process use. */
@NullMarked
package io.tailblame.internal.memory;

import org.jspecify.annotations.NullMarked;
