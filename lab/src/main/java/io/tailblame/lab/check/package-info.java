/** Judges a run against the five promises, from what can be seen outside the servers. */
@NullMarked
package io.tailblame.lab.check;

import org.jspecify.annotations.NullMarked;
