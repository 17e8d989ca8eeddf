package io.tailblame;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link BulkLoader} that answers later, under the same rules. The cache cannot see what it does
 * on other threads, so take care that none of them reads a cache.
 *
 * @param <V> the type of the values
 */
@FunctionalInterface
public interface AsyncBulkLoader<V> {
  /** Starts to read the values that exist. The future is cancelled if it outlives the fetch. */
  CompletableFuture<? extends Map<String, ? extends V>> loadAll(Set<String> keys);
}
