package io.tailblame.audit;

import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpService.Manner;
import io.tailblame.audit.Threads.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Asks one server for more than it can give, while the steady load goes on. No other fault is in
 * force, so that nothing else can excuse what the other servers and backends suffer.
 */
final class Overload {
  private static final int SURGE_CLIENTS = 300;
  private static final int SURGE_KEYS = 200;
  private static final int SURGE_MS = 6000;
  private static final int VOLLEY_GAP_MS = 1000;

  /** Those whose misses cost this process little, since it must stay quick enough to time. */
  private static final List<Backend> SURGED = List.of(Backend.STOCK, Backend.PRICES);

  private final Fleet fleet;
  private final History history;
  private final Striker striker;

  private Overload(Fleet fleet, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    striker = new Striker(history, random);
  }

  static void run(Fleet fleet, History history, SplittableRandom random) throws Exception {
    var overload = new Overload(fleet, history, random);
    Threads.sleep(PageJudge.RECOVERY_MS);
    overload.surge(overload.striker.pick(fleet.servers));
    Threads.sleep(PageJudge.RECOVERY_MS);
    overload.largeValues(overload.striker.pick(fleet.servers));
  }

  /** Many clients, each of which sends its next page as soon as it has the last. */
  private void surge(Server server) throws Exception {
    double end = History.now() + SURGE_MS;
    List<Task> clients = new ArrayList<>();
    for (int i = 0; i < SURGE_CLIENTS; i++) {
      SplittableRandom random = striker.random.split();
      Backend backend = striker.pick(SURGED);
      clients.add(
          () -> {
            Threads.sleep(random.nextDouble(1000));
            try (Client client = fleet.client(server)) {
              while (History.now() < end) {
                var keys = Stream.generate(() -> Key.skewed(backend, random)).limit(SURGE_KEYS);
                history.pages.addAll(client.read(Read.PLAIN, List.of(keys.toList())));
              }
            }
          });
    }
    striker.during(server.child().name, "surge", Effect.SURGE, () -> Threads.runAll(clients));
  }

  /** Volleys of every large value at once. Room that a broken answer kept would soon run out. */
  private void largeValues(Server server) throws Exception {
    HttpService media = fleet.service(Backend.MEDIA);
    List<Task> volley = new ArrayList<>();
    for (Key key : Key.range(Backend.MEDIA, 1, Backend.MEDIA.keys)) {
      SplittableRandom random = striker.random.split();
      volley.add(
          () -> {
            Threads.sleep(random.nextDouble(100));
            try (Client client = fleet.client(server)) {
              history.pages.addAll(client.read(Read.PLAIN, List.of(List.of(key))));
            }
          });
    }
    Task volleys =
        () -> {
          for (int round = 0; round < 2; round++) {
            for (Manner manner : List.of(Manner.STALLING, Manner.CUT_SHORT, Manner.WELL)) {
              media.manner = manner;
              Threads.runAll(volley);
              Threads.sleep(VOLLEY_GAP_MS);
            }
          }
        };
    String what = "large values through " + server.child().name;
    striker.during(Backend.MEDIA.host(), what, Effect.BACKEND_DOWN, volleys);
  }
}
