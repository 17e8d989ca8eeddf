package io.tailblame.server.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.BackendObservation.Reported;
import io.tailblame.allocator.observe.KindObservation;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.allocator.plan.Decision.FetchForecast;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Role;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.Reach;
import io.tailblame.policy.Share;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One backend in a {@link FleetStatus}. Shares, blame and ratios are parts of 1.
 *
 * @param share what it holds, if the fleet is not meant to split its caches
 * @param idealShare where its share is heading: the advice, when only observing
 * @param heldBytes on the mean server
 * @param blame its part of the pages near p99, failed ones included
 * @param hitRatio the lookups that were answered without a fetch of their own
 * @param localHitRatio those that the page's own server answered
 * @param sharedFetchesPerSecond its fetches if all backends shared one cache, if the allocator can
 *     tell
 * @param failureRatio the fetches that failed
 * @param failedPageRatio the pages that it failed, of the kind that it failed most. Minor kinds do
 *     not count.
 * @param failedKind that kind, or null for the first kind
 * @param feedAgeSeconds the oldest on any server, or negative if it has no feed
 * @param fetchBudget the mean fetches that one server may have in flight, or 0 for no limit
 * @param cutAtTwiceTheSpace the fetches that twice its space would save, if the allocator can tell
 * @param reach how far its misses travel
 * @param failingOn the servers on which it fails fetches or pages
 * @param feedSilentOn the servers on which its feed is silent
 * @param perSecond each {@link Counter} that is rising, by its label
 * @param conditions each that some server reports, by its label
 */
