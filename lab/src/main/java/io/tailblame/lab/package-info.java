/** The commands that run scenarios. */
@NullMarked
package io.tailblame.lab;

import org.jspecify.annotations.NullMarked;
