package io.tailblame.lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.link.Address;
import io.tailblame.lab.check.Checker;
import io.tailblame.lab.check.FaultLog;
import io.tailblame.lab.fleet.HealthCheck;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.ProcessFleet;
import io.tailblame.lab.load.Balancer;
import io.tailblame.lab.load.Schedule;
import io.tailblame.lab.scenario.Deploy;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Plays the events that stop servers and start them again, on threads of its own. A server gets no
 * pages from its stop until it says that it is ready.
 *
 * <p>On several machines each plays them all, from its own scenario file. It stops and starts its
 * own servers, and keeps in step by asking the others' whether they are ready.
 */
final class Deploys implements AutoCloseable {
  /** Lets every machine take a server out of rotation before its own machine signals it. */
  private static final long SPREAD_LEAD_MILLIS = 300;

  /**
   * A JVM's start is no part of the outage, so a killed server is started this long before it ends.
   */
  private static final long START_UP_NANOS = SECONDS.toNanos(3);

  /**
   * By then a server's own machine has killed it. Another machine that asked sooner could hear
   * "ready" from the old process, and would leave pages to a machine that does not send them.
   */
  private static final long KILLED_NANOS = SECONDS.toNanos(1);

  private final Layout layout;
  private final ProcessFleet fleet;
  private final Balancer balancer;
  private final @Nullable Checker checker;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile @Nullable Throwable failure;

  /** Takes a checker to tell of each outage, unless that is on another machine. */
  Deploys(Layout layout, ProcessFleet fleet, Balancer balancer, @Nullable Checker checker) {
    this.layout = layout;
    this.fleet = fleet;
    this.balancer = balancer;
    this.checker = checker;
  }

  /** Returns at once, and plays the events once the run has started. */
  void play(Timeline timeline, Callable<Schedule> start) {
    for (Deploy deploy : timeline.deploys()) {
      submit(() -> play(deploy, start.call()));
    }
    for (Spell spell : timeline.spells(Effect.RESTART_SERVERS)) {
      submit(() -> restart(spell, start.call()));
    }
  }

  /** Begins a task, and keeps its failure for {@link #close}. */
  private void submit(Callable<Void> task) {
    threads.execute(
        () -> {
          try {
            task.call();
          } catch (Exception e) {
            failure = threads.isShutdown() ? failure : e;
          }
        });
  }

  private Void restart(Spell spell, Schedule schedule) throws InterruptedException {
    Node server = Node.server(spell.target());
    schedule.await(spell.startNanos());
    balancer.withhold(server.index());
    if (fleet.holds(server)) {
      fleet.kill(server);
      if (!spell.keepsMemory()) {
        fleet.loseMemory(server);
      }
      schedule.await(spell.endNanos() - START_UP_NANOS);
      if (!schedule.timeline().serverDown(server.index(), spell.endNanos())) {
        fleet.start(server);
      }
    }
    schedule.await(Math.max(spell.endNanos(), spell.startNanos() + KILLED_NANOS));
    HealthCheck.await(() -> HealthCheck.isReady(layout.admin(server)));
    balancer.restore(server.index());
    return null;
  }

  private Void play(Deploy deploy, Schedule schedule) throws InterruptedException {
    schedule.await(deploy.startNanos());
    for (List<Integer> group : deploy.groups()) {
      List<Callable<Void>> cycles = new ArrayList<>();
      group.stream()
          .filter(server -> !schedule.timeline().serverDown(server, schedule.elapsedNanos()))
          .forEach(server -> cycles.add(() -> cycle(Node.server(server), deploy)));
      for (Future<Void> cycle : threads.invokeAll(cycles)) {
        try {
          cycle.get();
        } catch (ExecutionException e) {
          failure = threads.isShutdown() ? failure : e.getCause();
        }
      }
    }
    return null;
  }

  private Void cycle(Node server, Deploy deploy) throws InterruptedException {
    Address http = layout.admin(server);
    long beganNanos = Clock.SYSTEM.nanos();
    FaultLog.Entry fault =
        checker == null
            ? null
            : checker.faults().hit(server.index(), "deploy " + server, beganNanos);
    balancer.withhold(server.index());
    if (fleet.holds(server)) {
      MILLISECONDS.sleep(layout.isSpread() ? SPREAD_LEAD_MILLIS : 0);
      fleet.stop(server, Deploy.GRACE_NANOS);
      if (deploy.newMachines()) {
        fleet.replace(server);
        if (checker != null) {
          checker.diskLost(server.index(), Clock.SYSTEM.nanos());
        }
      }
      NANOSECONDS.sleep(deploy.downNanos());
      fleet.start(server);
    } else {
      HealthCheck.await(() -> !HealthCheck.isReady(http));
    }
    HealthCheck.await(() -> HealthCheck.isReady(http));
    balancer.restore(server.index());
    if (fault != null) {
      fault.end(Clock.SYSTEM.nanos());
      System.out.printf(
          "  deployed %s in %.1f s%n", server, (Clock.SYSTEM.nanos() - beganNanos) / 1e9);
    }
    return null;
  }

  /** Stops playing. It throws if an event failed, since the run was then not the scenario. */
  @Override
  public void close() {
    threads.shutdownNow();
    if (failure != null) {
      throw new IllegalStateException("a deploy or restart could not be played", failure);
    }
  }
}
