package io.tailblame.allocator.observe;

import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Series;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One backend's part of an {@link Observation}. Immutable once that is made. */
public final class BackendObservation {
  /**
   * How many servers report a condition, and the reason that one of them gives.
   *
   * @param byServer the first few servers' reasons, if the condition {@linkplain
   *     Condition#isOfServer is theirs}. A controller of 0.9.0 gives none.
   */
  public record Reported(int servers, String reason, Map<String, String> byServer) {
    private static final int MAX_NAMED = 10;

    public Reported(int servers, String reason, @Nullable Map<String, String> byServer) {
      this.servers = servers;
      this.reason = reason;
      this.byServer = byServer == null ? Map.of() : byServer;
    }
  }

  /** Failures count from the part that would reach the p99. */
  public static final double FAILING_RATIO = 0.01;

  /** A feed whose evidence is this old keeps nothing cached. */
  public static final long SILENT_FEED_NANOS = 2_000_000_000L;

  final Set<String> failingOn = new TreeSet<>();
  final Set<String> feedSilentOn = new TreeSet<>();
  final Map<Condition, Reported> conditions = new EnumMap<>(Condition.class);
  final double[] counters = new double[Counter.values().length];
  final double[][] series = new double[Series.values().length][];
  double heldBytes;
  double copyBytes;

  /** The most that any one server's sampled keys would take, in multiples of its own capacity. */
  double greatestDemand;

  /** The most fetches a second that any one server makes. */
  double greatestFetches;

  double answeredFetches;
  double fetchesInFlight;
  long feedAgeNanos = -1;

  BackendObservation() {
    for (Series which : Series.values()) {
      series[which.index()] = new double[which.length()];
    }
  }

  /** Copies another's counters, and shares its histograms. */
  private BackendObservation(BackendObservation other) {
    System.arraycopy(other.counters, 0, counters, 0, counters.length);
    System.arraycopy(other.series, 0, series, 0, series.length);
  }

  public double perSecond(Counter counter) {
    return counters[counter.index()];
  }

  /**
   * Returns its counters and histograms, without the lookups and fetches of the minor pages that
   * the stores overlook. Those fetches wait for the capacity that other pages leave, and no space
   * is meant to spare them.
   */
  public BackendObservation lessOverlooked() {
    double overlooked = perSecond(Counter.OVERLOOKED_LOOKUPS);
    if (overlooked
            + perSecond(Counter.OVERLOOKED_HOME_LOOKUPS)
            + perSecond(Counter.OVERLOOKED_FETCHES)
        == 0) {
      return this;
    }
    var rest = new BackendObservation(this);
    rest.subtract(
        Counter.COPY_LOOKUPS,
        perSecond(Counter.COPY_LOOKUPS) * overlooked / Math.max(1e-9, perSecond(Counter.LOOKUPS)));
    rest.subtract(Counter.LOOKUPS, overlooked);
    rest.subtract(Counter.HOME_LOOKUPS, perSecond(Counter.OVERLOOKED_HOME_LOOKUPS));
    rest.subtract(Counter.FETCHES, perSecond(Counter.OVERLOOKED_FETCHES));
    return rest;
  }

  private void subtract(Counter counter, double perSecond) {
    counters[counter.index()] = Math.max(0, perSecond(counter) - perSecond);
  }

  /** Returns the lookups a second that a cache may answer, which are all but the fresh reads. */
  public double cachedLookupsPerSecond() {
    return Math.max(0, perSecond(Counter.LOOKUPS) - perSecond(Counter.FRESH_LOOKUPS));
  }

  /** Returns the part of its lookups that the page's own server answered, or 0 with none. */
  public double hitRatio() {
    double lookups = perSecond(Counter.LOOKUPS);
    return lookups > 0 ? perSecond(Counter.HITS) / lookups : 0;
  }

  /** Returns the pages that it held up the longest. {@link Observation#blame} takes these. */
  public Latencies blocked() {
    return new Latencies(get(Series.BLOCKED));
  }

  /** Returns the other pages that waited for it, by how long they did. */
  public Latencies alsoBlocked() {
    return new Latencies(get(Series.ALSO_BLOCKED));
  }

