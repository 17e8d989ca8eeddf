package io.tailblame.internal.freshness;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * A value with what is known of its freshness.
 *
 * @param evidenceNanos it reflects every write acknowledged before this instant
 * @param goodAt it reflects every change up to this feed position, if one is known
 */
public record Evidenced(Value value, long evidenceNanos, @Nullable Position goodAt) {
  /**
   * Stands for the position of a value from a server that has caught its feed omitting changes. The
   * warning thus reaches the whole cell with the next replies, in no message of its own.
   */
  static final Position FEED_NOT_BELIEVED = new Position(0x756e74727573742eL, 0);

  Evidenced noOlderThan(long nanos) {
    return nanos > evidenceNanos ? new Evidenced(value, nanos, goodAt) : this;
  }
}
