/** The seeded pages, writes and queues of a scenario. Time is always a parameter. */
@NullMarked
package io.tailblame.lab.traffic;

import org.jspecify.annotations.NullMarked;
