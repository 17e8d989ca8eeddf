package io.tailblame.lab.sim;

import io.tailblame.cluster.control.Controller;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.Role;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.policy.Policy;
import io.tailblame.server.dashboard.Dashboard;
import io.tailblame.server.status.FleetStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The shipping controller and reporters, and the network between them. */
final class SimControl {
  private static final String NAME = "controller";

  private record Link(SimServer server, SimServer.Run run, Reporter reporter) {}

  private record Running(Host host, Controller controller) {}

  private final World world;
  private final SplittableRandom random;
  private final Map<String, Link> links = new HashMap<>();
  private @Nullable Running process;
  private @Nullable Dashboard report;

  SimControl(World world) {
    this.world = world;
    random = Seeds.random(world.scenario.seed(), NAME, 0);
    world.outside.at(0, this::followTimeline);
    for (Spell spell : world.timeline.spells(Effect.CONTROLLER_DOWN)) {
      world.outside.at(spell.startNanos(), this::kill);
      world.outside.at(spell.endNanos(), this::followTimeline);
    }
  }

  void reportTo(Dashboard report) {
    this.report = report;
  }

  private ControllerSettings settings() {
    return new ControllerSettings(world.setup.policy(), world.setup.allocator(), false);
  }

  private void kill() {
    if (process != null) {
      process.host().kill();
      process = null;
      links.values().forEach(link -> link.run().host().deliver(() -> link.reporter().lost(NAME)));
    }
  }

  private void followTimeline() {
    if (process == null && !world.timeline.controllerDown(world.nanos())) {
      Controller controller =
          new Controller(
              new ControllerId(NAME, random.nextLong()), settings(), this::direct, world.nanos());
      process = new Running(new Host(world.time), controller);
      tick(process);
    }
  }

  /** A cycle longer than the controller's own is made by holding back its ticks once it leads. */
  private void tick(Running ticked) {
    if (ticked.controller().tick(world.nanos()) && report != null) {
      report.add(
          world.nanos() / 1e9, FleetStatus.of(NAME, settings(), ticked.controller().status()));
    }
    long cycleNanos = world.setup.cycleNanos();
    boolean heldBack =
        cycleNanos > Setup.USUAL_CYCLE_NANOS && ticked.controller().status().role() == Role.LEADING;
    ticked.host().schedule(heldBack ? cycleNanos : Controller.TICK_NANOS, () -> tick(ticked));
  }

  /** Starts the reports of a server that has just started. */
  void connect(SimServer server, SimServer.Run run) {
    Reporter reporter = new Reporter(new ServerId(server.name, run.incarnation(), "", null));
    Link link = new Link(server, run, reporter);
    links.put(server.name, link);
    long everyNanos = Reporter.REPORT_EVERY_NANOS;
    run.host().repeat(world.nanos() + random.nextLong(everyNanos), everyNanos, () -> report(link));
  }

  private void report(Link link) {
    Running to = process;
    long nowNanos = world.nanos();
    if (to == null) {
      return;
    }
    Report report =
        link.reporter()
            .report(link.run().engine().policy(), link.run().engine().measure(), nowNanos);
    int server = link.server().index;
    if (random.nextDouble() >= world.timeline.reportLoss(server, nowNanos)) {
      long delayNanos = VirtualTime.HOP_NANOS + world.timeline.reportDelayNanos(server, nowNanos);
      to.host().schedule(delayNanos, () -> to.controller().receive(report, world.nanos()));
    }
  }

  private void direct(String server, Directive directive) {
    Link link = links.get(server);
    if (link != null) {
      link.run().host().deliver(() -> obey(link, directive));
    }
  }

  private void obey(Link link, Directive directive) {
    link.reporter().receive(directive, world.nanos());
    Policy policy = directive.policy();
    if (policy != null && link.run().engine().apply(policy)) {
      link.server().save(policy);
      link.server().audit();
    }
  }
}
