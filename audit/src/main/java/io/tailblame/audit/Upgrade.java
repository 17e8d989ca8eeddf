package io.tailblame.audit;

import io.tailblame.audit.Fleet.Controller;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.Threads.Task;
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

  private Upgrade() {}

  static void run(Fleet fleet, Release old, History history, SplittableRandom random, int seconds)
      throws Exception {
    var striker = new Striker(history, random);
    List<Server> upgraded = new ArrayList<>();
    List<Task> steps = new ArrayList<>();
    for (Server server : fleet.servers) {
      steps.add(
          () -> {
            server(server, history, striker);
            upgraded.add(server);
          });
    }
    for (Relay relay : fleet.relays) {
      steps.add(() -> replace(relay.child(), Effect.NONE, 0, striker));
    }
    for (Controller controller : fleet.controllers) {
      steps.add(
          () -> {
            Effect effect = controller.http().leads() ? Effect.LEADER_DOWN : Effect.NONE;
            replace(controller.child(), effect, 6000, striker);
          });
    }
    double restMs = PageJudge.RECOVERY_MS + seconds * 1000.0 / steps.size();
    while (!steps.isEmpty()) {
      fleet.leaks.forgetPooled();
      Threads.sleep(restMs);
      // Releases need not pool with each other, since one cannot vouch for what the other fetched.
      List<Server> rest = fleet.servers.stream().filter(it -> !upgraded.contains(it)).toList();
      Stream.of(upgraded, rest).filter(side -> side.size() > 1).forEach(fleet::checkPooled);
      steps.remove(random.nextInt(steps.size())).run();
    }
    Child regretted = striker.pick(fleet.servers).child();
    regretted.use(old);
    double wentBack = History.now();
    // The old release may be unable to read the saved policy, and start as a new server.
    striker.end(regretted, "TERM", Effect.DISK_LOST, 0);
    Threads.sleep(restMs);
    ranOldSince(wentBack, regretted, history);
    replace(regretted, Effect.SERVER_DOWN, 0, striker);
  }

  private static void server(Server server, History history, Striker striker) throws Exception {
    var cut = new Link.Cut(true, true);
    Task upgrade =
        () -> {
          server.controllers().forEach(link -> link.cuts.add(cut));
          ranOldSince(0, server.child(), history);
          replace(server.child(), Effect.SERVER_DOWN, 0, striker);
        };
    Task heal = () -> server.controllers().forEach(link -> link.cuts.remove(cut));
    String name = server.child().name;
    striker.hold(name, "cut from controllers", Effect.UNHEARD, UNHEARD_MS, upgrade, heal);
  }

  private static void ranOldSince(double from, Child server, History history) {
    history.faults.add(
        new Fault(server.name, "on the old release", Effect.OLD_RELEASE, from, History.now()));
  }

  private static void replace(Child child, Effect effect, double millis, Striker striker)
      throws Exception {
    child.use(Release.current());
    striker.end(child, "TERM", effect, millis);
  }
}
