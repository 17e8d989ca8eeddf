package io.tailblame.sources.redis;

import io.tailblame.data.Key;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The keys whose values may be too large. Any thread may call it.
 *
 * <p>Redis stops to copy such a value each time that it is asked for, and then we must drop the
 * connection. So a suspect's length is asked for first.
 */
final class Suspects {
  private static final int MOST = 4096;

  private final Set<Key> keys = ConcurrentHashMap.newKeySet();

  void add(Key key) {
    if (keys.size() >= MOST) {
      keys.clear();
    }
    keys.add(key);
  }

  void clear(Key key) {
    keys.remove(key);
  }

  boolean contains(Key key) {
    return keys.contains(key);
  }
}
