/** Pages over HTTP/1.1 and HTTP/2, on the sidecar's port. See docs/pages-over-http.md. */
@NullMarked
package io.tailblame.server.http;

import org.jspecify.annotations.NullMarked;
