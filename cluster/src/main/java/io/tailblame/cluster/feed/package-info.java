/** Change feeds over links, and the relay that fans them out. */
@NullMarked
package io.tailblame.cluster.feed;

import org.jspecify.annotations.NullMarked;
