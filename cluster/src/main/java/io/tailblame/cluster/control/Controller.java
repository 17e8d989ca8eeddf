package io.tailblame.cluster.control;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.RecentObservations;
import io.tailblame.allocator.observe.ReportMerger;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.cluster.control.Report.Echo;
import io.tailblame.cluster.link.Address;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A controller's decisions. One thread at a time; every time is on the controller's clock. The
 * caller hands it each report, and calls {@link #tick} each {@link #TICK_NANOS}.
 *
 * <p>It has no disk. Each server's policy comes back in its reports, so it issues above whatever
 * came before, and a standby's allocator follows the leader's moves. A leader goes on from its own.
 * Each round it also leaves what it has learned with the next server in turn, where a newcomer can
 * ask for it.
 */
public final class Controller {
  public static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  /** Four ticks, even if the fourth is a little early. */
  private static final long ROUND_NANOS = 4 * TICK_NANOS - TICK_NANOS / 2;

  /** Servers are asked to report less often as the fleet grows, to keep to this pace. */
  private static final long NANOS_A_REPORT = MILLISECONDS.toNanos(1);

  private static final int ROUNDS_A_CELL_LIST = 5;

  /** After so many rounds, its own split is worth more than one from before a restart. */
  private static final int YOUNG_ROUNDS = 600;

  /** Carries directives to servers, or drops them. It must not block or call back. */
  @FunctionalInterface
  public interface Outbox {
    void send(String server, Directive directive);
  }

  private final ControllerId self;
  private final Outbox outbox;
  private final int roundsPerDecision;
  private final Rollout rollout = new Rollout();
  private final Roster roster;
  private final ReportMerger merger = new ReportMerger();
  private final RecentObservations recent = new RecentObservations();
  private final Election election;
  private final Learner learner;
  private final RunningPolicies running = new RunningPolicies();
  private Policy inForce = Policy.INITIAL;
  private long inForceSinceNanos;

  /** The last policy of another controller that this one went on from. */
  private PolicyVersion inherited = PolicyVersion.NONE;

  /** The servers that have come to this leader with a later policy than that one. */
  private final Set<String> returned = new HashSet<>();

  private CellPlan cellPlan = CellPlan.EMPTY;
  private boolean wasLed;
  private long inheritedSteps;
  private long rounds;

  /** How many times it has sent every server a map. */
  private long maps;

  private long roundNanos;
  private @Nullable Address http;
  private Status status;

  public Controller(ControllerId self, ControllerSettings settings, Outbox outbox, long nowNanos) {
    this(self, settings, outbox, nowNanos, 1);
  }

  /** Makes a controller that decides only once in so many rounds, to show what staleness costs. */
  public Controller(
      ControllerId self,
      ControllerSettings settings,
      Outbox outbox,
      long nowNanos,
      int roundsPerDecision) {
    this.roundsPerDecision = roundsPerDecision;
    this.self = self;
    this.outbox = outbox;
    this.roster = new Roster(rollout, nowNanos);
    this.election = new Election(self, nowNanos);
    this.learner = new Learner(settings);
    this.roundNanos = nowNanos;
    this.status = status(new ReportMerger().observe(nowNanos), noMove(nowNanos), nowNanos);
  }

  /** Changes the settings from the next round on. What the allocator has learned is kept. */
  public void configure(ControllerSettings settings) {
    learner.configure(settings);
  }

  /** Says where this controller serves HTTP, so that the others can link to it while it leads. */
  public void advertise(Address address) {
    http = address;
  }

  /** Returns the view after the latest round. */
  public Status status() {
    return status;
  }

  /** Takes a report that has just arrived. */
  public void receive(Report report, long nowNanos) {
    receive(report, nowNanos, nowNanos);
  }

  /**
   * Takes a report that has waited since it arrived. Reports must come in their order of arrival.
   */
  public void receive(Report report, long arrivedNanos, long nowNanos) {
    election.checkForPause(nowNanos);
    ServerId server = report.server();
    if (roster.isOld(report) || !roster.hasRoomFor(server)) {
      return;
    }
    running.add(report.applied());
    if (election.role() == Role.LEADING && bringsFleetsPolicy(report, nowNanos)) {
      returned.clear();
      adopt(report.applied(), nowNanos);
    }
    Learned learned = report.learned();
    if (learned != null && learned.steps() > learner.steps()) {
      learner.adopt(learned);
      inheritedSteps = learned.steps();
      expectServersOf(learned, nowNanos);
    } else if (learned != null && learned.steps() >= inheritedSteps) {
      roster.keepAbsentees(learned.servers(), nowNanos).forEach(merger::forget);
    }
    if (report.leaving()) {
      roster.remove(server, nowNanos);
      merger.forget(server.name());
      return;
    }
    long ageNanos = 0;
    for (Echo echo : report.echoes()) {
      if (echo.controller().equals(self)) {
        ageNanos =
            Math.max(0, arrivedNanos - echo.tickNanos() - Math.min(echo.heldNanos(), arrivedNanos));
        election.echoed(echo.tickNanos(), arrivedNanos);
      }
    }
    merger.accept(
        server.name(),
        server.incarnation(),
        report.sequence(),
        report.measurements(),
        ageNanos,
        arrivedNanos);
    if (roster.add(report, ageNanos, arrivedNanos)) {
      boolean wantsLearned = report.learnedSteps() > learner.steps();
      direct(server, report.applied().version(), null, wantsLearned, planCells(nowNanos), nowNanos);
    }
  }

  private void expectServersOf(Learned learned, long nowNanos) {
    roster.expect(learned.servers(), nowNanos).forEach(merger::forget);

    merger.expect(
        learned.counted().stream()
            .filter(it -> roster.knows(it.server().name()))
            .collect(toMap(it -> it.server().name(), it -> nowNanos - it.agoNanos(), Math::max)),
        nowNanos);
  }

  /**
   * A controller that first hears only new servers, or old disks, starts from less than the fleet
   * knows. It goes on from the fleet's policy when the rest arrive. They show that by their
   * learning, of which both sides of a split have about as much. After a restart they have none,
   * and show it by their number, which also tells them from a stray or from one server that
   * outlived the restart.
   */
  private boolean bringsFleetsPolicy(Report report, long nowNanos) {
    PolicyVersion version = report.applied().version();
    if (!version.isAfter(inherited) || ControllerId.issuerOf(version).equals(self)) {
      return false;
    }
    String name = report.server().name();
    boolean fromNothing = inherited.equals(PolicyVersion.NONE);
    boolean knowsMore = report.learnedSteps() > 2 * learner.steps();
    boolean restarted = report.learnedSteps() == 0 && !roster.knows(name);
    if (!knowsMore && !(restarted && fromNothing && rounds < YOUNG_ROUNDS)) {
      return false;
    }
    returned.add(name);
    long others =
        roster.heard(nowNanos).stream().filter(it -> !returned.contains(it.id().name())).count();
    return (knowsMore && fromNothing) || returned.size() >= others;
  }

  /** Reconsiders its role, and runs a round if one is due. Returns whether it ran one. */
  public boolean tick(long nowNanos) {
    Role before = status.role();
    election.tick(roster, learner.settings().observeOnly(), nowNanos);
    if (election.role() == before && nowNanos - roundNanos < ROUND_NANOS) {
      return false;
    }
    roundNanos = nowNanos;
    rounds++;
    roster.forgetSilent(nowNanos);
    if (election.role() != Role.LEADING) {
      rollout.clear();
    }
    Optional<Policy> reported = running.inForce(roster.heard(nowNanos), election.rival());
    if (election.role() != Role.LEADING || before != Role.LEADING) {
      reported.filter(policy -> !isSetback(policy)).ifPresent(policy -> adopt(policy, nowNanos));
    }
    wasLed |= election.leader() != null;
    if (election.role() != before || rounds % roundsPerDecision == 0) {
      decide(nowNanos);
    }
    directAll(
        /* listCells= */ election.role() != before || rounds % ROUNDS_A_CELL_LIST == 0, nowNanos);
    return true;
  }

  private void decide(long nowNanos) {
    Observation observation = merger.observe(nowNanos);
    Decision decision =
        election.role() == Role.LISTENING
            ? noMove(nowNanos)
            : learner.step(observation, asServersRunIt(nowNanos).allocation(), election.role());
    if (election.role() == Role.LEADING
        && (!decision.allocation().equals(inForce.allocation()) || needsNewVersion(nowNanos))) {
      var version = new PolicyVersion(running.nextCounter(), self.name(), self.incarnation());
      adopt(new Policy(version, decision.allocation()), nowNanos);
      rollout.issued(version, nowNanos);
    }
    status = status(observation, decision, nowNanos);
  }

  /** A new leader makes the policy its own, and outnumbers any that a server brings back. */
  private boolean needsNewVersion(long nowNanos) {
    PolicyVersion version = inForce.version();
    return (!version.equals(PolicyVersion.NONE) && !ControllerId.issuerOf(version).equals(self))
        || roster.heard(nowNanos).stream()
            .anyMatch(server -> server.applied().isAfter(version) && !server.hasLeader());
  }

  /** Servers that all return on old disks run an older policy than a leader had put in force. */
  private boolean isSetback(Policy reported) {
    return wasLed && election.rival() == null && inForce.version().isAfter(reported.version());
  }

  private void adopt(Policy policy, long nowNanos) {
    inForceSinceNanos = policy.version().equals(inForce.version()) ? inForceSinceNanos : nowNanos;
    inForce = policy;
    if (!ControllerId.issuerOf(policy.version()).equals(self)) {
      inherited = policy.version();
    }
  }

  /** Leaves out fetch budgets that no newer policy has renewed. */
  private Policy asServersRunIt(long nowNanos) {
    return nowNanos - inForceSinceNanos < Allocation.BUDGETS_LAST_NANOS
        ? inForce
        : new Policy(inForce.version(), inForce.allocation().withFetchBudgets(Map.of()));
  }

  private void directAll(boolean listCells, long nowNanos) {
    List<Roster.Entry> heard = roster.heard(nowNanos);
    ServerId keeper =
        heard.isEmpty() || election.role() == Role.LISTENING
            ? null
            : heard.get((int) (rounds % heard.size())).id();
    ServerId teacher =
        heard.stream()
            .filter(entry -> entry.learnedSteps() > learner.steps())
            .max(comparingLong(Roster.Entry::learnedSteps))
            .map(Roster.Entry::id)
            .orElse(null);
    CellPlan cells = listCells ? planCells(nowNanos) : CellPlan.EMPTY;
    maps += listCells ? 1 : 0;
    for (Roster.Entry entry : roster.all()) {
      Learned learned =
          entry.id().equals(keeper)
              ? learner.learned(Learned.inOrder(roster.sightings(nowNanos), merger::counts))
              : null;
      // A keeper hands the list back without the peers that it saw stop.
      boolean wantsLearned =
          entry.id().equals(teacher) || (learned != null && roster.hasAbsentees());
      direct(entry.id(), entry.applied(), learned, wantsLearned, cells, nowNanos);
    }
  }

  private CellPlan planCells(long nowNanos) {
    cellPlan = cellPlan.next(roster.pooling(nowNanos), nowNanos);
    return cellPlan;
  }

  private void direct(
      ServerId server,
      PolicyVersion applied,
      @Nullable Learned learned,
      boolean wantsLearned,
      CellPlan cells,
      long nowNanos) {
    Role role = election.role();
    // A standby passes the leader's policies on, for a server that the leader cannot reach.
    boolean passesOn =
        role == Role.STANDBY && ControllerId.issuerOf(inForce.version()).equals(election.rival());
    // An observer moves nothing, but gives a server that has just started what the others run.
    boolean greets = role == Role.OBSERVING && roster.hasJustJoined(server, nowNanos);
    boolean informed = role == Role.LEADING || passesOn || greets;

    outbox.send(
        server.name(),
        new Directive(
            self,
            election.leads(),
            nowNanos,
            roster.all().size() * NANOS_A_REPORT,
            informed && inForce.version().isAfter(applied) ? inForce : null,
            learned,
            wantsLearned,
            role == Role.LISTENING ? cells.contactsAndCellOf(server, maps) : cells.cellOf(server),
            role == Role.LISTENING ? null : cells.mapFor(server, maps),
            role == Role.LEADING ? http : null,
            informed,
            role == Role.LEADING ? status.decision().grants() : Map.of(),
            role == Role.LEADING ? status.decision().reaches() : Map.of(),
            learner.settings().allocator().pacing() && !learner.settings().observeOnly()));
  }

  private Decision noMove(long nowNanos) {
    return Decision.keep(asServersRunIt(nowNanos).allocation());
  }

  private Status status(Observation observation, Decision decision, long nowNanos) {
    return new Status(
        nowNanos,
        election.role(),
        election.leader(),
        election.rivalHttp(),
        asServersRunIt(nowNanos),
        observation,
        recent.add(observation, nowNanos),
        decision,
        roster.status(server -> merger.hears(server, nowNanos), nowNanos),
        roster.takeChanges());
  }
}
