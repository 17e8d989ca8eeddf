/** What controllers and servers say to each other and decide, with no socket, thread or clock. */
@NullMarked
package io.tailblame.cluster.control;

import org.jspecify.annotations.NullMarked;
