/** The Redis protocol, as the sidecar speaks it to apps. */
@NullMarked
package io.tailblame.server.resp;

import org.jspecify.annotations.NullMarked;
