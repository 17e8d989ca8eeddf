/** Keys and values, as bytes. */
@NullMarked
package io.tailblame.data;

import org.jspecify.annotations.NullMarked;
