package io.tailblame.server.sidecar;

import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;

/**
 * A request's keys, each split into its backend and its key there. Only a key that does not hit
 * needs to be made a {@link Target}.
 */
public final class Targets {
  private final Backend[] backends;
  private final Key[] keys;
  private int known;
  private long longestDeadlineNanos;

  Targets(int count) {
    backends = new Backend[count];
    keys = new Key[count];
  }

  void set(int index, Backend backend, Key key) {
    backends[index] = backend;
    keys[index] = key;
    known++;
    longestDeadlineNanos = Math.max(longestDeadlineNanos, backend.settings().deadlineNanos());
  }

  public int count() {
    return keys.length;
  }

  /** Returns false for a key that has a {@link BackendTable#refusal}, and nothing else. */
  public boolean has(int index) {
    return keys[index] != null;
  }

  public Target get(int index) {
    return new Target(backends[index], keys[index], index);
  }

  Backend backend(int index) {
    return backends[index];
  }

  Key key(int index) {
    return keys[index];
  }

  long longestDeadlineNanos() {
    return longestDeadlineNanos;
  }

  /**
   * A hit is a chain of misses of the processor's cache. Done for all keys at once, they overlap.
   */
  void warmIn(Engine engine) {
    if (known > 1 && known == keys.length) {
      engine.warm(backends, keys, known);
    }
  }
}
