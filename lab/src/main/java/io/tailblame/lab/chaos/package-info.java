/** Seeded faults for a fleet of real processes: kills, pauses, bad disks and bad links. */
@NullMarked
package io.tailblame.lab.chaos;

import org.jspecify.annotations.NullMarked;
