package io.tailblame.disk;

import io.tailblame.data.Key;

/**
 * Judges a shelf's values when their part of the log is about to be overwritten, and in a {@link
 * Disk#sweep}. It is called on the device's worker, with no lock held.
 */
public interface Keeper {
  /** Finds every value current, and keeps those that have been read. */
  Keeper OF_READ_VALUES = (key, stamp, sizeBytes, reads) -> reads;

  /**
   * Returns what a byte of this value is worth. Values above 0 are written again at the head of the
   * log, with the same stamp, best first, as far as the budget allows.
   *
   * @param reads since this process last wrote or recovered it, up to 3
   */
  double worth(Key key, byte[] stamp, int sizeBytes, int reads);

  /** Returns false for a value that can never be served again. Such a value is removed. */
  default boolean isCurrent(Key key, byte[] stamp) {
    return true;
  }
}
