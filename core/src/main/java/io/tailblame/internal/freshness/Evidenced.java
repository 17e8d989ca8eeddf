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
  Evidenced noOlderThan(long nanos) {
    return nanos > evidenceNanos ? new Evidenced(value, nanos, goodAt) : this;
  }
}
