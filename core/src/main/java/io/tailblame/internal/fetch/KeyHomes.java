package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Tier;

/** What a {@link Fetcher} knows of the pool. Any thread may call it. */
public interface KeyHomes {
  /** Returns whether this server is the key's home or keeps only a copy. It takes no lock. */
  Tier tierOf(Key key);

  /** Returns whether this server fetches the key for the whole fleet. It takes no lock. */
  boolean isFleetHome(Key key);

  /**
   * Notes that the backend's answer has been stored here. Called with no lock held.
   *
   * @param isUse false if it was fetched for a fresh read, which no entry could have answered
   */
  void fetched(Key key, int sizeBytes, boolean isUse);
}
