package io.tailblame.source;

import io.tailblame.data.Key;
import io.tailblame.data.Value;

/**
 * The new value that a change carries. A server that holds the key takes it in place, with no
 * fetch, if the source gave the entry a lower {@linkplain Value#withVersion version}. Otherwise it
 * is a plain change.
 *
 * @param value the very bytes that a fetch would give, with their version
 */
public record CarriedValue(Key key, Value value) {
  /** The longest value that a change may carry. */
  public static final int MAX_BYTES = 16 << 10;

  public CarriedValue {
    if (!canCarry(key, value)) {
      throw new IllegalArgumentException(
          "a change can carry only a value that has a version and at most " + MAX_BYTES + " bytes");
    }
  }

  /** Returns whether a change can carry this value. If not, name its key alone. */
  public static boolean canCarry(Key key, Value value) {
    return value.version() != Value.NO_VERSION
        && value.encoding() == Value.PLAIN
        && value.sizeBytes() <= MAX_BYTES
        && key.length() <= Key.MAX_BYTES;
  }

  /** Returns about how many bytes it takes to hold or send. */
  public int weight() {
    return 128 + key.length() + value.bytes().length;
  }
}
