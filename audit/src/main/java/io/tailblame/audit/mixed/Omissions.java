package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Verdict;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Changes every key of a backend with no word from its feed. It comes last, since the feed is then
 * not believed for ten minutes.
 */
final class Omissions {
  private static final Backend BACKEND = Backend.CATALOG;

  /** Twice the longest time between two spot checks. */
  private static final int PATIENCE_MS = 60_000;

  private static final int WATCH_MS = 5000;

  private Omissions() {}

  static void run(
      MixedFleet fleet, Load load, History history, Verdict verdict, SplittableRandom random)
      throws Exception {
    List<Child> servers = fleet.servers.stream().map(Server::child).toList();
    var striker = new Striker(history, random);
    for (Child server : servers) {
      if (!Fleet.refreshes(server)) {
        Task turnOn = () -> Fleet.toggleRefresh(server);
        striker.during(server.name, "file edited", Effect.REFRESH_ON, turnOn);
      }
    }
    Threads.sleep(PageJudge.RECOVERY_MS);
    // A service that lost its log in an earlier part may have been disbelieved for a while too.
    Map<Child, Long> earlier = new HashMap<>();
    for (Child server : servers) {
      earlier.put(server, verdicts(server));
    }
    Task omit =
        () -> {
          fleet.service(BACKEND).omits = key -> true;
          Key.range(BACKEND, 1, BACKEND.keys).forEach(load::write);
          double giveUp = History.now() + PATIENCE_MS;
          for (Child server : servers) {
            long before = earlier.getOrDefault(server, 0L);
            while (verdicts(server) == before && History.now() < giveUp) {
              Threads.sleep(100);
            }
            verdict.check(Promise.FEED_CAUGHT, verdicts(server) > before, () -> server.name);
          }
        };
    double from = History.now();
    striker.during(BACKEND.host(), "omits changes", Effect.FEED_OMITS, omit);
    System.out.printf("omissions were watched for %.0f ms%n", History.now() - from);
    Threads.sleep(WATCH_MS);
  }

  private static long verdicts(Child server) throws IOException {
    return server.timesLogged(BACKEND.label + " is no longer believed");
  }
}
