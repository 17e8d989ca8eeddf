/** A scenario: a fleet, its backends, its traffic, and what goes wrong when. */
@NullMarked
package io.tailblame.lab.scenario;

import org.jspecify.annotations.NullMarked;
