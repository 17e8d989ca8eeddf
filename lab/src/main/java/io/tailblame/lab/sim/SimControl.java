package io.tailblame.lab.sim;

import io.tailblame.cluster.control.Controller;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.server.dashboard.Dashboard;
import io.tailblame.server.status.FleetStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The controller's machine, and the network between it and the servers. */
final class SimControl {
  private static final String NAME = "controller";

  private final World world;
  private final VirtualTime time;
  private final Host machine;
  private final Map<String, SimServer> servers = new LinkedHashMap<>();
  private @Nullable Controller controller;
  private final ControllerSettings settings;
  private @Nullable Dashboard dashboard;
  private int starts;

  SimControl(World world, VirtualTime time) {
    this.world = world;
    this.time = time;
    machine = time.newService();
    settings = new ControllerSettings(world.setup.policy(), world.setup.allocator(), false);
    io.tailblame.allocator.Truth.SOURCE.set(this::truth);
    machine.at(0, this::startIfDue);
    for (Spell spell : world.timeline.spells(Effect.CONTROLLER_DOWN)) {
      machine.at(spell.startNanos(), this::kill);
      machine.at(spell.endNanos(), this::startIfDue);
    }
    machine.repeat(0, Controller.TICK_NANOS, this::tick);
  }

  private io.tailblame.allocator.Truth truth(String name, double horizon) {
    var backends = world.scenario.backends();
    int index = backends.stream().map(b -> b.name()).toList().indexOf(name);
    var spec = backends.get(index);
    Map<Long, double[]> bins = new java.util.TreeMap<>();
    long from = Math.max(machine.nanos(), world.scenario.warmupNanos());
    for (long at = from; at < world.scenario.endNanos(); at += 1_000_000_000L) {
      double weight = Math.exp(-(at - from) / 1e9 / horizon) / horizon;
      double pages = world.scenario.pages().perSecondAt(at) * spec.onPages();
      double lookups = pages * spec.lookups() * world.timeline.traffic(index, at);
      double slowdown = world.timeline.slowdown(index, at);
      long key = 1000 * Math.round(6 * Math.log(slowdown)) + Math.round(6 * Math.log(lookups));
      double[] bin = bins.computeIfAbsent(key, k -> new double[4]);
      bin[0] += weight;
      bin[1] += weight * slowdown;
      bin[2] += weight * lookups;
      bin[3] += weight * pages;
    }
    return new io.tailblame.allocator.Truth(
        spec.workers(),
        spec.serviceNanos() / 1e9,
        spec.serviceSigma(),
        bins.values().stream()
            .filter(b -> b[0] > 1e-9)
            .map(b -> new io.tailblame.allocator.Truth.State(b[0], b[1] / b[0], b[2] / b[0], b[3] / b[0]))
            .toList());
  }

  /** Adds a server, before the run. */
  void add(SimServer server) {
    servers.put(server.name, server);
  }

  void reportTo(Dashboard report) {
    dashboard = report;
  }

  private void startIfDue() {
    if (controller == null && !world.timeline.controllerDown(machine.nanos())) {
      controller =
          new Controller(
              new ControllerId(NAME, Seeds.derive(world.scenario.seed(), NAME, starts++)),
              settings,
              this::direct,
              machine.nanos(),
              world.setup.cycleSeconds());
    }
  }

  private void kill() {
    controller = null;
    for (SimServer server : servers.values()) {
      send(server, run -> run.reporter().lost(NAME));
    }
  }

  private void tick() {
    if (controller != null && controller.tick(machine.nanos()) && dashboard != null) {
      dashboard.add(machine.nanos() / 1e9, FleetStatus.of(NAME, settings, controller.status()));
    }
  }

  private void receive(Report report) {
    if (controller != null) {
      controller.receive(report, machine.nanos());
    }
  }

  private void direct(String name, Directive directive) {
    SimServer server = servers.get(name);
    if (server != null) {
      send(server, run -> obey(server, run, directive));
    }
  }

  /** Ticks fall at the ends of steps, so a policy is on time. Other messages wait for one. */
  private void send(SimServer server, Consumer<SimServer.Run> message) {
    machine.send(Task.of(server.machine, () -> server.receive(message)), time.serversNanos());
  }

  /** Runs on the server's machine, as do the methods below. */
  private static void obey(SimServer server, SimServer.Run run, Directive directive) {
    run.reporter().receive(directive, run.host().nanos());
    if (directive.policy() != null) {
      server.offer(directive.policy());
    }
  }

  void startReports(SimServer server, SimServer.Run run, long seed) {
    SplittableRandom random = Seeds.random(seed, "reports", 0);
    long everyNanos = Reporter.REPORT_EVERY_NANOS;
    Host host = run.host();
    long firstNanos = host.nanos() + random.nextLong(everyNanos);
    host.gathering(
        () -> host.repeat(firstNanos, everyNanos, () -> report(server.index, run, random)));
  }

  private void report(int server, SimServer.Run run, SplittableRandom random) {
    long nowNanos = run.host().nanos();
    Report report = run.reporter().report(run.engine().policy(), run.engine().measure(), nowNanos);
    if (random.nextDouble() >= world.timeline.reportLoss(server, nowNanos)) {
      long leavesNanos = nowNanos + world.timeline.reportDelayNanos(server, nowNanos);
      run.host().send(Task.of(machine, () -> receive(report)), leavesNanos);
    }
  }
}
