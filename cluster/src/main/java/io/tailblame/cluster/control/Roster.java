package io.tailblame.cluster.control;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.tailblame.cluster.control.Learned.Sighting;
import io.tailblame.cluster.control.Report.Echo;
import io.tailblame.internal.peer.Pool;
import io.tailblame.policy.PolicyVersion;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers that a controller knows, each as of its latest report, and those that it has only
 * been told of. One thread at a time.
 */
final class Roster {
  static final int MAX_CELL_LISTED = Pool.MAX_MEMBERS;
  static final int MAX_SERVERS = 16_384;

  private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
  private static final long HEARD_NANOS = SECONDS.toNanos(5);
  private static final long FORGOTTEN_NANOS = MINUTES.toNanos(10);

  /** A report counts in an election if it came this soon before the newest. */
  private static final long VOTING_NANOS = SECONDS.toNanos(1);

  record Entry(
      ServerId id,
      long sequence,
      PolicyVersion applied,
      List<Echo> echoes,
      long capacityBytes,
      long learnedSteps,
      long joinedNanos,
      long receivedNanos,
      long madeNanos,
      long policyLagNanos) {
    boolean heard(long nowNanos) {
      return nowNanos - receivedNanos <= HEARD_NANOS;
    }

    /** Returns whether it sees the issuer of its policy leading, and so takes no other's. */
    boolean hasLeader() {
      ControllerId issuer = ControllerId.issuerOf(applied);
      return echoes.stream().anyMatch(it -> it.controller().equals(issuer) && it.showsLeading());
    }
  }

  private final Map<String, Entry> entries = new TreeMap<>();
  private final Absentees absentees = new Absentees();
  private final Map<String, ServerId> replaced = new HashMap<>();
  private final Set<String> shared = new HashSet<>();
  private Map<String, Status.Change> changes = new TreeMap<>();
  private final Rollout rollout;
  private final long startedNanos;
  private long newestNanos;

  Roster(Rollout rollout, long nowNanos) {
    this.rollout = rollout;
    this.startedNanos = nowNanos;
  }

  /** Returns whether a report is from a known run of a server, and not after its last. */
  boolean isOld(Report report) {
    Entry known = entries.get(report.server().name());
    return known != null
        && known.id().equals(report.server())
        && report.sequence() <= known.sequence();
  }

  boolean hasRoomFor(ServerId server) {
    return entries.size() < MAX_SERVERS || entries.containsKey(server.name());
  }

  /** Takes a report, and returns whether its server is new or has not been heard lately. */
  boolean add(Report report, long ageNanos, long nowNanos) {
    newestNanos = nowNanos;
    long madeNanos = nowNanos - ageNanos;
    Entry before = entries.get(report.server().name());
    boolean sameRun = before != null && before.id().equals(report.server());
    boolean isNamesake = before != null && !sameRun && noteReplaced(before.id(), report.server());
    ServerId known = before == null ? absentees.arrived(report.server().name()) : before.id();
    if (known != null && !known.equals(report.server()) && !isNamesake) {
      changes.put(report.server().name(), Status.Change.RESTARTED);
    } else if (known == null && madeNanos - report.leastUptimeNanos() >= startedNanos) {
      // A server that was running before the controller is new to it too, but has not started.
      changes.put(report.server().name(), Status.Change.STARTED);
    }
    entries.put(
        report.server().name(),
        new Entry(
            report.server(),
            report.sequence(),
            report.applied().version(),
            report.echoes(),
            report.measurements().capacityBytes(),
            report.learnedSteps(),
            before != null && sameRun ? before.joinedNanos() : nowNanos,
            nowNanos,
            madeNanos,
            before != null && sameRun ? rollout.lagNanos(before, report, madeNanos, nowNanos) : 0));
    return before == null || !sameRun || !before.heard(nowNanos);
  }

  /** Returns whether it has a namesake: a run that a restart replaced would never report again. */
  private boolean noteReplaced(ServerId before, ServerId now) {
    boolean isNamesake = now.equals(replaced.put(now.name(), before));
    if (isNamesake && shared.add(now.name())) {
      LOG.warn("Two servers seem to be named {}: give each its own id", now.name());
    }
    return isNamesake;
  }

  void remove(ServerId server, long nowNanos) {
    absentees.stopped(server.name(), nowNanos);
    if (entries.remove(server.name()) != null) {
      changes.put(server.name(), Status.Change.STOPPED);
    }
  }

  /**
   * Takes the servers that another controller knew, in place of any that it was told of before.
   * Forgets and returns the silent ones that are not among them, which that one heard leave.
   */
  List<String> expect(List<Sighting> servers, long nowNanos) {
    Set<String> listed = namesOf(servers);

    List<String> gone =
        entries.values().stream()
            // After a pause, old reports have only just been received.
            .filter(entry -> nowNanos - entry.madeNanos() > HEARD_NANOS)
            .map(entry -> entry.id().name())
            .filter(name -> !listed.contains(name))
            .toList();
    gone.forEach(entries::remove);
    absentees.expect(
        servers.stream().filter(it -> !entries.containsKey(it.server().name())).toList(), nowNanos);
    return gone;
  }

