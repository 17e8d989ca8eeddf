package io.tailblame.allocator.observe;

import static io.tailblame.allocator.observe.BackendObservation.FAILING_RATIO;

import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Counts;
import io.tailblame.internal.stats.KindMeasurements;
import io.tailblame.internal.stats.LatencyScale;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.internal.stats.Series;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds servers up into one {@link Observation}. */
final class FleetSum {
  private static final List<Series> SERIES = List.of(Series.values());

  private final double[] pages = new double[LatencyScale.BUCKETS];
  private final double[] blockedByPeers = new double[LatencyScale.BUCKETS];
  private final double[] blockedOutside = new double[LatencyScale.BUCKETS];
  private final Map<String, BackendObservation> backends = new HashMap<>();
  private final Set<String> failingOutsideOn = new HashSet<>();
  private final Map<String, KindObservation> kinds = new HashMap<>();
  private double otherPages;
  private int heard;
  private int unheard;
  private int neverHeard;
  private double heardPages;
  private double unheardPages;
  private double failedPages;
  private double ageSeconds;
  private double capacityBytes;

  /**
   * Adds what one server did between two reports, and returns its pages a second.
   *
   * @param newNanos how much of that stretch is news, and not a stand-in for news
   */
  double add(String server, Measurements from, Measurements to, long ageNanos, long newNanos) {
    double perSecond = 1e9 / (to.nanos() - from.nanos());
    heard++;
    ageSeconds += ageNanos / 1e9;
    capacityBytes += (double) to.capacityBytes();
    failedPages += Math.max(0, to.failedPages() - from.failedPages()) * perSecond;
    addGrowth(blockedByPeers, from.blockedByPeers(), to.blockedByPeers(), perSecond);
    double failedOutsideBefore = blockedOutside[LatencyScale.FAILED];
    addGrowth(blockedOutside, from.blockedOutside(), to.blockedOutside(), perSecond);
    double mainPages = addGrowth(pages, from.pages(), to.pages(), perSecond);
    if (blockedOutside[LatencyScale.FAILED] - failedOutsideBefore > FAILING_RATIO * mainPages) {
      failingOutsideOn.add(server);
    }
    double itsPages = mainPages + addKinds(from, to, perSecond);
    to.backends()
        .forEach(
            (name, now) ->
                add(
                    server,
                    name,
                    from.backends().get(name),
                    now,
                    perSecond,
                    perSecond * newNanos / 1e9,
                    itsPages / perSecond,
                    to.capacityBytes()));
    heardPages += itsPages;
    return itsPages;
  }

  /** Returns the server's pages a second that are not of the main kind. */
  private double addKinds(Measurements from, Measurements to, double perSecond) {
    to.kinds()
        .forEach(
            (name, now) ->
                kinds
                    .computeIfAbsent(name, unused -> new KindObservation())
                    .addGrowth(
                        from.kinds().getOrDefault(name, KindMeasurements.NONE), now, perSecond));
    double others = Math.max(0, to.otherPages().sum() - from.otherPages().sum()) * perSecond;
    otherPages += others;
    return others;
  }

  /** Adds a server that is not heard. One that never gave a rate is taken to be average. */
  void addUnheard(double lastPagesPerSecond) {
    unheard++;
    unheardPages += lastPagesPerSecond;
    neverHeard += lastPagesPerSecond == 0 ? 1 : 0;
  }

  Observation finish(double seconds) {
    int servers = Math.max(1, heard);
    double allPages = heardPages + unheardPages + heardPages * neverHeard / servers;
    double coverage =
        heardPages > 0 ? heardPages / allPages : heard / Math.max(1.0, heard + unheard);
    double toFleet = coverage > 0 ? 1 / coverage : 0;
    for (BackendObservation backend : backends.values()) {
      scale(backend.counters, toFleet);
      for (Series which : SERIES) {
        scale(backend.get(which), which.isCumulative() ? toFleet : 1.0 / servers);
      }
      backend.fetchesInFlight *= toFleet;
      backend.heldBytes /= servers;
      backend.copyBytes /= servers;
    }
    kinds.replaceAll((name, kind) -> new KindObservation().add(kind, toFleet));
    return new Observation(
        seconds,
        heard + unheard,
        heard,
        coverage,
        ageSeconds / servers,
        capacityBytes / servers,
        new Latencies(scale(pages, toFleet)),
        failedPages * toFleet,
        new Latencies(scale(blockedByPeers, toFleet)),
        new Latencies(scale(blockedOutside, toFleet)),
        failingOutsideOn,
        backends,
        otherPages * toFleet,
        kinds);
  }

  private void add(
      String server,
      String name,
      @Nullable BackendMeasurements from,
      BackendMeasurements to,
      double perSecond,
      double newPart,
      double itsPages,
      long itsCapacityBytes) {
    BackendObservation sum = backends.computeIfAbsent(name, unused -> new BackendObservation());
    BackendMeasurements base = from != null && from.opening() == to.opening() ? from : null;
    addGrowth(sum.counters, base == null ? Counts.NONE : base.counters(), to.counters(), perSecond);
    for (Series which : SERIES) {
      Counts before = base != null && which.isCumulative() ? base.get(which) : Counts.NONE;
      double added =
          addGrowth(sum.get(which), before, to.get(which), which.isCumulative() ? perSecond : 1);
      if (which == Series.HOME_BYTES) {
        sum.greatestDemand = Math.max(sum.greatestDemand, added / Math.max(1, itsCapacityBytes));
      }
    }
    sum.heldBytes += (double) to.usage().heldBytes();
    sum.copyBytes += (double) to.usage().copyBytes();

    sum.greatestFetches =
        Math.max(sum.greatestFetches, perSecond * growth(base, to, Counter.FETCHES));
    sum.answeredFetches +=
        newPart
            * (growth(base, to, Counter.FETCHES_ENDED) - growth(base, to, Counter.FETCH_FAILURES));
    sum.fetchesInFlight += (double) to.fetchesInFlight();
    sum.feedAgeNanos = Math.max(sum.feedAgeNanos, to.feedAgeNanos());
    to.conditions().forEach((condition, reason) -> sum.report(server, condition, reason));
    if (to.feedAgeNanos() >= BackendObservation.SILENT_FEED_NANOS) {
      sum.feedSilentOn.add(server);
    }
    if (growth(base, to, Counter.FAILED_LOOKUPS) > FAILING_RATIO * itsPages
        || growth(base, to, Counter.FETCH_FAILURES)
            > FAILING_RATIO * growth(base, to, Counter.FETCHES_ENDED)) {
      sum.failingOn.add(server);
    }
  }

  private static long growth(
      @Nullable BackendMeasurements from, BackendMeasurements to, Counter counter) {
    return to.count(counter) - (from == null ? 0 : from.count(counter));
  }

  private static double addGrowth(double[] sums, Counts from, Counts to, double weight) {
    return to.addGrowthTo(sums, from, weight);
  }

  private static double[] scale(double[] values, double factor) {
    Arrays.setAll(values, i -> values[i] * factor);
    return values;
  }
}
