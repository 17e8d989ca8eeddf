/** What our own feeds put in their positions. */
@NullMarked
package io.tailblame.internal.position;

import org.jspecify.annotations.NullMarked;
