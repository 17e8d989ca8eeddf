package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.CarriedValue;
import io.tailblame.source.Changes;
import java.util.HashMap;
import java.util.Map;

/** Picks the values of a feed's answer that may take an entry's place. */
final class CarriedValues {
  private static final class Mentions {
    Value latest = Value.NOT_FOUND;
    int unexplained;
  }

  private CarriedValues() {}

  /**
   * Returns the highest version of each key whose every change carried a value. A change with none
   * may have come last, and so may a rollback of a provisional one.
   */
  static Map<Key, Value> latestIn(Changes answer) {
    if (answer.values().isEmpty() || answer.provisional()) {
      return Map.of();
    }
    Map<Key, Mentions> candidates = new HashMap<>(2 * answer.values().size());
    for (CarriedValue carried : answer.values()) {
      Mentions candidate = candidates.computeIfAbsent(carried.key(), key -> new Mentions());
      candidate.unexplained--;
      if (carried.value().version() > candidate.latest.version()) {
        candidate.latest = carried.value();
      } else if (carried.value().version() == candidate.latest.version()
          && !SpotChecks.same(carried.value(), candidate.latest)) {
        candidate.unexplained++; // Nothing says which of the two is the later.
      }
    }
    for (Key key : answer.keys()) {
      Mentions candidate = candidates.get(key);
      if (candidate != null) {
        candidate.unexplained++;
      }
    }
    Map<Key, Value> latest = new HashMap<>(2 * candidates.size());
    candidates.forEach(
        (key, candidate) -> {
          if (candidate.unexplained == 0) {
            latest.put(key, candidate.latest);
          }
        });
    return latest;
  }
}
