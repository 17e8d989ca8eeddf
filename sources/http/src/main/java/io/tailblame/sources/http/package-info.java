/** An HTTP service as a backend, with its change feed. */
@NullMarked
package io.tailblame.sources.http;

import org.jspecify.annotations.NullMarked;
