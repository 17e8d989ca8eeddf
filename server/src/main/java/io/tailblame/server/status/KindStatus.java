package io.tailblame.server.status;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tailblame.allocator.observe.KindObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One kind of page in a {@link FleetStatus}.
 *
 * @param minor whether its priority is under the first kind's, so that it is meant to give way
 * @param p99Seconds null with no pages. A failed page counts as over 15 s.
 * @param thinRatio the part of its pages that were served with an optional lookup left out
 * @param blame each backend's part of its pages that failed or missed its goal
 */
public record KindStatus(
    String name,
    int priority,
    boolean minor,
    double goalSeconds,
    @Nullable Double p99Seconds,
    double pagesPerSecond,
    double failedPagesPerSecond,
    double thinRatio,
    Map<String, Double> blame) {

  static List<KindStatus> allOf(PageKinds kinds, Observation fleet) {
    return kinds.all().stream().map(kind -> of(kind, kinds, fleet)).toList();
  }

  private static KindStatus of(PageKind kind, PageKinds kinds, Observation fleet) {
    KindObservation seen = fleet.kind(kind.name());
    Latencies pages = kind.equals(kinds.main()) ? fleet.pages() : seen.pages();
    double slow = seen.pages().perSecondOver((double) kind.goalNanos());
    Map<String, Double> blame = new TreeMap<>();
    for (String backend : fleet.backends().keySet()) {
      if (seen.slowPerSecond(backend) > 0) {
        blame.put(backend, BackendStatus.ratio(seen.slowPerSecond(backend), slow));
      }
    }
    return new KindStatus(
        kind.name(),
        kind.priority(),
        kinds.rankOf(kind) < 0,
        kind.goalNanos() / 1e9,
        pages.perSecond() > 0 ? pages.quantileNanos(0.99) / 1e9 : null,
        pages.perSecond(),
        pages.failedPerSecond(),
        BackendStatus.ratio(seen.thinPerSecond(), pages.perSecond()),
        blame);
  }

  /** Returns the pages a second of each kind that servers list, and the controller does not. */
  static Map<String, Double> unlisted(PageKinds kinds, Observation fleet) {
    Map<String, Double> unlisted = new TreeMap<>();
    fleet.kinds().forEach((name, kind) -> unlisted.put(name, kind.pages().perSecond()));
    kinds.all().forEach(kind -> unlisted.remove(kind.name()));
    return unlisted;
  }

  /** Names the backend that is to blame for most of its slow pages, if there is one. */
  String mostlyBecauseOf() {
    return blame.entrySet().stream()
        .filter(each -> each.getValue() > 0.5)
        .map(each -> ", mostly because of " + each.getKey())
        .findFirst()
        .orElse("");
  }

  double failedRatio() {
    return BackendStatus.ratio(failedPagesPerSecond, pagesPerSecond);
  }

  @JsonProperty
  public Verdict verdict() {
    return Verdict.of(p99Seconds, goalSeconds, pagesPerSecond, failedPagesPerSecond);
  }

  /** Returns the verdict in a word or two. */
  @JsonProperty
  public String standing() {
    return switch (verdict()) {
      case WITHIN_GOAL -> "within its goal";
      case OVER_GOAL -> minor ? "slow" : "OVER its goal";
      case FAILING -> minor ? "failing" : "FAILING";
      case NO_PAGES, NO_SERVERS -> "no pages";
    };
  }

  void register(Meters fleet, double ifHeard) {
    Meters meters =
        fleet
            .with("kind", name)
            .gauge("tailblame.fleet.kind.minor", minor ? 1 : 0)
            .gauge("tailblame.fleet.kind.goal.seconds", goalSeconds)
            .gauge("tailblame.fleet.kind.p99.seconds", requireNonNullElse(p99Seconds, Double.NaN))
            .gauge("tailblame.fleet.kind.pages.per.second", ifHeard * pagesPerSecond)
            .gauge("tailblame.fleet.kind.failed.pages.per.second", ifHeard * failedPagesPerSecond)
            .gauge("tailblame.fleet.kind.thin.ratio", pagesPerSecond > 0 ? thinRatio : Double.NaN);
    verdict().register(meters, "tailblame.fleet.kind.verdict");
  }
}
