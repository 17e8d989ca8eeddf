package io.tailblame.source;

/**
 * Fetches values from one backend.
 *
 * <p>A fetch must reflect every write that the backend acknowledged before the fetch began, and
 * every change that its feed has published. A replica that may lag does not qualify.
 */
@FunctionalInterface
public interface Source {
  /** Starts to fetch a batch. Any thread may call this, so it must not block. */
  void fetch(Batch batch);
}
