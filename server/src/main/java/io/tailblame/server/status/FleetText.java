package io.tailblame.server.status;

import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.server.config.Units;
import io.tailblame.server.status.FleetStatus.Move;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A fleet's status as {@code tailblame status} prints it. */
final class FleetText {
  private FleetText() {}

  static String of(FleetStatus fleet) {
    Text text = new Text();
    addSummary(text, fleet);
    if (!fleet.kinds().isEmpty()) {
      addKinds(text, fleet);
    }
    if (!fleet.backends().isEmpty()) {
      addBackends(text, fleet);
      addMoves(text, fleet);
    }
    return text.toString();
  }

  private static void addSummary(Text text, FleetStatus fleet) {
    String leaderAt = fleet.leaderHttp() == null ? "" : ", at " + fleet.leaderHttp();
    text.line(
        "controller %s: %s%s, %s, policy %d"
            .formatted(
                fleet.id(),
                fleet.role().name().toLowerCase(Locale.ROOT),
                fleet.leads() || fleet.leader() == null
                    ? ""
                    : " (" + fleet.leader() + " leads" + leaderAt + ")",
                fleet.allocator(),
                fleet.policy().counter()));
    text.line((fleet.verdict().isAlarm() ? "ALARM: " : "") + fleet.headline());
    Double hitRatio = fleet.hitRatio();
    if (hitRatio != null) {
      text.line(
          "%s pages/s, %s failing; %s of lookups are kept off the backends"
              .formatted(
                  Text.count(fleet.pagesPerSecond()),
                  Text.count(fleet.failedPagesPerSecond()),
                  Text.percent(hitRatio)));
    }
    String heard = "%d of %d servers heard".formatted(fleet.serversHeard(), fleet.serversKnown());
    text.line(
        fleet.serversHeard() == 0
            ? heard
            : "%s; policies reach 99%% in %s, %d behind"
                .formatted(heard, Text.duration(fleet.policyLagSeconds()), fleet.serversBehind()));
    fleet
        .zones()
        .forEach(
            (name, zone) ->
                text.line(
                    "zone %s: %d of %d servers heard, with %s of cache"
                        .formatted(
                            name,
                            zone.serversHeard(),
                            zone.serversKnown(),
                            Units.formatSize(zone.capacityBytes()))));
    fleet.notices().forEach(notice -> text.line(notice.level() + ": " + notice.text()));
  }

  private static void addKinds(Text text, FleetStatus fleet) {
    text.line("").row("kind", "priority", "pages/s", "failing", "thin", "p99", "goal", "verdict");
    for (KindStatus kind : fleet.kinds()) {
      Double p99 = kind.verdict() == Verdict.FAILING ? null : kind.p99Seconds();
      boolean hasPages = kind.pagesPerSecond() > 0;
      text.row(
          kind.name(),
          String.valueOf(kind.priority()),
          Text.count(kind.pagesPerSecond()),
          hasPages ? Text.percent(kind.failedRatio()) : Text.NO_DATA,
          hasPages ? Text.percent(kind.thinRatio()) : Text.NO_DATA,
          p99 == null ? Text.NO_DATA : Text.duration(p99),
          Text.duration(kind.goalSeconds()),
          kind.standing());
    }
  }

  private static void addBackends(Text text, FleetStatus fleet) {
    Blame blame = fleet.shownBlame();
    text.line("")
        .row(
            "backend",
            "share",
            "heading to",
            "held",
            "blame",
            "failing",
            "lookups/s",
            "hits",
            "fetches/s",
            "if shared",
            "fetch p99",
            "more space helps",
            "feed age");
    fleet
        .backends()
        .forEach(
            (name, each) ->
                text.row(
                    name,
                    Text.percent(each.share()),
                    (each.pinned() ? "pinned at " : "") + Text.percent(each.idealShare()),
                    Units.formatSize(each.heldBytes()),
                    blame.known() ? Text.percent(blame.on(name)) : Text.NO_DATA,
                    each.fetchesPerSecond() > 0 ? Text.percent(each.failureRatio()) : Text.NO_DATA,
                    Text.count(each.lookupsPerSecond()),
                    each.lookupsPerSecond() > 0 ? Text.percent(each.hitRatio()) : Text.NO_DATA,
                    Text.count(each.fetchesPerSecond()),
                    each.sharedFetchesPerSecond() == null
                        ? Text.NO_DATA
                        : Text.count(each.sharedFetchesPerSecond()),
                    each.fetchP99Seconds() > 0
                        ? Text.duration(each.fetchP99Seconds())
                        : Text.NO_DATA,
                    each.moreSpace(),
                    Text.feed(each.feedAgeSeconds(), each.conditions())));
    text.line("");
    Map<String, Map<String, ? extends Number>> rates = new TreeMap<>();
    fleet.backends().forEach((name, each) -> rates.put(name, each.perSecond()));
    text.addFetchCauses("fetches/s by cause", rates);
    double diskHits = total(fleet, Counter.DISK_HITS);
    double diskWrites = total(fleet, Counter.DISK_WRITES);
    if (diskHits + diskWrites > 0) {
      text.line(
          "Disks answer %s misses a second, and take %s values."
              .formatted(Text.count(diskHits), Text.count(diskWrites)));
    }
    if (blame.kind() != null) {
      text.line("The blame is for %s pages, which miss their goal.".formatted(blame.kind()));
    }
    if (blame.peers() + blame.outside() > 0) {
      text.line(
          "Peers have %s of the blame, and time outside the cache, optional parts or shed pages %s."
              .formatted(Text.percent(blame.peers()), Text.percent(blame.outside())));
    }
    fleet
        .backends()
        .forEach(
            (name, each) -> {
              if (each.feedAgeSeconds() < 0
                  && !each.conditions().containsKey(Condition.LONGER_BOUND.label())) {
                text.noteNoFeed(name, each.localHitRatio(), each.expiredRatio());
              }
              if (each.reach().inCell() > 0) {
                text.line(
                    "To save processor time, %s of %s's keys skip their home, and %s their fleet home."
                        .formatted(
                            Text.percent(each.reach().onServer()),
                            name,
                            Text.percent(each.reach().inCell())));
              }
            });
  }

  private static double total(FleetStatus fleet, Counter counter) {
    return fleet.backends().values().stream()
        .mapToDouble(each -> each.perSecond().getOrDefault(counter.label(), 0.0))
        .sum();
  }

  private static void addMoves(Text text, FleetStatus fleet) {
    text.line(
        fleet.moves().isEmpty()
            ? "No share is moving."
            : fleet.leads() ? "Moves:" : "It would move:");
    for (Move move : fleet.moves()) {
      text.line(
          "  %s %s -> %s: %s"
              .formatted(
                  move.backend(),
                  Text.percent(move.from()),
                  Text.percent(move.to()),
                  move.reason()));
    }
  }
}
