package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.time.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The keys whose values were just found to be too large. Any thread may call it.
 *
 * <p>Redis stops to copy such a value each time that it is asked for, and then we must drop the
 * connection. So it is not asked for again at once.
 */
final class Oversized {
  private static final long REMEMBER_NANOS = SECONDS.toNanos(2);

  private final Map<Key, Long> untilNanos = new ConcurrentHashMap<>();

  void add(Key key) {
    long nowNanos = Clock.SYSTEM.nanos();
    untilNanos.values().removeIf(until -> until <= nowNanos);
    untilNanos.put(key, nowNanos + REMEMBER_NANOS);
  }

  boolean contains(Key key) {
    Long until = untilNanos.get(key);
    return until != null && Clock.SYSTEM.nanos() < until;
  }
}
