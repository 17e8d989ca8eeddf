package io.tailblame.sources.kafka;

import io.tailblame.internal.memory.Tally;
import java.util.Arrays;

/**
 * Where the latest probes were in a partition. Any thread may call it.
 *
 * <p>A cluster that is restored from a backup uses its offsets again, but no probe is ever sent
 * twice. So a place is an offset and a hash of the last probe up to there, and a reader whose place
 * does not match this history is reset.
 */
final class ProbePlaces {
  private static final int HASH_BITS = Long.SIZE - 1 - Bookmark.OFFSET_BITS;
  private static final long HASH_MASK = (1L << HASH_BITS) - 1;

  /** Two readers send this many probes in 55 minutes. */
  private static final int KEPT = 1 << 16;

  /** In rising order. */
  private long[] places = new long[64];

  private final Tally room = Recollection.newTally();
  private int count;

  /** Takes the next probe, and returns its place. */
  synchronized long add(long offset, long hash) {
    if (count == places.length) {
      if (count <= KEPT && room.tryAdd((long) Long.BYTES * count)) {
        places = Arrays.copyOf(places, 2 * count);
      } else {
        count /= 2;
        System.arraycopy(places, count, places, 0, count);
      }
    }
    places[count] = offset << HASH_BITS | hash >>> (Long.SIZE - HASH_BITS);
    return places[count++];
  }

  /** Returns the place of an offset that is at or after the latest probe. */
  synchronized long placeOf(long offset) {
    return offset << HASH_BITS | (places[count - 1] & HASH_MASK);
  }

  synchronized boolean matches(long place) {
    int found = Arrays.binarySearch(places, 0, count, place | HASH_MASK);
    int last = found >= 0 ? found : -found - 2;
    return last >= 0 && (places[last] & HASH_MASK) == (place & HASH_MASK);
  }

  synchronized void close() {
    room.clear();
  }
}
