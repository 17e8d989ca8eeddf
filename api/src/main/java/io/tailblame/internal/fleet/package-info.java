/** What a feed must know of the fleet that its process is in. */
@NullMarked
package io.tailblame.internal.fleet;

import org.jspecify.annotations.NullMarked;
