package io.tailblame.cluster.memory;

import static java.util.stream.Collectors.joining;

import io.tailblame.data.Key;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The end of a file name that tells a fleet: hashes of its name, and then of each controller. */
final class FleetTags {
  private static final String UNNAMED = hash("");

  /** More would not fit in a file's name. */
  private static final int MOST_CONTROLLERS = 8;

  private FleetTags() {}

  static String of(CacheMemory.Owner owner) {
    Stream<String> controllers = owner.controllers().stream().limit(MOST_CONTROLLERS);
    return Stream.concat(Stream.of(owner.fleetName()), controllers)
        .map(FleetTags::hash)
        .collect(joining("-"));
  }

  /**
   * Names decide, if both have one. Otherwise a fleet may change its controllers a few at a time.
   */
  static boolean areOfOneFleet(String one, String other) {
    List<String> ones = List.of(one.split("-", -1));
    List<String> others = List.of(other.split("-", -1));
    if (!ones.get(0).equals(UNNAMED) && !others.get(0).equals(UNNAMED)) {
      return ones.get(0).equals(others.get(0));
    }
    List<String> before = ones.subList(1, ones.size());
    List<String> after = others.subList(1, others.size());
    return before.equals(after) || !Collections.disjoint(before, after);
  }

  private static String hash(String text) {
    return Integer.toHexString((int) Key.of("=" + text).hash());
  }
}
