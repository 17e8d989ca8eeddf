/** A seeded fuzzer, for tests only. */
@NullMarked
package io.tailblame.fuzz;

import org.jspecify.annotations.NullMarked;
