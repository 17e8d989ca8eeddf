/** Requests in a service's own shape, and their replies: what the HTTP and gRPC sources share. */
@NullMarked
package io.tailblame.sources.templates;

import org.jspecify.annotations.NullMarked;
