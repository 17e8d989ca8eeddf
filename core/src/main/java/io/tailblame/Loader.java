package io.tailblame;

import org.jspecify.annotations.Nullable;

/**
 * Reads one value from a backend. It must see every write that the backend has acknowledged, so it
 * must not read from a replica that can lag.
 *
 * @param <V> the type of the values
 */
@FunctionalInterface
public interface Loader<V> {
  /** Returns the key's value, or null if there is none. It may block, until it is interrupted. */
  @Nullable V load(String key) throws Exception;
}
