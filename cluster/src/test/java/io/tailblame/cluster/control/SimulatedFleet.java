package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.VirtualTime;
import io.tailblame.internal.stats.Counts;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * Controllers and servers under one seeded scheduler. Each controller wants a different split, so
 * every change of leader makes a new policy. Invariants are checked on every directive.
 */
final class SimulatedFleet {
  final VirtualTime time = new VirtualTime();
  final SplittableRandom random;
  final List<ControllerProcess> controllers = new ArrayList<>();
  final List<ServerProcess> servers = new ArrayList<>();
  final Map<PolicyVersion, Allocation> issued = new HashMap<>();
  final Set<String> cuts = new HashSet<>();
  double loss;

  /** The time at which each stalled link delivers what it holds. */
  final Map<String, Long> stalledUntilNanos = new HashMap<>();

  long reportDelayMillis;
  int jitterMillis = 1;

  SimulatedFleet(long seed, int controllerCount, int serverCount) {
    random = new SplittableRandom(seed);
    for (int i = 0; i < controllerCount; i++) {
      controllers.add(new ControllerProcess("c" + i, wanting(0.1 * (i + 1))));
    }
    for (int i = 0; i < serverCount; i++) {
      servers.add(new ServerProcess("s" + i));
    }
  }

  static ControllerSettings wanting(double share) {
    AllocatorSettings settings =
        AllocatorSettings.of(MILLISECONDS.toNanos(150))
            .withRule("a", BackendRule.FREE.withStaticShare(share))
            .withRule("b", BackendRule.FREE);
    return new ControllerSettings("static", settings, false);
  }

  List<ControllerProcess> leaders() {
    return controllers.stream().filter(ControllerProcess::leads).toList();
  }

  void cutBothWays(Node one, Node other) {
    cuts.add(one.name + ">" + other.name);
    cuts.add(other.name + ">" + one.name);
  }

  void assertSettled() {
    assertThat(leaders()).hasSize(1);
    Policy policy = leaders().get(0).logic.status().policy();
    assertThat(policy.allocation())
        .isEqualTo(leaders().get(0).logic.status().decision().allocation());
    assertThat(servers).allSatisfy(server -> assertThat(server.policy).isEqualTo(policy));
  }

  private void deliver(Node from, Node to, long delayMillis, Runnable receive) {
    if (!cuts.contains(from.name + ">" + to.name) && random.nextDouble() >= loss) {
      long incarnation = to.incarnation;
      long delayNanos = MILLISECONDS.toNanos(delayMillis + random.nextInt(jitterMillis) + 1);
      long heldNanos = stalledUntilNanos.getOrDefault(from.name + ">" + to.name, 0L) - time.nanos();
      time.schedule(Math.max(delayNanos, heldNanos), () -> to.run(incarnation, receive));
    }
  }

  abstract class Node {
    final String name;
    long incarnation;
    boolean alive;
    private long pausedUntilNanos;
    private long clockOffsetNanos;

    Node(String name) {
      this.name = name;
    }

    long nanos() {
      return time.nanos() + clockOffsetNanos;
    }

    boolean running() {
      return alive && time.nanos() >= pausedUntilNanos;
    }

    void pause(long millis) {
      pausedUntilNanos = time.nanos() + MILLISECONDS.toNanos(millis);
    }

    void boot(LongSupplier everyNanos, Runnable periodic) {
      incarnation = random.nextLong();
      alive = true;
      pausedUntilNanos = 0;
      clockOffsetNanos = random.nextLong(1L << 40) - time.nanos();
      repeat(random.nextLong(Reporter.REPORT_EVERY_NANOS), everyNanos, periodic);
    }

    private void repeat(long delayNanos, LongSupplier everyNanos, Runnable work) {
      long current = incarnation;
      Runnable step =
          () -> {
            work.run();
            repeat(everyNanos.getAsLong(), everyNanos, work);
          };
      time.schedule(delayNanos, () -> run(current, step));
    }

    /** What comes during a pause waits, and is handled in any order on waking. */
    void run(long forIncarnation, Runnable work) {
      if (!alive || forIncarnation != incarnation) {
        return;
      }
      if (running()) {
        work.run();
      } else {
        long wakeNanos = pausedUntilNanos - time.nanos() + random.nextInt(1_000_000);
        time.schedule(wakeNanos, () -> run(forIncarnation, work));
      }
    }
  }

  final class ControllerProcess extends Node {
    ControllerSettings settings;
    Controller logic;
    Learned lastLearned;

    ControllerProcess(String name, ControllerSettings settings) {
      super(name);
      this.settings = settings;
      start();
    }

    void start() {
      boot(() -> Controller.TICK_NANOS, () -> logic.tick(nanos()));
      logic = new Controller(new ControllerId(name, incarnation), settings, this::send, nanos());
      lastLearned = null;
    }

    boolean leads() {
      return running() && logic.status().role() == Role.LEADING;
    }

    private void send(String serverName, Directive directive) {
      Policy policy = directive.policy();
      if (policy != null) {
        assertThat(issued.computeIfAbsent(policy.version(), version -> policy.allocation()))
            .as("no two policies share a version")
            .isEqualTo(policy.allocation());
      }
      lastLearned = directive.learned() == null ? lastLearned : directive.learned();
      ServerProcess server = servers.get(Integer.parseInt(serverName.substring(1)));
      deliver(this, server, 0, () -> server.receive(directive));
    }
  }

  final class ServerProcess extends Node {
    Policy policy = Policy.INITIAL;
    final List<Policy> ran = new ArrayList<>();
    Reporter reporter;

    ServerProcess(String name) {
      super(name);
      start();
    }

    void start() {
      boot(
          () -> reporter.reportEveryNanos(),
          () -> send(reporter.report(policy, measure(), nanos())));
      reporter = new Reporter(new ServerId(name, incarnation, "", null));
    }

    void leave() {
      send(reporter.lastReport(policy, measure(), nanos()));
      alive = false;
    }

    Measurements measure() {
      return new Measurements(nanos(), 1 << 30, Counts.NONE, 0, Counts.NONE, Counts.NONE, Map.of());
    }

    private void send(Report report) {
      for (ControllerProcess to : controllers) {
        deliver(this, to, reportDelayMillis, () -> to.logic.receive(report, to.nanos()));
      }
    }

    private void receive(Directive directive) {
      Policy offered = reporter.receive(directive, nanos());
      if (offered != null && offered.version().isAfter(policy.version())) {
        policy = offered;
        ran.add(offered);
        reporter.applied(policy.version(), nanos());
      }
    }
  }
}
