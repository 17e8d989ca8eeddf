package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys of one backend that another cell has failed to fetch, or fetched too late, since it last
 * fetched one in time. One zone can lose its way to a backend, and must not take the others'
 * lookups with it. Guarded by the pool's lock.
 */
final class Letdowns {
  /** Fewer may just be bad keys. */
  private static final int ENOUGH_KEYS = 3;

  private static final long SHUNNED_NANOS = SECONDS.toNanos(30);

  private final Set<Long> keyHashes = new HashSet<>();
  private long lastNanos;

  void add(Key key, long nowNanos) {
    lastNanos = nowNanos;
    if (keyHashes.size() < ENOUGH_KEYS) {
      keyHashes.add(key.hash());
    }
  }

  boolean areManyAndRecent(long nowNanos) {
    return keyHashes.size() == ENOUGH_KEYS && nowNanos - lastNanos < SHUNNED_NANOS;
  }
}
