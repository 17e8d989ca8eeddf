package io.tailblame.audit;

import io.tailblame.audit.Fleet.Controller;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.Threads.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Restarts each process on this release, one at a time and in a seeded order, and then takes each
 * back in the same way. Every process keeps its fleet file, and every server its saved policy.
 */
public final class Upgrade {
  /** Long enough for INFO to show the policy that a server read from its disk. */
  private static final int UNHEARD_MS = 1000;

  /** Long enough for the other controller to take over. */
  private static final int CONTROLLER_DOWN_MS = 6000;

  private final Fleet fleet;
  private final AuditOptions options;
  private final History history;
  private final Striker striker;
  private final Map<Server, Double> oldSince = new HashMap<>();

  private Upgrade(Fleet fleet, AuditOptions options, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.options = options;
    this.history = history;
    striker = new Striker(history, random);
    fleet.servers.forEach(server -> oldSince.put(server, 0.0));
  }

  /**
   * It ends by upgrading once more. Each roll is spread over those seconds. Before each step,
   * {@code miss} must make the servers miss, if the load does not.
   */
  public static void run(
      Fleet fleet,
      AuditOptions options,
      History history,
      SplittableRandom random,
      int seconds,
      Task miss)
      throws Exception {
    var upgrade = new Upgrade(fleet, options, history, random);
    for (Release to : List.of(Release.current(), options.firstRelease(), Release.current())) {
      upgrade.roll(to, seconds, miss);
    }
  }

  private void roll(Release to, int seconds, Task miss) throws Exception {
    List<Task> steps = new ArrayList<>();
    for (Server server : fleet.servers) {
      steps.add(() -> replace(server, to));
    }
    for (Relay relay : fleet.relays) {
      steps.add(() -> replace(relay.child(), to, Effect.NONE, 0));
    }
    for (Controller controller : fleet.controllers) {
      steps.add(
          () -> {
            Effect effect = controller.http().leads() ? Effect.LEADER_DOWN : Effect.NONE;
            replace(controller.child(), to, effect, CONTROLLER_DOWN_MS);
          });
    }
    double restMs = PageJudge.RECOVERY_MS + seconds * 1000.0 / steps.size();
    while (!steps.isEmpty()) {
      fleet.leaks.forgetPooled();
      Threads.sleep(restMs);
      miss.run();
      fleet.checkPooled(fleet.servers);
      steps.remove(striker.random.nextInt(steps.size())).run();
    }
  }

  private void replace(Server server, Release to) throws Exception {
    String name = server.child().name;
    Double since = oldSince.remove(server);
    if (since == null) {
      oldSince.put(server, History.now());
    }
    Task restart =
        () -> {
          replace(server.child(), to, Effect.SERVER_DOWN, 0);
          if (since != null) {
            history.faults.add(
                new Fault(name, "on the old release", Effect.OLD_RELEASE, since, History.now()));
          }
          Threads.sleep(UNHEARD_MS);
        };
    striker.whileCut(name, "controllers", server.controllers(), "both", Effect.UNHEARD, restart);
  }

  /** With {@code --naming}, the fleet has a name only on this release. */
  private void replace(Child child, Release to, Effect effect, double millis) throws Exception {
    child.use(to);
    if (options.naming) {
      String name = to.equals(Release.current()) ? Fleet.NAME : "";
      Fleet.edit(child, file -> name + file.replace(Fleet.NAME, ""));
    }
    striker.end(child, "TERM", effect, millis);
  }
}
