package io.tailblame;

import java.util.Map;
import java.util.Set;

/**
 * Reads many values from a backend in one call, under the same rule as a {@link Loader}.
 *
 * @param <V> the type of the values
 */
@FunctionalInterface
public interface BulkLoader<V> {
  /** Returns the values that exist. It may block, until it is interrupted. */
  Map<String, ? extends V> loadAll(Set<String> keys) throws Exception;
}
