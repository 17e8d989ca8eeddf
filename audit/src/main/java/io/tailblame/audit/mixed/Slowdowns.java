package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Has a quick service suddenly take over half the deadline. It still answers in time, so no lookup
 * may fail, though a second fetch would be too late. There is no other load, which would reach
 * max_fetches at that speed.
 */
final class Slowdowns {
  private static final Backend BACKEND = Backend.CATALOG;
  private static final int ROUNDS = 12;
  private static final int QUICK_PAGES = 20;
  private static final int PAGE_KEYS = 8;
  private static final int SLOW_MS = 300;

  /** In every other round a home stalls, late in its fetch. */
  private static final int STALL_AFTER_MS = 180;

  private static final int STALL_MS = 100;

  private final History history;
  private final AtomicInteger nextRank = new AtomicInteger(BACKEND.keys / 2);

  private Slowdowns(History history) {
    this.history = history;
  }

  static void run(MixedFleet fleet, History history, SplittableRandom random) throws Exception {
    var slowdowns = new Slowdowns(history);
    var striker = new Striker(history, random);
    HttpService service = fleet.service(BACKEND);
    Child home = striker.pick(fleet.servers).child();
    List<Client> clients = fleet.servers.stream().map(fleet::client).toList();
    Task pages = Threads.forEach(clients, slowdowns::readNewKeys);
    Task stall =
        () -> {
          Threads.sleep(STALL_AFTER_MS);
          striker.pause(home, Effect.SERVER_DOWN, STALL_MS);
        };

    striker.during(BACKEND.host(), "new epoch", Effect.BACKEND_DOWN, service::newEpoch);
    Threads.sleep(PageJudge.RECOVERY_MS);
    for (int round = 0; round < ROUNDS; round++) {
      for (int i = 0; i < QUICK_PAGES; i++) {
        pages.run();
      }
      List<Task> tasks = round % 2 == 0 ? List.of(pages) : List.of(pages, stall);
      Task slow =
          () -> {
            service.delayMs = SLOW_MS;
            Threads.runAll(tasks);
          };
      Task mend = () -> service.delayMs = 1;
      striker.hold(BACKEND.host(), "takes " + SLOW_MS + " ms", Effect.NONE, 0, slow, mend);
      Threads.sleep(SLOW_MS);
    }
  }

  private void readNewKeys(Client client) {
    List<Key> page = Key.range(BACKEND, nextRank.getAndAdd(PAGE_KEYS), PAGE_KEYS);
    history.pages.addAll(client.read(Read.PLAIN, List.of(page)));
  }
}
