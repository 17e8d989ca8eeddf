package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;

import io.tailblame.cluster.control.Controller;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.Status;
import io.tailblame.engine.Engine;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.policy.Policy;
import io.tailblame.server.dashboard.Dashboard;
import io.tailblame.server.status.FleetStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The controllers, and the network between them and the servers. There is one, or if the scenario
 * has a split, one for each side.
 */
final class SimControl {
  private static final String NAME = "controller";

  private final World world;
  private final VirtualTime time;
  private final Host machine;
  private final List<Seat> seats = new ArrayList<>();
  private final List<SimServer> servers = new ArrayList<>();
  private final Map<String, SimServer> reporters = new HashMap<>();
  private final ControllerSettings settings;
  private @Nullable Dashboard dashboard;

  /** One controller's place, whose number gives its side in a split. */
  private final class Seat {
    final String name;
    final int number;
    @Nullable Controller controller;
    int starts;

    Seat(String name, int number) {
      this.name = name;
      this.number = number;
    }

    void startIfDue() {
      if (controller == null && !world.timeline.controllerDown(machine.nanos())) {
        controller =
            new Controller(
                new ControllerId(name, Seeds.derive(world.scenario.seed(), name, starts++)),
                settings,
                this::direct,
                machine.nanos(),
                world.setup.cycleSeconds());
      }
    }

    void kill() {
      controller = null;
      for (SimServer server : servers) {
        send(server, run -> run.reporter().lost(name));
      }
    }

    void receive(SimServer from, Report report) {
      if (controller != null) {
        reporters.put(report.server().name(), from);
        controller.receive(report, machine.nanos());
      }
    }

    private void direct(String to, Directive directive) {
      SimServer server = reporters.get(to);
      if (server != null) {
        send(
            server,
            run -> {
              if (server.name().equals(to)) {
                obey(server, run, directive);
              }
            });
      }
    }

    /** Ticks fall at the ends of steps, so a policy is on time. Other messages wait for one. */
    private void send(SimServer server, Consumer<SimServer.Run> message) {
      if (world.timeline.reachesShared(server.index, number, machine.nanos())) {
        machine.send(Task.of(server.machine, () -> server.receive(message)), time.serversNanos());
      }
    }
  }

  SimControl(World world, VirtualTime time) {
    this.world = world;
    this.time = time;
    machine = time.newService();
    settings =
        new ControllerSettings(
            world.setup.policy(),
            world.setup.allocator().withPrefetching(world.setup.prefetch() != Prefetch.OFF),
            false);
    seats.add(new Seat(NAME, 0));
    if (!world.timeline.spells(Effect.SPLIT_SERVERS).isEmpty()) {
      seats.add(new Seat(NAME + "-2", 1));
    }
    for (Seat seat : seats) {
      machine.at(0, seat::startIfDue);
      for (Spell spell : world.timeline.spells(Effect.CONTROLLER_DOWN)) {
        machine.at(spell.startNanos(), seat::kill);
        machine.at(spell.endNanos(), seat::startIfDue);
      }
    }
    machine.repeat(0, Controller.TICK_NANOS, this::tick);
  }

  /** Adds a server, before the run. */
  void add(SimServer server) {
    servers.add(server);
  }

  void reportTo(Dashboard report) {
    dashboard = report;
  }

  /** Returns the first controller's latest view. */
  Status status() {
    return requireNonNull(seats.get(0).controller).status();
  }

  /** The report shows the first controller's view. */
  private void tick() {
    for (Seat seat : seats) {
      Controller controller = seat.controller;
      boolean decided = controller != null && controller.tick(machine.nanos());
      if (controller != null && decided && dashboard != null && seat.name.equals(NAME)) {
        dashboard.add(machine.nanos() / 1e9, FleetStatus.of(NAME, shown(), controller.status()));
      }
    }
  }

  /** Servers have a kind of page even in a scenario that names none, so the report lists it too. */
  private ControllerSettings shown() {
    return new ControllerSettings(
        settings.policy(), settings.allocator().withPages(world.kinds), false);
  }

  /** Runs on the server's machine, as do the methods below. */
  private void obey(SimServer server, SimServer.Run run, Directive directive) {
    Policy policy = run.reporter().receive(directive, run.host().nanos());
    if (policy != null) {
      server.offer(policy);
    }
    world.setup.prefetch().grant(directive, run.engine());
  }

  void startReports(SimServer server, SimServer.Run run, long seed) {
    SplittableRandom random = Seeds.random(seed, "reports", 0);
    long everyNanos = Reporter.REPORT_EVERY_NANOS;
    Host host = run.host();
    if (host.nanos() > 0) {
      // A server reports as soon as its link opens. At first, no controller has anything to say.
      report(server, run, random);
    }
    long firstNanos = host.nanos() + random.nextLong(everyNanos);
    host.gathering(() -> host.repeat(firstNanos, everyNanos, () -> report(server, run, random)));
  }

  private void report(SimServer server, SimServer.Run run, SplittableRandom random) {
    long nowNanos = run.host().nanos();
    Report report = run.reporter().report(run.engine().policy(), run.engine().measure(), nowNanos);
    if (random.nextDouble() >= world.timeline.reportLoss(server.index, nowNanos)) {
      post(server, report);
    }
  }

  void sendLastReport(SimServer server, SimServer.Run run) {
    Engine engine = run.engine();
    post(server, run.reporter().lastReport(engine.policy(), engine.measure(), run.host().nanos()));
  }

  private void post(SimServer server, Report report) {
    long nowNanos = server.machine.nanos();
    long leavesNanos = nowNanos + world.timeline.reportDelayNanos(server.index, nowNanos);
    for (Seat seat : seats) {
      if (world.timeline.reachesShared(server.index, seat.number, nowNanos)) {
        server.machine.send(Task.of(machine, () -> seat.receive(server, report)), leavesNanos);
      }
    }
  }
}
