/** A scenario's simulated backends on real sockets, and the source that fetches from them. */
@NullMarked
package io.tailblame.lab.backend;

import org.jspecify.annotations.NullMarked;
