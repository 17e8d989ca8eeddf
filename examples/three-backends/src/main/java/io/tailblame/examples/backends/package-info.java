/** A small fleet in front of PostgreSQL, Redis and an HTTP service, with a checker. */
@NullMarked
package io.tailblame.examples.backends;

import org.jspecify.annotations.NullMarked;
