/**
 * The commands that run a scenario on real processes: {@code demo}, {@code up} and {@code bench}.
 */
@NullMarked
package io.tailblame.lab.bench;

import org.jspecify.annotations.NullMarked;
