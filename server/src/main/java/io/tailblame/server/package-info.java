/** The commands that an operator runs, and the processes that they start. */
@NullMarked
package io.tailblame.server;

import org.jspecify.annotations.NullMarked;
