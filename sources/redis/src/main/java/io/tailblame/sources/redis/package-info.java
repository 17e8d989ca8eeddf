/** Redis as a backend, with key tracking as its change feed. */
@NullMarked
package io.tailblame.sources.redis;

import org.jspecify.annotations.NullMarked;
