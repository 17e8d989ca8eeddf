package io.tailblame.internal.refresh;

import io.tailblame.data.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of distinct keys, each with the tick at which it last joined. Not thread-safe.
 *
 * <p>Keys are copied into places that are used again and again. In a storm of writes each key waits
 * just long enough to survive a collection, so an object for each would keep the collector busy.
 * See journal/own-cores.md.
 *
 * <p>Keys with the same 64-bit hash count as one, which can only cost a refetch.
 */
final class KeyLine {
  /** The place that holds no key. It is before the oldest, and after the newest. */
  private static final int ENDS = 0;

  private static final int FIRST_PLACES = 16;

  // A place's fields lie side by side.
  private static final int OLDER = 0;
  private static final int NEWER = 1;

  /** The next place in the same bucket, or the next free one. */
  private static final int CHAINED = 2;

  private static final int LENGTH = 3;
  private static final int FIELDS = 4;

  private final int capacity;
  private int[] fields = new int[FIELDS];
  private long[] hashes = new long[1];
  private long[] ticks = new long[1];
  private byte[][] bytes = {{}};
  private int[] buckets = {ENDS};
  private int free = ENDS;

  /** Takes a power of two. */
  KeyLine(int capacity) {
    this.capacity = capacity;
  }

  boolean isEmpty() {
    return get(ENDS, NEWER) == ENDS;
  }

  boolean contains(Key key) {
    return find(key) != ENDS;
  }

  /** Puts a key last, even if it is waiting already. A full line loses its oldest. */
  void add(Key key, long tick) {
    remove(key);
    if (free == ENDS) {
      makeRoom();
    }
    int place = free;
    free = get(place, CHAINED);
    if (bytes[place].length < key.length()) {
      bytes[place] = new byte[key.length() + Long.BYTES];
    }
    System.arraycopy(key.array(), key.offset(), bytes[place], 0, key.length());
    set(place, LENGTH, key.length());
    hashes[place] = key.hash();
    ticks[place] = tick;
    chain(place);
    join(get(ENDS, OLDER), place);
    join(place, ENDS);
  }

  void remove(Key key) {
    int place = find(key);
    if (place != ENDS) {
      vacate(place);
    }
  }

  /** Removes and returns the oldest key, if it joined at this tick or before. */
  @Nullable Key takeOldest(long latestTick) {
    int place = get(ENDS, NEWER);
    if (place == ENDS || ticks[place] > latestTick) {
      return null;
    }
    vacate(place);
    return Key.wrap(Arrays.copyOf(bytes[place], get(place, LENGTH)));
  }

  private int find(Key key) {
    int place = buckets[bucket(key.hash())];
    while (place != ENDS && hashes[place] != key.hash()) {
      place = get(place, CHAINED);
    }
    return place;
  }

  private void vacate(int place) {
    join(get(place, OLDER), get(place, NEWER));
    int bucket = bucket(hashes[place]);
    if (buckets[bucket] == place) {
      buckets[bucket] = get(place, CHAINED);
    } else {
      int before = buckets[bucket];
      while (get(before, CHAINED) != place) {
        before = get(before, CHAINED);
      }
      set(before, CHAINED, get(place, CHAINED));
    }
    release(place);
  }

  private void makeRoom() {
    int taken = hashes.length - 1;
    if (taken == capacity) {
      vacate(get(ENDS, NEWER));
      return;
    }
    int places = Math.min(capacity, Math.max(FIRST_PLACES, 2 * taken));
    fields = Arrays.copyOf(fields, FIELDS * (places + 1));
    hashes = Arrays.copyOf(hashes, places + 1);
    ticks = Arrays.copyOf(ticks, places + 1);
    bytes = Arrays.copyOf(bytes, places + 1);
    buckets = new int[places];
    for (int place = 1; place <= taken; place++) {
      chain(place);
    }
    for (int place = places; place > taken; place--) {
      bytes[place] = bytes[ENDS];
      release(place);
    }
  }

  private void chain(int place) {
    int bucket = bucket(hashes[place]);
    set(place, CHAINED, buckets[bucket]);
    buckets[bucket] = place;
  }

  private void release(int place) {
    set(place, CHAINED, free);
    free = place;
  }

  private void join(int older, int newer) {
    set(older, NEWER, newer);
    set(newer, OLDER, older);
  }

  private int bucket(long hash) {
    return (int) hash & (buckets.length - 1);
  }

  private int get(int place, int field) {
    return fields[FIELDS * place + field];
  }

  private void set(int place, int field, int value) {
    fields[FIELDS * place + field] = value;
  }
}
