/** How a server's capacity is split among backends, and the versions that order those splits. */
@NullMarked
package io.tailblame.policy;

import org.jspecify.annotations.NullMarked;
