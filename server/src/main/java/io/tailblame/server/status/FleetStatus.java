package io.tailblame.server.status;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Role;
import io.tailblame.cluster.control.Status.Change;
import io.tailblame.cluster.control.Status.Server;
import io.tailblame.internal.stats.Condition;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fleet as one controller saw it in its last round. Rates, blame and the p99 cover the last
 * five seconds, on the servers that it hears. Shares and blame are parts of 1. If the fleet lists
 * kinds of page, then the goal, the p99, the pages and the blame are those of the first kind.
 *
 * @param leaderHttp where the leader serves its dashboard, if that is another controller
 * @param allocator the name of the rule that makes policies
 * @param serversBehind the heard servers that have yet to apply {@code policy}
 * @param behind their names
 * @param serversUnpooled the heard servers that have no port for peers, though the fleet pools
 * @param policyLagSeconds the time in which its latest policies reached 99% of the heard servers
 * @param serverChanges the servers that came or went in this round
 * @param coverage the heard servers' part of the fleet's pages
 * @param reportAgeSeconds how long ago the stretch that its last round covers began
 * @param p99Seconds null with no pages. A failed page counts as over 15 s.
 * @param blameOnPeers the part of the pages near p99 that waited longest for a peer
 * @param blameOutside the part that no lookup held up, or that their server shed
 * @param failingOutsideOn the servers whose pages fail with no backend to blame
 * @param zoneRisks the backends that could not bear the loss of a zone
 * @param kinds in the order of the fleet file
 * @param unlistedKinds the pages a second of each kind that only servers' files list
 */
