package io.tailblame.audit;

import io.tailblame.audit.Fleet.Controller;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Restarts each process on this release, one at a time and in a seeded order. Then one server goes
 * back for a while.
 */
final class Upgrade {
  /** Long enough for INFO to show the policy that a server read from its disk. */
  private static final int UNHEARD_MS = 1000;

  private final History history;
  private final Striker striker;

  /** Whether the fleet has no name on the old release, and takes one with the new. */
  private final boolean naming;

  private Upgrade(History history, SplittableRandom random, boolean naming) {
    this.history = history;
    this.naming = naming;
    striker = new Striker(history, random);
  }

  static void run(
      Fleet fleet,
      Release old,
      History history,
      SplittableRandom random,
      int seconds,
      boolean naming)
      throws Exception {
    new Upgrade(history, random, naming).run(fleet, old, seconds);
  }

  private void run(Fleet fleet, Release old, int seconds) throws Exception {
    List<Server> upgraded = new ArrayList<>();
    List<Task> steps = new ArrayList<>();
    for (Server server : fleet.servers) {
      steps.add(
          () -> {
            server(server);
            upgraded.add(server);
          });
    }
    for (Relay relay : fleet.relays) {
      steps.add(() -> replace(relay.child(), Effect.NONE, 0));
    }
    for (Controller controller : fleet.controllers) {
      steps.add(
          () -> {
            Effect effect = controller.http().leads() ? Effect.LEADER_DOWN : Effect.NONE;
            replace(controller.child(), effect, 6000);
          });
    }
    double restMs = PageJudge.RECOVERY_MS + seconds * 1000.0 / steps.size();
    while (!steps.isEmpty()) {
      fleet.leaks.forgetPooled();
      Threads.sleep(restMs);
      // Releases need not pool with each other, since one cannot vouch for what the other fetched.
      List<Server> rest = fleet.servers.stream().filter(it -> !upgraded.contains(it)).toList();
      Stream.of(upgraded, rest).filter(side -> side.size() > 1).forEach(fleet::checkPooled);
      steps.remove(striker.random.nextInt(steps.size())).run();
    }
    Child regretted = striker.pick(fleet.servers).child();
    regretted.use(old);
    nameFleet(regretted, "");
    double wentBack = History.now();
    // The old release may be unable to read the saved policy, and start as a new server.
    striker.end(regretted, "TERM", Effect.DISK_LOST, 0);
    Threads.sleep(restMs);
    ranOldSince(wentBack, regretted);
    replace(regretted, Effect.SERVER_DOWN, 0);
  }

  private void server(Server server) throws Exception {
    var cut = new Link.Cut(true, true);
    Task upgrade =
        () -> {
          server.controllers().forEach(link -> link.cuts.add(cut));
          ranOldSince(0, server.child());
          replace(server.child(), Effect.SERVER_DOWN, 0);
        };
    Task heal = () -> server.controllers().forEach(link -> link.cuts.remove(cut));
    String name = server.child().name;
    striker.hold(name, "cut from controllers", Effect.UNHEARD, UNHEARD_MS, upgrade, heal);
  }

  private void ranOldSince(double from, Child server) {
    history.faults.add(
        new Fault(server.name, "on the old release", Effect.OLD_RELEASE, from, History.now()));
  }

  private void replace(Child child, Effect effect, double millis) throws Exception {
    child.use(Release.current());
    nameFleet(child, Fleet.NAME);
    striker.end(child, "TERM", effect, millis);
  }

  private void nameFleet(Child child, String line) throws IOException {
    if (naming) {
      Fleet.edit(child, file -> line + file.replace(Fleet.NAME, ""));
    }
  }
}
