package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.control.Report.Echo;
import io.tailblame.cluster.link.Address;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A server's end of the control plane. One thread at a time; every time is on the server's clock.
 *
 * <p>The caller hands it each directive, applies the policy that comes back if that is newer than
 * its own, and sends a report to every controller each {@link #reportEveryNanos()}.
 */
public final class Reporter {
  /** The time between reports, unless the fleet is so large that a controller asks for longer. */
  public static final long REPORT_EVERY_NANOS = MILLISECONDS.toNanos(500);

  /** One more than can be issued between two reports. */
  static final int TIMED_POLICIES = 5;

  static final int MAX_CONTROLLERS = 32;

  private static final long MAX_REPORT_EVERY_NANOS = SECONDS.toNanos(3);
  private static final long ECHOED_FOR_NANOS = SECONDS.toNanos(60);

  private record Heard(
      int leads,
      long tickNanos,
      long reportEveryNanos,
      @Nullable Address http,
      long receivedNanos) {}

  private final ServerId self;
  private final Map<ControllerId, Heard> controllers = new LinkedHashMap<>();
  private long sequence;
  private PolicyVersion newest = PolicyVersion.NONE;
  private final NavigableMap<PolicyVersion, Long> appliedNanos = new TreeMap<>();
  private @Nullable Learned learned;
  private long learnedNanos;
  private boolean learnedWanted;
  private Set<String> stoppedPeers = Set.of();

  public Reporter(ServerId self) {
    this.self = self;
  }

  /**
   * Returns the directive's policy, unless another controller issued this server's and still leads.
   * A replaced leader may have counted further than its successor, and its directives may be late.
   */
  public @Nullable Policy receive(Directive directive, long nowNanos) {
    Heard before = controllers.get(directive.controller());
    if (before == null || directive.tickNanos() >= before.tickNanos()) {
      controllers.remove(directive.controller());
      controllers.put(
          directive.controller(),
          new Heard(
              directive.leads(),
              directive.tickNanos(),
              directive.reportEveryNanos(),
              directive.http(),
              nowNanos));
    }
    if (controllers.size() > MAX_CONTROLLERS) {
      controllers.remove(controllers.keySet().iterator().next());
    }
    Learned offered = directive.learned();
    if (offered != null && offered.steps() > learnedSteps()) {
      learned = offered;
      learnedNanos = nowNanos;
    }
    learnedWanted |= directive.wantsLearned();
    Policy policy = directive.policy();
    if (policy == null || hasOtherLeaderThan(ControllerId.issuerOf(policy.version()), nowNanos)) {
      return null;
    }
    note(policy.version());
    return policy;
  }

  private boolean hasOtherLeaderThan(ControllerId issuer, long nowNanos) {
    ControllerId own = ControllerId.issuerOf(newest);
    Heard heard = controllers.get(own);
    return !own.equals(issuer) && heard != null && echo(own, heard, nowNanos).showsLeading();
  }

  private void note(PolicyVersion version) {
    newest = version.isAfter(newest) ? version : newest;
  }

  /** Says when a policy was applied, so that its controller can time how fast policies spread. */
  public void applied(PolicyVersion version, long atNanos) {
    appliedNanos.put(version, atNanos);
    if (appliedNanos.size() > TIMED_POLICIES) {
      appliedNanos.pollFirstEntry();
    }
  }

  /** Says that a report was due with nobody to take it. Its number shows the server's age. */
  public void skip() {
    sequence++;
  }

  /** Says that the link to a controller closed, so that a standby need not wait for it. */
  public void lost(String controller) {
    controllers.keySet().removeIf(id -> id.name().equals(controller));
  }

  /** Names the peers that have stopped cleanly, in case no controller was there to hear them. */
  public void stopped(Set<String> peers) {
    stoppedPeers = peers;
  }

  /** Returns how long to wait before the next report. */
  public long reportEveryNanos() {
    long wanted = controllers.values().stream().mapToLong(Heard::reportEveryNanos).max().orElse(0);
    return Math.max(REPORT_EVERY_NANOS, Math.min(wanted, MAX_REPORT_EVERY_NANOS));
  }

  /** Returns the next report. */
  public Report report(Policy applied, Measurements measurements, long nowNanos) {
    return report(applied, measurements, nowNanos, false);
  }

  /** Returns the report of a server that is shutting down. */
  public Report lastReport(Policy applied, Measurements measurements, long nowNanos) {
    return report(applied, measurements, nowNanos, true);
  }

  private Report report(Policy applied, Measurements measurements, long nowNanos, boolean last) {
    note(applied.version());
    controllers.values().removeIf(heard -> nowNanos - heard.receivedNanos() > ECHOED_FOR_NANOS);
    List<Echo> echoes =
        controllers.entrySet().stream()
            .map(entry -> echo(entry.getKey(), entry.getValue(), nowNanos))
            .toList();
    Learned handedOver =
        learnedWanted && learned != null
            ? learned.without(stoppedPeers).after(nowNanos - learnedNanos)
            : null;
    learnedWanted = false;
    return new Report(
        self,
        ++sequence,
        applied,
        nowNanos - appliedNanos.getOrDefault(applied.version(), nowNanos),
        echoes,
        measurements,
        learnedSteps(),
        handedOver,
        last,
        appliedNanos.headMap(applied.version()).entrySet().stream()
            .map(each -> new Report.Applied(each.getKey(), nowNanos - each.getValue()))
            .toList());
  }

  private static Echo echo(ControllerId controller, Heard heard, long nowNanos) {
    return new Echo(
        controller,
        heard.leads(),
        heard.tickNanos(),
        nowNanos - heard.receivedNanos(),
        heard.http());
  }

  private long learnedSteps() {
    return learned == null ? 0 : learned.steps();
  }
}