public record FleetStatus(
    String id,
    Role role,
    @Nullable String leader,
    @Nullable String leaderHttp,
    String allocator,
    PolicyVersion policy,
    int serversKnown,
    int serversHeard,
    long serversBehind,
    List<String> behind,
    long serversUnpooled,
    double policyLagSeconds,
    List<String> unheard,
    Map<String, ZoneStatus> zones,
    Map<String, Change> serverChanges,
    double coverage,
    double reportAgeSeconds,
    double goalSeconds,
    @Nullable Double p99Seconds,
    double pagesPerSecond,
    double failedPagesPerSecond,
    double blameOnPeers,
    double blameOutside,
    List<String> failingOutsideOn,
    Map<String, BackendStatus> backends,
    List<Move> moves,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<KindStatus> kinds,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Double> unlistedKinds,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<ZoneRisk> zoneRisks)
    implements Status {
  /** A report can cross the next policies on the wire. */
  private static final int USUAL_LAG = 2;

  private static final long LONGEST_LAG_NANOS = SECONDS.toNanos(5);

  /** A change of share that the allocator chose. It took effect only if the controller led. */
  public record Move(String backend, double from, double to, String reason) {}

  public static FleetStatus of(
      String id, ControllerSettings settings, io.tailblame.cluster.control.Status view) {
    return of(id, settings, view, /* hasDisks= */ false);
  }

  /** Does the same, but forecasts no zone's loss for a fleet with disks. */
  public static FleetStatus of(
      String id,
      ControllerSettings settings,
      io.tailblame.cluster.control.Status view,
      boolean hasDisks) {
    Observation seen = view.recent();
    Map<String, BackendStatus> backends = new TreeMap<>();
    seen.backends()
        .forEach(
            (name, backend) -> backends.put(name, BackendStatus.of(name, backend, settings, view)));
    PolicyVersion policy = view.policy().version();
    List<Server> heard = view.servers().stream().filter(Server::heard).toList();
    List<String> behind =
        heard.stream().filter(s -> isBehind(s, policy)).map(s -> s.id().name()).toList();
    boolean pooling = settings.allocator().pooling();
    return new FleetStatus(
        id,
        view.role(),
        view.leader(),
        Objects.toString(view.leaderHttp(), null),
        settings.policy(),
        policy,
        view.servers().size(),
        heard.size(),
        behind.size(),
        behind,
        heard.stream().filter(s -> pooling && s.id().peerAddress() == null).count(),
        view.policyLagNanos() / 1e9,
        view.servers().stream().filter(s -> !s.heard()).map(s -> s.id().name()).toList(),
        ZoneStatus.of(view.servers()),
        view.changes(),
        seen.coverage(),
        seen.ageSeconds() + seen.seconds(),
        settings.allocator().goalNanos() / 1e9,
        seen.pages().perSecond() > 0 ? seen.p99Nanos() / 1e9 : null,
        seen.pages().perSecond(),
        seen.failedPagesPerSecond(),
        seen.blame(seen.blockedByPeers()),
        seen.blame(seen.blockedOutside()),
        seen.failingOutsideOn().stream().sorted().toList(),
        backends,
        view.decision().moves().stream().map(m -> move(m, backends.get(m.backend()))).toList(),
        KindStatus.allOf(settings.allocator().pages(), seen),
        KindStatus.unlisted(settings.allocator().pages(), seen),
        hasDisks ? List.of() : new Sizing(settings, view).zoneRisks());
  }

  /** A settled fleet gets few policies, so one that has been awaited for long counts too. */
  private static boolean isBehind(Server server, PolicyVersion policy) {
    return policy.counter() - server.applied().counter() > USUAL_LAG
        || (policy.isAfter(server.applied()) && server.policyLagNanos() > LONGEST_LAG_NANOS);
  }

  /** The allocator explains a move by the backend's speed, which says nothing if it is down. */
  private static Move move(Decision.Move move, @Nullable BackendStatus backend) {
    return new Move(
        move.backend(),
        BackendStatus.part(move.fromMillionths()),
        BackendStatus.part(move.toMillionths()),
        backend != null && backend.down()
            ? "is failing, and more space will not help"
            : move.reason());
  }

  public boolean leads() {
    return role == Role.LEADING;
  }

  @JsonProperty
  public Verdict verdict() {
    return serversHeard == 0
        ? Verdict.NO_SERVERS
        : Verdict.of(p99Seconds, goalSeconds, pagesPerSecond, failedPagesPerSecond);
  }

  /** Returns the verdict as a sentence. */
  @JsonProperty
  public String headline() {
    return (kinds.isEmpty() || serversHeard == 0 ? "" : kinds.get(0).name() + ": ")
        + verdictInWords();
  }

  private String verdictInWords() {
    String p99 = "p99 " + Text.duration(requireNonNullElse(p99Seconds, 0.0));
    String goal = " the goal of " + Text.duration(goalSeconds);
    return switch (verdict()) {
      case WITHIN_GOAL -> p99 + ", within" + goal + butOtherKind() + butUnheard();
      case OVER_GOAL -> p99 + ", OVER" + goal;
      case FAILING ->
          Text.percent(failedPagesPerSecond / pagesPerSecond)
              + " of pages FAIL, so the p99 is OVER"
              + goal;
      case NO_PAGES -> "no pages, so no p99" + butOtherKind();
      case NO_SERVERS -> "NO SERVER IS HEARD, so the p99 is unknown";
    };
  }

  private String butOtherKind() {
    return otherKindInBreach()
        .map(kind -> ", but " + kind.name() + " is " + kind.standing() + kind.mostlyBecauseOf())
        .orElse("");
  }

  private Optional<KindStatus> otherKindInBreach() {
    return kinds.stream()
        .filter(kind -> !verdict().isAlarm() && !kind.minor() && kind.verdict().isAlarm())
        .findFirst();
  }

  /** Returns the blame to show: the first kind's, unless only another kind raises an alarm. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public Blame shownBlame() {
    return otherKindInBreach().map(Blame::of).orElseGet(() -> Blame.ofFirstKind(this));
  }

  private String butUnheard() {
    int missing = serversKnown - serversHeard;
    return missing == 0
        ? ""
        : ", but %d of %d servers %s unheard"
            .formatted(missing, serversKnown, missing == 1 ? "is" : "are");
  }

  /** Returns the part of all lookups that were kept off the backends, or null if there are none. */
  @JsonProperty
  public @Nullable Double hitRatio() {
    double lookups = sum(BackendStatus::lookupsPerSecond);
    return lookups > 0 ? sum(each -> each.hitRatio() * each.lookupsPerSecond()) / lookups : null;
  }

  private double sum(ToDoubleFunction<BackendStatus> figure) {
    return backends.values().stream().mapToDouble(figure).sum();
  }

  /** Returns what the operator should know beside the verdict, the most urgent first. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<Notice> notices() {
    return Notices.of(this, /* byServer= */ false);
  }

  /**
   * Returns those of them that can last. Each of a few troubled servers has its own, which can be
   * timed.
   */
  public List<Notice> noticesByServer() {
    return Notices.of(this, /* byServer= */ true);
  }

  /** Returns the rest, which tell of the servers that came or went in this round. */
  public List<Notice> noticesOfChanges() {
    return Notices.ofChanges(this);
  }

  /** A figure that is not known is NaN, and never 0. */
  @Override
  public void register(MeterRegistry registry) {
    double ifHeard = serversHeard > 0 ? 1 : Double.NaN;
    Meters meters =
        new Meters(registry)
            .gauge("tailblame.fleet.leading", leads() ? 1 : 0)
            .gauge("tailblame.fleet.policy.version", policy.counter())
            .gauge("tailblame.fleet.servers.known", serversKnown)
            .gauge("tailblame.fleet.servers.heard", serversHeard)
            .gauge("tailblame.fleet.servers.behind", serversBehind)
            .gauge("tailblame.fleet.policy.lag.seconds", ifHeard * policyLagSeconds)
            .gauge("tailblame.fleet.goal.seconds", goalSeconds)
            .gauge("tailblame.fleet.p99.seconds", requireNonNullElse(p99Seconds, Double.NaN))
            .gauge("tailblame.fleet.pages.per.second", ifHeard * pagesPerSecond)
            .gauge("tailblame.fleet.failed.pages.per.second", ifHeard * failedPagesPerSecond);
    verdict().register(meters, "tailblame.fleet.verdict");
    kinds.forEach(kind -> kind.register(meters, ifHeard));
    unheard.forEach(name -> meters.with("server", name).gauge("tailblame.fleet.unheard", 1));
    backends.forEach((name, each) -> register(meters.backend(name), each));
  }

  private void register(Meters meters, BackendStatus backend) {
    Double cut = backend.down() ? Double.valueOf(0) : backend.cutAtTwiceTheSpace();
    // Fetches can fail in a stretch in which none begins.
    boolean fetched = backend.fetchesPerSecond() > 0 || backend.failureRatio() > 0;
    meters
        .gauge("tailblame.fleet.share", backend.share())
        .gauge("tailblame.fleet.fetches.per.second", backend.fetchesPerSecond())
        .gauge(
            "tailblame.fleet.shared.fetches.per.second",
            requireNonNullElse(backend.sharedFetchesPerSecond(), Double.NaN))
        .gauge("tailblame.fleet.fetch.budget", backend.fetchBudget())
        .gauge("tailblame.fleet.skipped.home.ratio", backend.reach().onServer())
        .gauge("tailblame.fleet.skipped.fleet.home.ratio", backend.reach().inCell())
        .gauge("tailblame.fleet.blame", pagesPerSecond > 0 ? backend.blame() : Double.NaN)
        .gauge(
            "tailblame.fleet.hit.ratio",
            backend.lookupsPerSecond() > 0 ? backend.hitRatio() : Double.NaN)
        .gauge("tailblame.fleet.failure.ratio", fetched ? backend.failureRatio() : Double.NaN)
        .gauge(
            "tailblame.fleet.failed.page.ratio",
            pagesPerSecond > 0 ? backend.failedPageRatio() : Double.NaN)
        .gauge("tailblame.fleet.cut.at.twice.the.space", requireNonNullElse(cut, Double.NaN));
    for (Condition condition : Condition.values()) {
      var reported = backend.conditions().get(condition.label());
      meters
          .with("condition", condition.label())
          .gauge("tailblame.fleet.condition.servers", reported == null ? 0 : reported.servers());
    }
  }

  @Override
  public String describe() {
    return FleetText.of(this);
  }
}
