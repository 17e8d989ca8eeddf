/** What may be served: evidence, leases and the following of change feeds. */
@NullMarked
package io.tailblame.internal.freshness;

import org.jspecify.annotations.NullMarked;
