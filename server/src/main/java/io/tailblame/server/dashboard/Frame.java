package io.tailblame.server.dashboard;

import io.tailblame.server.status.FleetStatus;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the charts keep of one status.
 *
 * @param backends for each: its share, blame and hit ratio in thousandths, then its feed's age in
 *     milliseconds
 */
record Frame(double seconds, double p99Ms, int coverage, Map<String, long[]> backends) {
  static Frame of(double seconds, FleetStatus status) {
    Map<String, long[]> backends = new TreeMap<>();
    status
        .backends()
        .forEach(
            (name, backend) ->
                backends.put(
                    name,
                    new long[] {
                      thousandths(backend.share()),
                      thousandths(backend.blame()),
                      thousandths(backend.hitRatio()),
                      thousandths(backend.feedAgeSeconds())
                    }));
    return new Frame(
        seconds, status.p99Seconds() * 1000, (int) thousandths(status.coverage()), backends);
  }

  private static long thousandths(double value) {
    return Math.round(value * 1000);
  }
}
