/** Maps a backend's {@code source} section onto the HTTP, PostgreSQL and Redis sources. */
@NullMarked
package io.tailblame.server.sources;

import org.jspecify.annotations.NullMarked;
