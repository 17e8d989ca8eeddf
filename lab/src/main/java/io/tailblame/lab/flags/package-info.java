/** The flags and exit codes that the commands which run a scenario share. */
@NullMarked
package io.tailblame.lab.flags;

import org.jspecify.annotations.NullMarked;
