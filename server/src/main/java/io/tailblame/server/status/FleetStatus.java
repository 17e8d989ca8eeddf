package io.tailblame.server.status;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Role;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.server.config.Units;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The fleet as one controller saw it in its last round. Shares and blame are parts of 1.
 *
 * @param allocator the name of the rule that makes policies
 * @param coverage the heard servers' part of the fleet's pages
 * @param policyLagSeconds the time in which its latest policies reached 99% of the heard servers
 * @param serversBehind the heard servers that have yet to apply {@code policy}
 * @param serversUnpooled the heard servers that have no port for peers, though the fleet pools
 */
public record FleetStatus(
    String id,
    Role role,
    @Nullable String leader,
    String allocator,
    PolicyVersion policy,
    int serversKnown,
    int serversHeard,
    long serversBehind,
    long serversUnpooled,
    double policyLagSeconds,
    List<String> unheard,
    double coverage,
    double goalSeconds,
    double p99Seconds,
    double pagesPerSecond,
    double failedPagesPerSecond,
    Map<String, BackendStatus> backends,
    List<Move> moves)
    implements Status {
  /** A report can cross the next policies on the wire. */
  private static final int USUAL_LAG = 2;

  private static final int MAX_NAMES_SHOWN = 10;

  /**
   * One backend.
   *
   * @param idealShare where its share is heading: the advice, when only observing
   * @param heldBytes on the mean server
   * @param feedAgeSeconds the oldest on any server, or negative if it has no feed
   * @param fetchBudget the mean fetches that one server may have in flight, or 0 for no limit
   */
  public record BackendStatus(
      double share,
      double idealShare,
      boolean pinned,
      long heldBytes,
      double blame,
      double lookupsPerSecond,
      double hitRatio,
      double expiredRatio,
      double fetchesPerSecond,
      double fetchP99Seconds,
      double feedAgeSeconds,
      double fetchBudget) {}

  /** A change of share that the allocator chose. It took effect only if the controller led. */
  public record Move(String backend, double from, double to, String reason) {}

  public static FleetStatus of(
      String id, ControllerSettings settings, io.tailblame.cluster.control.Status view) {
    Observation seen = view.observation();
    Map<String, BackendStatus> backends = new TreeMap<>();
    seen.backends()
        .forEach(
            (name, backend) ->
                backends.put(name, backend(name, backend, settings.allocator().rule(name), view)));
    PolicyVersion policy = view.policy().version();
    return new FleetStatus(
        id,
        view.role(),
        view.leader(),
        settings.policy(),
        policy,
        seen.serversKnown(),
        seen.serversHeard(),
        view.servers().stream()
            .filter(s -> s.heard() && policy.counter() - s.applied().counter() > USUAL_LAG)
            .count(),
        view.servers().stream()
            .filter(
                s -> settings.allocator().pooling() && s.heard() && s.id().peerAddress() == null)
            .count(),
        view.policyLagNanos() / 1e9,
        view.servers().stream().filter(s -> !s.heard()).map(s -> s.id().name()).toList(),
        seen.coverage(),
        settings.allocator().goalNanos() / 1e9,
        seen.p99Nanos() / 1e9,
        seen.pages().perSecond(),
        seen.failedPagesPerSecond(),
        backends,
        view.decision().moves().stream()
            .map(
                m ->
                    new Move(
                        m.backend(), part(m.fromMillionths()), part(m.toMillionths()), m.reason()))
            .toList());
  }

  private static BackendStatus backend(
      String name,
      BackendObservation backend,
      BackendRule rule,
      io.tailblame.cluster.control.Status view) {
    Share share = view.policy().allocation().shares().get(name);
    int millionths = share == null ? 0 : share.millionths();
    double lookups = backend.perSecond(Counter.LOOKUPS);
    return new BackendStatus(
        part(millionths),
        part(view.decision().idealMillionths().getOrDefault(name, millionths)),
        rule.floor() == rule.ceiling(),
        (long) backend.heldBytes(),
        view.observation().blame(backend.blocked()),
        lookups,
        backend.hitRatio(),
        lookups > 0 ? backend.perSecond(Counter.EXPIRED) / lookups : 0,
        backend.perSecond(Counter.FETCHES),
        backend.fetchLatency().quantileNanos(0.99) / 1e9,
        backend.feedAgeNanos() < 0 ? -1 : backend.feedAgeNanos() / 1e9,
        view.policy().allocation().fetchBudgets().getOrDefault(name, 0f));
  }

  private static double part(int millionths) {
    return (double) millionths / Share.WHOLE;
  }

  public boolean leads() {
    return role == Role.LEADING;
  }

  @Override
  public void register(MeterRegistry registry) {
    Meters meters =
        new Meters(registry)
            .gauge("tailblame.fleet.leading", leads() ? 1 : 0)
            .gauge("tailblame.fleet.policy.version", policy.counter())
            .gauge("tailblame.fleet.servers.known", serversKnown)
            .gauge("tailblame.fleet.servers.heard", serversHeard)
            .gauge("tailblame.fleet.servers.behind", serversBehind)
            .gauge("tailblame.fleet.policy.lag.seconds", policyLagSeconds)
            .gauge("tailblame.fleet.goal.seconds", goalSeconds)
            .gauge("tailblame.fleet.p99.seconds", p99Seconds);
    backends.forEach(
        (name, each) ->
            meters
                .backend(name)
                .gauge("tailblame.fleet.share", each.share())
                .gauge("tailblame.fleet.fetch.budget", each.fetchBudget())
                .gauge("tailblame.fleet.blame", each.blame())
                .gauge("tailblame.fleet.hit.ratio", each.hitRatio()));
  }

  @Override
  public String describe() {
    Text text = new Text();
    describeFleet(text);
    text.line("")
        .row(
            "backend",
            "share",
            "heading to",
            "held",
            "blame",
            "lookups/s",
            "hits",
            "fetches/s",
            "fetch p99",
            "feed age");
    backends.forEach(
        (name, each) ->
            text.row(
                name,
                Text.percent(each.share()),
                each.pinned() ? "pinned" : Text.percent(each.idealShare()),
                Units.formatSize(each.heldBytes()),
                Text.percent(each.blame()),
                Text.count(each.lookupsPerSecond()),
                Text.percent(each.hitRatio()),
                Text.count(each.fetchesPerSecond()),
                Text.duration(each.fetchP99Seconds()),
                Text.feed(each.feedAgeSeconds())));
    text.line("");
    backends.forEach(
        (name, b) -> text.noteFeed(name, b.feedAgeSeconds(), b.hitRatio(), b.expiredRatio()));
    text.line(moves.isEmpty() ? "No share is moving." : leads() ? "Moves:" : "It would move:");
    for (Move move : moves) {
      text.line(
          "  %s %s -> %s: %s"
              .formatted(
                  move.backend(),
                  Text.percent(move.from()),
                  Text.percent(move.to()),
                  move.reason()));
    }
    return text.toString();
  }

  private void describeFleet(Text text) {
    text.line(
        "controller %s: %s%s, %s, policy %d"
            .formatted(
                id,
                role.name().toLowerCase(Locale.ROOT),
                leads() || leader == null ? "" : " (" + leader + " leads)",
                allocator,
                policy.counter()));
    text.line(
        "p99 %s, %s the goal of %s; %s pages/s, %s failing"
            .formatted(
                Text.duration(p99Seconds),
                p99Seconds > goalSeconds ? "OVER" : "within",
                Text.duration(goalSeconds),
                Text.count(pagesPerSecond),
                Text.count(failedPagesPerSecond)));
    text.line(
        "%d of %d servers heard, with %s of the pages; policies reach 99%% in %s, %d behind"
            .formatted(
                serversHeard,
                serversKnown,
                Text.percent(coverage),
                Text.duration(policyLagSeconds),
                serversBehind));
    if (serversUnpooled > 0 && serversHeard > 1) {
      text.line(
          "%d of them %s not pool, for want of --peer-listen"
              .formatted(serversUnpooled, serversUnpooled == 1 ? "does" : "do"));
    }
    if (!unheard.isEmpty()) {
      List<String> shown = unheard.subList(0, Math.min(unheard.size(), MAX_NAMES_SHOWN));
      text.line("unheard: " + String.join(", ", shown) + (shown.equals(unheard) ? "" : ", ..."));
    }
  }
}
