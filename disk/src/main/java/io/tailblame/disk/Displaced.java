package io.tailblame.disk;

import java.util.function.LongConsumer;

/**
 * The values that the log has and a smaller index had no room for, during recovery. Most are ended
 * later in the log anyway. The rest must have their removals logged before the disk is used, or a
 * larger index would bring them back. The lock of {@link Contents} guards it.
 */
final class Displaced {
  private static final long LEAST_BYTES = 16 << 20;

  private final Index index;
  private int nextPage;

  /** It takes as much memory again as the index, at most, or 16 MB. */
  Displaced(long maxIndexBytes) {
    index = new Index(Math.max(LEAST_BYTES, maxIndexBytes));
  }

  /** Returns false if there is no room. */
  boolean add(long hash, long slot) {
    if (!index.makeRoom(swap(hash))) {
      return false;
    }
    index.put(swap(hash), slot);
    return true;
  }

  void remove(long hash) {
    index.remove(swap(hash));
  }

  void clear(int shelf) {
    index.clear(shelf);
  }

  /** Hands over the next few hashes, or returns false if all have been. */
  boolean takeSome(LongConsumer taker) {
    return index.removeIf(
        nextPage++,
        (swapped, slot) -> {
          taker.accept(swap(swapped));
          return true;
        });
  }

  /** These hashes come from the fullest pages, and so have low bits in common. */
  private static long swap(long hash) {
    return Long.rotateLeft(hash, Integer.SIZE);
  }
}
