/** Starts a scenario's cluster as real processes, and kills, pauses and restarts them. */
@NullMarked
package io.tailblame.lab.fleet;

import org.jspecify.annotations.NullMarked;
