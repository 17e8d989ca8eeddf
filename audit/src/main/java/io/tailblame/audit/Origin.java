package io.tailblame.audit;

/** Where a backend's writes go. Any thread may call it, but only one at a time for a key. */
public interface Origin {
  /**
   * Returns whether the write was acknowledged. If not, it may have been made, but won't be later.
   */
  boolean store(Key key, int version);

  /** Tries until the write is acknowledged. */
  default void insist(Key key, int version) {
    while (!store(key, version)) {
      Threads.sleep(10);
    }
  }
}
