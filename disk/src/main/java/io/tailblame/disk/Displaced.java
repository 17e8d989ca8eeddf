package io.tailblame.disk;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * The values that the log has and a smaller index had no room for, during recovery. Most are ended
 * later in the log anyway. The rest must have their removals logged before the disk is used, or a
 * larger index would bring them back. The lock of {@link Contents} guards it.
 */
final class Displaced {
  /** A starting server's heap is all but empty, and no other memory has been set aside for this. */
  private final Index index =
      new Index(Runtime.getRuntime().maxMemory() / 5 * 2, ByteBuffer::allocate);

  private int nextPage;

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
