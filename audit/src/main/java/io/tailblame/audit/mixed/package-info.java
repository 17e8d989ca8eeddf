/** One fleet in front of seven backends, and the parts that are run on it in turn. */
@NullMarked
package io.tailblame.audit.mixed;

import org.jspecify.annotations.NullMarked;