public record BackendStatus(
    double share,
    double idealShare,
    boolean pinned,
    long heldBytes,
    double blame,
    double lookupsPerSecond,
    double hitRatio,
    double localHitRatio,
    double expiredRatio,
    double fetchesPerSecond,
    @Nullable Double sharedFetchesPerSecond,
    double fetchP99Seconds,
    double failureRatio,
    double failedPageRatio,
    @Nullable String failedKind,
    double feedAgeSeconds,
    double fetchBudget,
    @Nullable Double cutAtTwiceTheSpace,
    Reach reach,
    List<String> failingOn,
    List<String> feedSilentOn,
    Map<String, Double> perSecond,
    Map<String, Reported> conditions) {
  static final double FAILING_RATIO = BackendObservation.FAILING_RATIO;

  /** A cut is told in steps of this many percent, so that it does not flicker. */
  private static final int CUT_STEP = 5;

  static BackendStatus of(
      String name,
      BackendObservation backend,
      ControllerSettings settings,
      io.tailblame.cluster.control.Status view) {
    Observation fleet = view.recent();
    Share share = view.policy().allocation().shares().get(name);
    BackendRule rule = settings.allocator().rule(name);
    boolean sharesAll = settings.policy().equals(Allocators.SHARED_LRU);
    boolean pinned = rule.floor() == rule.ceiling() && !sharesAll;
    double unsplit = sharesAll || settings.observeOnly() ? fleet.heldPart(name) : 0;
    int millionths = share == null ? (int) (unsplit * Share.WHOLE) : share.millionths();
    double lookups = backend.perSecond(Counter.LOOKUPS);
    double failedPages =
        backend.blocked().failedPerSecond() + backend.alsoBlocked().failedPerSecond();
    double failedPageRatio = ratio(failedPages, fleet.pages().perSecond());
    String failedKind = null;
    for (PageKind kind : settings.allocator().pages().otherVital()) {
      KindObservation seen = fleet.kind(kind.name());
      double its = ratio(seen.failedPerSecond(name), seen.pages().perSecond());
      if (its > failedPageRatio) {
        failedPageRatio = its;
        failedKind = kind.name();
      }
    }
    Map<String, Double> perSecond = new TreeMap<>();
    for (Counter counter : Counter.values()) {
      if (counter.isShown() && backend.perSecond(counter) > 0) {
        perSecond.put(counter.label(), backend.perSecond(counter));
      }
    }
    Map<String, Reported> conditions = new TreeMap<>();
    backend.conditions().forEach((condition, by) -> conditions.put(condition.label(), by));
    FetchForecast forecast = view.decision().forecasts().get(name);
    return new BackendStatus(
        part(millionths),
        pinned
            ? rule.floor()
            : part(view.decision().idealMillionths().getOrDefault(name, millionths)),
        pinned,
        (long) backend.heldBytes(),
        fleet.blame(backend.blocked()),
        lookups,
        keptOffRatio(backend),
        backend.hitRatio(),
        ratio(backend.perSecond(Counter.EXPIRED), lookups),
        backend.perSecond(Counter.FETCHES),
        forecast == null ? null : sharedFetches(backend, forecast),
        backend.fetchLatency().quantileNanos(0.99) / 1e9,
        ratio(backend.perSecond(Counter.FETCH_FAILURES), backend.perSecond(Counter.FETCHES_ENDED)),
        failedPageRatio,
        failedKind,
        backend.feedAgeNanos() < 0 ? -1 : backend.feedAgeNanos() / 1e9,
        view.policy().allocation().fetchBudgets().getOrDefault(name, 0f),
        forecast == null ? null : forecast.cutAtTwiceTheSpace(),
        view.role() == Role.LEADING
            ? view.decision().reaches().getOrDefault(name, Reach.FLEET)
            : Reach.FLEET,
        List.copyOf(backend.failingOn()),
        List.copyOf(backend.feedSilentOn()),
        perSecond,
        conditions);
  }

  private static @Nullable Double sharedFetches(
      BackendObservation backend, FetchForecast forecast) {
    Double ratio = forecast.sharedRatio();
    // The model takes every miss for a fetch, so refusals would seem to be savings.
    double refused = backend.heldBackPerSecond() + backend.perSecond(Counter.GAVE_WAY);
    return ratio == null || refused > FAILING_RATIO * backend.perSecond(Counter.FETCHES)
        ? null
        : ratio * backend.perSecond(Counter.LOOKUPS)
            + backend.perSecond(Counter.EXPIRY_FETCHES)
            + backend.perSecond(Counter.REFRESHES);
  }

  /**
   * Fetches that no lookup prompted are left out. A lookup that failed, gave way or was left out is
   * no hit, and the last may have been fetched too.
   */
  private static double keptOffRatio(BackendObservation backend) {
    double lookups = backend.perSecond(Counter.LOOKUPS);
    double answered =
        backend.perSecond(Counter.FETCHES)
            - backend.perSecond(Counter.REFETCHES)
            - backend.perSecond(Counter.FETCH_FAILURES);
    double missed =
        Math.max(answered, backend.perSecond(Counter.LEFT_OUT))
            + backend.perSecond(Counter.FAILED_LOOKUPS)
            + backend.perSecond(Counter.GAVE_WAY);
    return Math.max(backend.hitRatio(), ratio(lookups - missed, lookups));
  }

  static double ratio(double part, double whole) {
    return whole > 0 ? Math.min(1, part / whole) : 0;
  }

  static double part(int millionths) {
    return (double) millionths / Share.WHOLE;
  }

  /** Returns whether it fails fetches, or fails pages by not answering in time. */
  @JsonProperty
  public boolean failing() {
    return Math.max(failureRatio, failedPageRatio) >= FAILING_RATIO;
  }

  /** Returns whether it fails most fetches. Nothing then arrives that more space could hold. */
  boolean down() {
    return failureRatio > 0.5 || (failing() && fetchP99Seconds == 0);
  }

  /** Says whether twice the space would help. */
  @JsonProperty
  public String moreSpace() {
    if (down()) {
      return "no, failing";
    }
    // While a feed is silent, entries are fetched again however much space they have.
    if (cutAtTwiceTheSpace == null || lookupsPerSecond == 0 || Text.isSilent(feedAgeSeconds)) {
      return "unknown";
    }
    long percent = (long) (100 * cutAtTwiceTheSpace) / CUT_STEP * CUT_STEP;
    return percent == 0 || fetchesPerSecond == 0 ? "no" : "yes, -" + percent + "% fetches";
  }
}