  /** Returns every server that it knows of, for the next controller. */
  List<Sighting> sightings(long nowNanos) {
    return Stream.concat(
            entries.values().stream()
                .map(it -> new Sighting(it.id(), nowNanos - it.receivedNanos())),
            absentees.sightings(nowNanos))
        .limit(MAX_SERVERS)
        .toList();
  }

  /** Forgets and returns the absentees that a later list omits, and that must have stopped. */
  List<String> keepAbsentees(List<Sighting> servers, long nowNanos) {
    Set<String> listed = namesOf(servers);
    List<String> gone =
        absentees
            .sightings(nowNanos)
            .map(it -> it.server().name())
            .filter(name -> !listed.contains(name))
            .toList();
    gone.forEach(name -> absentees.stopped(name, nowNanos));
    return gone;
  }

  private static Set<String> namesOf(List<Sighting> servers) {
    return servers.stream().map(it -> it.server().name()).collect(toSet());
  }

  boolean hasAbsentees() {
    return !absentees.isEmpty();
  }

  boolean knows(String server) {
    return entries.containsKey(server) || absentees.includes(server);
  }

  boolean hasJustJoined(ServerId server, long nowNanos) {
    Entry entry = entries.get(server.name());
    return entry != null && nowNanos - entry.joinedNanos() <= HEARD_NANOS;
  }

  /** Returns the latest change of each server since the last call. */
  Map<String, Status.Change> takeChanges() {
    Map<String, Status.Change> taken = changes;
    changes = new TreeMap<>();
    return Collections.unmodifiableMap(taken);
  }

  void forgetSilent(long nowNanos) {
    for (Entry entry : List.copyOf(entries.values())) {
      if (nowNanos - entry.receivedNanos() > FORGOTTEN_NANOS) {
        entries.remove(entry.id().name());
        changes.put(entry.id().name(), Status.Change.FORGOTTEN);
      }
    }
    absentees.forgetBefore(nowNanos - FORGOTTEN_NANOS);
    replaced.keySet().retainAll(entries.keySet());
    shared.retainAll(entries.keySet());
  }

  Collection<Entry> all() {
    return entries.values();
  }

  List<Entry> heard(long nowNanos) {
    return entries.values().stream().filter(entry -> entry.heard(nowNanos)).toList();
  }

  /** Returns how many of the servers that are heard run one of a controller's policies. */
  int followers(ControllerId controller, long nowNanos) {
    return (int)
        heard(nowNanos).stream()
            .filter(it -> ControllerId.issuerOf(it.applied()).equals(controller))
            .count();
  }

  long silentNanos(long nowNanos) {
    return nowNanos - newestNanos;
  }

  boolean hearsAny(long nowNanos) {
    return !entries.isEmpty() && silentNanos(nowNanos) <= HEARD_NANOS;
  }

  /**
   * Returns the claim of the highest-ranked other controller that at least half of the servers see
   * leading.
   */
  @Nullable Echo rival(ControllerId self) {
    List<Entry> voters = voters();
    Map<ControllerId, Integer> votes = new HashMap<>();
    Echo best = null;
    for (Entry voter : voters) {
      for (Echo echo : voter.echoes()) {
        ControllerId rival = echo.controller();
        if (echo.showsLeading()
            && !rival.equals(self)
            && 2 * votes.merge(rival, 1, Integer::sum) >= voters.size()
            && (best == null || rival.outranks(best.controller()))) {
          best = echo;
        }
      }
    }
    return best;
  }

  /** Returns whether at least half of the servers hear a controller. */
  boolean mostHear(ControllerId controller) {
    List<Entry> voters = voters();
    return 2 * hearers(voters, controller) >= voters.size();
  }

  boolean anyHears(ControllerId controller) {
    return hearers(voters(), controller) > 0;
  }

  private static long hearers(List<Entry> voters, ControllerId controller) {
    return voters.stream()
        .flatMap(voter -> voter.echoes().stream())
        .filter(echo -> echo.controller().equals(controller) && echo.isRecent())
        .count();
  }

  private List<Entry> voters() {
    return entries.values().stream()
        .filter(entry -> newestNanos - entry.receivedNanos() <= VOTING_NANOS)
        .toList();
  }

  /** Returns the servers that pool and have been heard lately, in order of name. */
  List<ServerId> pooling(long nowNanos) {
    return heard(nowNanos).stream().map(Entry::id).filter(id -> id.peerAddress() != null).toList();
  }

  List<Status.Server> status(Predicate<String> heard, long nowNanos) {
    Stream<Status.Server> absent =
        absentees
            .sightings(nowNanos)
            .map(
                it ->
                    new Status.Server(it.server(), 0, PolicyVersion.NONE, it.agoNanos(), false, 0));
    Stream<Status.Server> reported =
        entries.values().stream()
            .map(
                entry ->
                    new Status.Server(
                        entry.id(),
                        entry.capacityBytes(),
                        entry.applied(),
                        nowNanos - entry.madeNanos(),
                        heard.test(entry.id().name()),
                        entry.policyLagNanos()));
    return Stream.concat(reported, absent).sorted(comparing(it -> it.id().name())).toList();
  }
}
