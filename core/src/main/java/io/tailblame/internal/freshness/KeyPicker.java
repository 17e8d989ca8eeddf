package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * Picks one of the distinct keys that it is offered, each with the same chance: the one whose
 * salted hash is lowest. Any thread may call it, and nearly every offer is a multiply and a read.
 */
final class KeyPicker {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private volatile long salt = GOLDEN_RATIO;
  private volatile long lowest = Long.MAX_VALUE;
  private @Nullable Key picked;

  /** Returns whether an offer of this key would be taken. */
  boolean wants(Key key) {
    return key.hash() * salt < lowest;
  }

  synchronized void offer(Key key) {
    if (wants(key)) {
      lowest = key.hash() * salt;
      picked = Key.wrap(key.toBytes()); // It may be a part of a large buffer.
    }
  }

  /** Returns the pick, or null if there was no offer, and starts again with a new salt. */
  synchronized @Nullable Key take(long seed) {
    Key key = picked;
    picked = null;
    salt = ((Long.rotateLeft(salt, Integer.SIZE) + seed) * GOLDEN_RATIO) | 1;
    lowest = Long.MAX_VALUE;
    return key;
  }
}
