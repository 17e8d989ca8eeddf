package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gathers the values for an answer that leaves out repeats of a key, and so may give only one for
 * each.
 */
final class AnswerValues {
  /** Is empty for a key that has had a change with no value. */
  private final Map<Key, Optional<CarriedValue>> latest = new LinkedHashMap<>();

  /** Takes the next change, and the value that it carried, if any. */
  void add(Key key, List<CarriedValue> carried) {
    latest.merge(
        key,
        carried.stream().findFirst(),
        (one, other) -> one.flatMap(earlier -> other.flatMap(later -> higher(earlier, later))));
  }

  private static Optional<CarriedValue> higher(CarriedValue one, CarriedValue other) {
    int order = Long.compare(one.value().version(), other.value().version());
    return order == 0 ? Optional.empty() : Optional.of(order > 0 ? one : other);
  }

  List<CarriedValue> list() {
    return latest.values().stream().flatMap(Optional::stream).toList();
  }
}
