package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.KindObservation;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns how many lookups each kind of page makes of one backend, and gives its claims. Fresh reads
 * are left out, since no space can spare them.
 */
final class KindsModel {
  private static final double MEMORY_SECONDS = 30;

  /** Each rank doubles a kind's weight, up to this many times. */
  private static final int MOST_DOUBLINGS = 4;

  /** A kind under the main kind has this much less weight again. Stores discount its uses too. */
  private static final double MINOR = 1 / 16.0;

  /** A kind that makes fewer lookups for each page is taken not to use the backend. */
  private static final double FEWEST_LOOKUPS = 1e-6;

  /** By kind. The weight of each mean is its kind's recent pages. */
  private Map<String, Average> lookupsPerPage = Map.of();

  private List<Claim> claims = List.of();

  void learn(String backend, double lookupsPerSecond, Observation fleet, PageKinds kinds) {
    double seconds = fleet.seconds() * fleet.coverage();
    Map<String, Average> learned = new HashMap<>();
    for (PageKind kind : kinds.all()) {
      KindObservation seen = fleet.kind(kind.name());
      // The main kind has the pages of any server that has yet to hear of kinds.
      boolean isMain = kind.equals(kinds.main());
      double pages = (isMain ? fleet.pages() : seen.pages()).perSecond();
      double lookups =
          isMain
              ? lookupsPerSecond - lookupsOfOthers(backend, fleet, kind)
              : seen.lookupsPerSecond(backend);
      Average mean = lookupsPerPage.getOrDefault(kind.name(), new Average());
      mean.add(
          pages > 0 ? lookups / pages : 0, pages * seconds, Average.kept(seconds, MEMORY_SECONDS));
      learned.put(kind.name(), mean);
    }
    lookupsPerPage = learned;
    List<Claim> next = new ArrayList<>();
    for (PageKind kind : kinds.all()) {
      double lookups = learned.getOrDefault(kind.name(), new Average()).get();
      if (lookups > FEWEST_LOOKUPS) {
        next.add(claim(kind, kinds.rankOf(kind), backend, lookups));
      }
    }
    claims = kinds.all().size() == 1 && kinds.main().optional().isEmpty() ? List.of() : next;
  }

  /**
   * Returns a claim for each listed kind that uses the backend, or none if all pages are alike and
   * need every lookup.
   */
  List<Claim> claims() {
    return claims;
  }

  Presence presenceOf(PageKind kind) {
    return Presence.of(
        lookupsPerPage.getOrDefault(kind.name(), new Average()).weight(),
        lookupsPerPage.values().stream().mapToDouble(Average::weight).max().orElse(0));
  }

  private static double lookupsOfOthers(String backend, Observation fleet, PageKind main) {
    return fleet.kinds().entrySet().stream()
        .filter(each -> !each.getKey().equals(main.name()))
        .sorted(Map.Entry.comparingByKey())
        .mapToDouble(each -> each.getValue().lookupsPerSecond(backend))
        .sum();
  }

  private Claim claim(PageKind kind, int rank, String backend, double lookups) {
    double weight = Math.scalb(rank < 0 ? MINOR : 1, Math.min(MOST_DOUBLINGS, rank));
    long waitNanos = kind.optional().getOrDefault(backend, Long.MAX_VALUE);
    long limitNanos = Math.min(kind.goalNanos(), kind.deadlineOr(Long.MAX_VALUE));
    // A page that waits past its goal for an optional part is slow all the same.
    boolean optional = kind.optional().containsKey(backend) && waitNanos <= kind.goalNanos();
    return new Claim(
        weight,
        presenceOf(kind),
        optional,
        lookups,
        (double) Math.min(waitNanos, limitNanos),
        (double) kind.goalNanos());
  }
}
