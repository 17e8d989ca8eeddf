/** Routes a miss to the key's home or to its backend. */
@NullMarked
package io.tailblame.internal.lookup;

import org.jspecify.annotations.NullMarked;
