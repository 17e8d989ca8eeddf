package io.tailblame.cluster.control;

import static java.util.Comparator.comparing;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a controller has learned. Servers keep it for the next one.
 *
 * @param allocator the name of the policy that learned {@code state}
 * @param steps how many observations went into it, over all controllers. The most wins.
 * @param servers all that it knew of, so that the next controller misses those that are silent.
 *     Those that were replaced come first, and then the rest, from the latest heard.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
public record Learned(String allocator, long steps, byte[] state, List<Sighting> servers) {
  /** A server, and how long ago it last reported. */
  public record Sighting(ServerId server, long agoNanos) {}

  /** Puts servers in the order of {@link #servers}. */
  static List<Sighting> inOrder(List<Sighting> servers, Predicate<String> counted) {
    return servers.stream()
        .sorted(
            comparing((Sighting it) -> counted.test(it.server().name()))
                .thenComparingLong(Sighting::agoNanos))
        .toList();
  }

  /** Returns the servers that had not been replaced. */
  List<Sighting> counted() {
    long latest = servers.stream().mapToLong(Sighting::agoNanos).min().orElse(0);
    return servers.stream().dropWhile(it -> it.agoNanos() > latest).toList();
  }

  /** Returns it with these servers struck from its list. */
  Learned without(Set<String> names) {
    List<Sighting> rest =
        servers.stream().filter(it -> !names.contains(it.server().name())).toList();
    return new Learned(allocator, steps, state, rest);
  }

  /** Returns it as it stands after being kept for a time. */
  Learned after(long nanos) {
    return new Learned(
        allocator,
        steps,
        state,
        servers.stream().map(it -> new Sighting(it.server(), it.agoNanos() + nanos)).toList());
  }
}
