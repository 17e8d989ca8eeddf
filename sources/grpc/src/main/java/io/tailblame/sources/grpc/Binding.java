package io.tailblame.sources.grpc;

import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Where a source gets its method's descriptors. Any thread may call it. */
@FunctionalInterface
interface Binding {
  /** The most types that are looked for beyond those that the service's files import. */
  int MAX_EXTRA_TYPES = 100;

  /** Returns the method once its descriptors are known, or else a refusal. */
  CompletableFuture<BoundMethod> get();

  /** Returns the method once these types have been looked for too. */
  default CompletableFuture<BoundMethod> withTypes(Set<String> names) {
    return get();
  }

  /** Returns whether the descriptors can change, with no change of the dataset. */
  default boolean mayChange() {
    return false;
  }

  /** Returns when the descriptors last changed, or else the least long. */
  default long changedNanos() {
    return Long.MIN_VALUE;
  }

  /** Says that a reply had a field which the descriptors lack. */
  default void noteUnknownField() {}
}
