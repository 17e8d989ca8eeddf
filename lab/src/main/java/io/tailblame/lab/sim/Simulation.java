package io.tailblame.lab.sim;

import io.tailblame.lab.check.FaultLog;
import io.tailblame.lab.check.Verdict;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.lab.score.Window;
import io.tailblame.lab.traffic.Workload;
import io.tailblame.server.dashboard.Dashboard;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario in virtual time. Every server is the shipping engine, and everything
 * happens on the calling thread in an order that the seed fixes.
 */
public final class Simulation {
  private static final int CELL_SERVERS = 64;
  private static final long AUDIT_NANOS = 250_000_000L;

  private final World world;
  private final Workload workload;
  private final SimBackend[] backends;
  private final List<SimServer> servers = new ArrayList<>();
  private final List<SimCell> cells = new ArrayList<>();
  private final SimControl control;

  public Simulation(Scenario scenario, Timeline timeline, Workload workload, Setup setup) {
    this.workload = workload;
    world = new World(scenario, timeline, setup);
    backends = new SimBackend[scenario.backends().size()];
    Arrays.setAll(backends, index -> new SimBackend(world, index, workload));
    while (cells.size() * CELL_SERVERS < scenario.servers()) {
      cells.add(new SimCell(world));
    }
    for (int index = 0; index < scenario.servers(); index++) {
      servers.add(new SimServer(world, index, backends, cellOf(index)));
      cellOf(index).add(servers.get(index));
    }
    control = new SimControl(world);
  }

  private SimCell cellOf(int server) {
    return cells.get(server % cells.size());
  }

  /** Has the run write each backend's state to {@code out}, as CSV, once each period. */
  public void trace(PrintWriter out, long periodNanos) {
    new Trace(world, backends, servers, out, periodNanos).start();
  }

  /** Has the run give each of the controller's rounds to {@code report}. */
  public void reportTo(Dashboard report) {
    control.reportTo(report);
  }

  /** Runs to the end, once, giving each window to {@code progress} when its pages are due. */
  public Summary run(Consumer<Window> progress) {
    servers.forEach(this::start);
    world.timeline.spells(Effect.RESTART_SERVERS).forEach(this::scheduleRestart);
    world.timeline.spells(Effect.PAUSE_SERVERS).forEach(this::schedulePause);
    world.outside.repeat(0, AUDIT_NANOS, () -> servers.forEach(SimServer::audit));
    scheduleProgress(0, progress);
    PageSupply supply = new PageSupply(workload);
    for (var batch = supply.nextBatch(); !batch.isEmpty(); batch = supply.nextBatch()) {
      for (PageSupply.Arrival arrival : batch) {
        world.time.runUntil(arrival.request().arrivalNanos());
        servers.get(arrival.request().server()).serve(arrival);
      }
    }
    world.time.runUntil(world.scenario.endNanos() + world.scenario.deadlineNanos() + 1);
    servers.forEach(SimServer::abandonPages);
    return world.scores.summary(verdict());
  }

  /**
   * Returns, after the run, the scores of only those pages whose server was neither dead nor paused
   * while they lasted; or null if no server ever was.
   */
  public @Nullable Summary healthyServers() {
    return world.healthyScores == null ? null : world.healthyScores.summary(verdict());
  }

  private Verdict verdict() {
    Verdict judged = world.checker.verdict();
    return new Verdict(
        judged.checkedReads() + Arrays.stream(backends).mapToLong(b -> b.provenCurrent).sum(),
        judged.maxStalenessNanos(),
        judged.violations(),
        judged.evidence());
  }

  private void start(SimServer server) {
    control.connect(server, server.start());
    applyPause(server);
  }

  private void scheduleProgress(int window, Consumer<Window> progress) {
    if (window < world.scores.windows()) {
      world.outside.at(
          world.scores.windowEndNanos(window) + world.scenario.deadlineNanos(),
          () -> {
            progress.accept(world.scores.window(window));
            scheduleProgress(window + 1, progress);
          });
    }
  }

  private void scheduleRestart(Spell spell) {
    SimServer server = servers.get(spell.target());
    scheduleFault(
        spell,
        "killed",
        () -> {
          server.kill();
          cellOf(server.index).disconnect(server);
        },
        () -> {
          if (server.run() == null && !world.timeline.serverDown(server.index, world.nanos())) {
            start(server);
          }
        });
  }

  private void schedulePause(Spell spell) {
    Runnable apply = () -> applyPause(servers.get(spell.target()));
    scheduleFault(spell, "paused", apply, apply);
  }

  private void applyPause(SimServer server) {
    SimServer.Run run = server.run();
    if (run != null) {
      run.host().setPaused(world.timeline.serverPaused(server.index, world.nanos()));
    }
  }

  private void scheduleFault(Spell spell, String what, Runnable begin, Runnable end) {
    world.outside.at(
        spell.startNanos(),
        () -> {
          String account = servers.get(spell.target()).name + " " + what;
          FaultLog.Entry fault = world.checker.faults().hit(spell.target(), account, world.nanos());
          fault.end(spell.endNanos());
          begin.run();
          world.outside.at(spell.endNanos(), end);
        });
  }
}
