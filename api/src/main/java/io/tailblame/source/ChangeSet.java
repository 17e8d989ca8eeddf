package io.tailblame.source;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Some changes, gathered so that each key is named once. Writes are skewed, so in a storm that
 * spares every reader most of its work. For one thread at a time.
 *
 * <p>A key keeps its highest value only if each of its changes carried a value, and no two of them
 * could be the latest.
 */
public final class ChangeSet {
  private static final int KEY_OVERHEAD_BYTES = 112;

  /** Is empty for a key that has had a change with no value. */
  private final Map<Key, Optional<CarriedValue>> latest = new LinkedHashMap<>();

  private long weight;

  /** Adds a change to a key, or one of the {@link Wildcards}. */
  public void add(Key key) {
    add(key, Optional.empty());
  }

  /** Adds a change with the key's new value, if {@linkplain CarriedValue#canCarry it can}. */
  public void add(Key key, Value value) {
    boolean carries = CarriedValue.canCarry(key, value) && !Wildcards.isWildcard(key);
    add(key, carries ? Optional.of(new CarriedValue(key, value)) : Optional.empty());
  }

  void add(Key key, Optional<CarriedValue> carried) {
    Optional<CarriedValue> before = latest.put(key, carried);
    if (before == null) {
      weight += KEY_OVERHEAD_BYTES + key.length() + weight(carried);
      return;
    }
    Optional<CarriedValue> kept =
        before.flatMap(earlier -> carried.flatMap(later -> higher(earlier, later)));
    latest.put(key, kept);
    weight += weight(kept) - weight(before);
  }

  private static Optional<CarriedValue> higher(CarriedValue one, CarriedValue other) {
    int order = Long.compare(one.value().version(), other.value().version());
    return order == 0 ? Optional.empty() : Optional.of(order > 0 ? one : other);
  }

  /** Returns how many keys it names. */
  public int size() {
    return latest.size();
  }

  /** Returns about how many bytes it holds. */
  public long weight() {
    return weight;
  }

  private static int weight(Optional<CarriedValue> carried) {
    return carried.isPresent() ? carried.get().weight() : 0;
  }

  /** Returns a view of its keys. */
  public Set<Key> keys() {
    return Collections.unmodifiableSet(latest.keySet());
  }

  public List<CarriedValue> values() {
    return PackedValues.pack(
        latest.values().stream().filter(Optional::isPresent).map(Optional::get).toList());
  }
}
