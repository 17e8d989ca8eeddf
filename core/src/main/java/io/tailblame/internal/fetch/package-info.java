/** Fetches from a backend: at most one for each key, and no more at once than it can bear. */
@NullMarked
package io.tailblame.internal.fetch;

import org.jspecify.annotations.NullMarked;
