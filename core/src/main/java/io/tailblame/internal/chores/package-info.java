/** Work that no page waits for, and the choice of the thread that does it. */
@NullMarked
package io.tailblame.internal.chores;

import org.jspecify.annotations.NullMarked;
