/** Runs the shipping cache, attribution and controller code in seeded virtual time. */
@NullMarked
package io.tailblame.lab.sim;

import org.jspecify.annotations.NullMarked;
