/** A gRPC method as a backend. Start at {@link io.tailblame.sources.grpc.GrpcBackend}. */
@NullMarked
package io.tailblame.sources.grpc;

import org.jspecify.annotations.NullMarked;
