package io.tailblame.cluster.control;

import io.tailblame.cluster.control.Learned.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The servers that another controller knew, and this one has yet to hear. One thread at a time. */
final class Absentees {
  private record Absent(ServerId server, long heardNanos) {}

  private final Map<String, Absent> absent = new HashMap<>();

  /** When each server stopped cleanly. A list that was made before that still names it. */
  private final Map<String, Long> stoppedNanos = new HashMap<>();

  /** Replaces them with those of a newer list. */
  void expect(List<Sighting> servers, long nowNanos) {
    absent.clear();
    for (Sighting each : servers) {
      absent.put(each.server().name(), new Absent(each.server(), nowNanos - each.agoNanos()));
    }
    absent.keySet().removeAll(stoppedNanos.keySet());
  }

  /** Strikes a server off, and returns the run of it that was expected, if any. */
  @Nullable ServerId arrived(String name) {
    Absent expected = absent.remove(name);
    return expected == null ? null : expected.server();
  }

  boolean isEmpty() {
    return absent.isEmpty();
  }

  boolean includes(String name) {
    return absent.containsKey(name);
  }

  void stopped(String name, long nowNanos) {
    absent.remove(name);
    stoppedNanos.put(name, nowNanos);
  }

  void forgetBefore(long nanos) {
    absent.values().removeIf(each -> each.heardNanos() < nanos);
    stoppedNanos.values().removeIf(stopped -> stopped < nanos);
  }

  Stream<Sighting> sightings(long nowNanos) {
    return absent.values().stream()
        .map(it -> new Sighting(it.server(), nowNanos - it.heardNanos()));
  }
}
