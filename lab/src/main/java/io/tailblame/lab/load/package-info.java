/** Sends a scenario's pages and writes in real time, and hands every reply to the checker. */
@NullMarked
package io.tailblame.lab.load;

import org.jspecify.annotations.NullMarked;
