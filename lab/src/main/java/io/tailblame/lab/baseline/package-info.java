/** The rivals that simulations are measured against, and the means to compare them. */
@NullMarked
package io.tailblame.lab.baseline;

import org.jspecify.annotations.NullMarked;