  public Latencies fetchLatency() {
    return new Latencies(get(Series.FETCH_LATENCY));
  }

  /**
   * Returns how many answers servers have reported since the last observation. Unlike the rates, it
   * makes no guess at a server that has not reported.
   */
  public double answeredFetches() {
    return answeredFetches;
  }

  /** Returns the fetches a second that the backend shed, or never answered. */
  public double shedFetchesPerSecond() {
    return Math.max(0, perSecond(Counter.FETCH_FAILURES) - perSecond(Counter.FETCH_ERRORS));
  }

  /**
   * Returns its unmet demand: the lookups a second that had no value by their deadline, because the
   * backend was slow or had no room. An optional lookup counts like any other.
   */
  public double lostLookupsPerSecond() {
    return Math.max(0, perSecond(Counter.FAILED_LOOKUPS) - perSecond(Counter.LOOKUP_ERRORS))
        + perSecond(Counter.UNMET_PARTS);
  }

  /** Returns the lookups a second that failed with no fetch to blame, as held-back ones do. */
  public double heldBackPerSecond() {
    return Math.max(0, lostLookupsPerSecond() - shedFetchesPerSecond());
  }

  /** Returns whether some server has put a price on its fetches. */
  public boolean isPriced() {
    return conditions.containsKey(Condition.OVERLOADED);
  }

  /** Returns {@link #heldBackPerSecond} as a part of all the fetches that were wanted. */
  public double heldPart() {
    double held = heldBackPerSecond();
    return held > 0 ? held / (held + perSecond(Counter.FETCHES)) : 0;
  }

  /** Returns the part of the values that arrive which come from the backend, and not a peer. */
  public double fetchedPart() {
    double fetches = perSecond(Counter.FETCHES);
    double passed = perSecond(Counter.PEER_ASKS) + perSecond(Counter.TAKEN_FROM_PEERS);
    return fetches > 0 ? fetches / (fetches + passed) : 0;
  }

  /** Returns the capacity that it occupies on the mean server. */
  public double heldBytes() {
    return heldBytes;
  }

  /** Returns how many times the mean server's part of its cache the neediest server could use. */
  public double skew(double meanCapacityBytes) {
    double meanDemand = Arrays.stream(get(Series.HOME_BYTES)).sum() / meanCapacityBytes;
    return meanDemand > 0 ? Math.max(1, greatestDemand / meanDemand) : 1;
  }

  /** Returns how many times the mean server's fetches the busiest server makes. */
  public double fetchSkew(int servers) {
    double fetches = perSecond(Counter.FETCHES);
    return fetches > 0 ? Math.max(1, greatestFetches * servers / fetches) : 1;
  }

  /** Returns the part of {@link #heldBytes} that holds copies. */
  public double copyBytes() {
    return copyBytes;
  }

  /** Returns the fleet's outstanding fetches, as each server last reported. */
  public double fetchesInFlight() {
    return fetchesInFlight;
  }

  /** Returns the oldest feed evidence of any heard server, or a negative number with no feed. */
  public long feedAgeNanos() {
    return feedAgeNanos;
  }

  /** Returns the servers on which its fetches or lookups fail, in order. */
  public Set<String> failingOn() {
    return Collections.unmodifiableSet(failingOn);
  }

  /** Returns the servers on which its feed is silent, in order. */
  public Set<String> feedSilentOn() {
    return Collections.unmodifiableSet(feedSilentOn);
  }

  public Map<Condition, Reported> conditions() {
    return Collections.unmodifiableMap(conditions);
  }

  void report(String server, Condition condition, String reason) {
    Reported before = conditions.getOrDefault(condition, new Reported(0, reason, Map.of()));
    Map<String, String> byServer = before.byServer();
    if (condition.isOfServer() && byServer.size() < Reported.MAX_NAMED) {
      byServer = new TreeMap<>(byServer);
      byServer.put(server, reason);
    }
    conditions.put(condition, new Reported(before.servers() + 1, before.reason(), byServer));
  }

  public double[] get(Series which) {
    return series[which.index()];
  }
}
