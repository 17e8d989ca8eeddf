/** The cache as an app uses it. Start at {@link io.tailblame.Tailblame}. */
@NullMarked
package io.tailblame;

import org.jspecify.annotations.NullMarked;
