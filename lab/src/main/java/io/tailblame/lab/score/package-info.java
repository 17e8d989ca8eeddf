/** The scores and guards of a run. */
@NullMarked
package io.tailblame.lab.score;

import org.jspecify.annotations.NullMarked;
