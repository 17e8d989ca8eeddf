/** The monotonic clock and timers, passed in so that the same code runs in virtual time. */
@NullMarked
package io.tailblame.time;

import org.jspecify.annotations.NullMarked;
