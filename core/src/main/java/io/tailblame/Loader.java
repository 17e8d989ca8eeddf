package io.tailblame;

import org.jspecify.annotations.Nullable;

/**
 * Reads one value from a backend. It must see every write that the backend has acknowledged, so it
 * must not read from a replica that can lag.
 *
 * <p>For the same reason it must not read a cache. A lookup on its thread throws, and fails the
 * load even if it is caught.
 *
 * <p>One load serves many callers, so it runs on a thread of the cache's, with no caller's
 * thread-locals or transaction. Whatever it throws or blocks on affects its own backend alone.
 *
 * @param <V> the type of the values
 */
@FunctionalInterface
public interface Loader<V> {
  /**
   * Returns the key's value, or null if there is none. It may block, until it is interrupted. The
   * key is not loaded again until this returns, so a call that ignores interrupts needs a timeout.
   */
  @Nullable V load(String key) throws Exception;
}
