package io.tailblame.internal.watch;

import static java.util.Comparator.comparingDouble;

import io.tailblame.data.Key;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * How much a key is used, in each second.
 *
 * @param bytes those of the values that its reads were given
 * @param samples how many reads and fetches the rates were estimated from
 */
public record KeyRates(
    String backend, Key key, double reads, double fetches, double bytes, int samples) {
  /** The ways to rank keys. */
  public static final List<ToDoubleFunction<KeyRates>> MEASURES =
      List.of(KeyRates::reads, KeyRates::fetches, KeyRates::bytes);

  /** Names a key without showing it. */
  public record Id(String backend, long keyHash) {}

  public Id id() {
    return new Id(backend, key.hash());
  }

  public KeyRates plus(KeyRates other) {
    return new KeyRates(
        backend,
        key,
        reads + other.reads,
        fetches + other.fetches,
        bytes + other.bytes,
        samples + other.samples);
  }

  /** Returns the keys that have the most by a measure, and more than none, the most first. */
  public static List<KeyRates> top(
      Collection<KeyRates> all, ToDoubleFunction<KeyRates> measure, int count) {
    return all.stream()
        .filter(each -> measure.applyAsDouble(each) > 0)
        .sorted(comparingDouble(measure).reversed().thenComparing(KeyRates::key))
        .limit(count)
        .toList();
  }

  /** Returns those that are in the top by any measure. */
  public static List<KeyRates> topOfEach(Collection<KeyRates> all, int count) {
    return MEASURES.stream().flatMap(by -> top(all, by, count).stream()).distinct().toList();
  }
}
