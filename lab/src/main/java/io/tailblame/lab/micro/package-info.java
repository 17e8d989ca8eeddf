/** Benchmarks of one server's store and embedded API, beside their rivals. */
@NullMarked
package io.tailblame.lab.micro;

import org.jspecify.annotations.NullMarked;
