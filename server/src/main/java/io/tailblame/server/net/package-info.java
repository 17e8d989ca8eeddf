/** Listening sockets, and the HTTP port that every process can offer its operator. */
@NullMarked
package io.tailblame.server.net;

import org.jspecify.annotations.NullMarked;
