package io.tailblame.audit.mixed;

import static io.tailblame.audit.Backend.ACCOUNTS;
import static io.tailblame.audit.Backend.CATALOG;
import static io.tailblame.audit.Backend.ORDERS;
import static io.tailblame.audit.Backend.STOCK;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Attachment;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Restart;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Restarts servers, and changes what they had cached while they are down. There is no other load,
 * which would mend a stale entry or fetch a lost one unseen.
 */
final class Deploys {
  /** Past the keys that {@link ReadBack} counts, which must not change. */
  private static final int FIRST_CHANGED = 101;

  private static final int CHANGED = 30;
  private static final List<Key> CHANGED_KEYS =
      Backend.STEADY.stream()
          .flatMap(backend -> Key.range(backend, FIRST_CHANGED, CHANGED).stream())
          .toList();
  private static final int WARMING_READS = 3;

  private final MixedFleet fleet;
  private final Load load;
  private final History history;
  private final Striker striker;

  private Deploys(MixedFleet fleet, Load load, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.load = load;
    this.history = history;
    striker = new Striker(history, random);
  }

  static void run(MixedFleet fleet, Load load, History history, SplittableRandom random)
      throws Exception {
    var deploys = new Deploys(fleet, load, history, random);
    var readBack = new ReadBack(fleet, history);
    // A direct Redis feed cannot be replayed.
    List<Backend> replayed = List.of(CATALOG, ACCOUNTS, STOCK, ORDERS);
    fleet.logQueries();
    history.revivals.addAll(
        readBack.across(
            "a deploy in place", replayed, CHANGED_KEYS, () -> deploys.inTurn(Restart.CLEAN)));
    fleet.stopLoggingQueries();
    if (fleet.pool) {
      List<Backend> pooled = List.of(CATALOG, STOCK, ORDERS);
      history.handovers.addAll(
          readBack.across(
              "every server was replaced", pooled, () -> deploys.inTurn(Restart.REPLACED)));
    }
    deploys.withDoubtfulFiles();
    deploys.withFeedsLost();
  }

  private void inTurn(Restart how) throws Exception {
    for (Server server : fleet.servers) {
      restart(server, how, () -> {});
      server.awaitReady();
    }
  }

  private void withDoubtfulFiles() throws Exception {
    int turn = striker.random.nextInt(fleet.servers.size());
    for (Restart how : Restart.values()) {
      Server server = fleet.servers.get(turn++ % fleet.servers.size());
      if (how == Restart.OLD_COPY) {
        restart(server, Restart.CLEAN, () -> {});
      }
      if (how != Restart.CLEAN && how != Restart.REPLACED) {
        restart(server, how, () -> {});
      }
    }
  }

  /** The changes of the downtime are in no log that the server can ask for. */
  private void withFeedsLost() throws Exception {
    Task loseLogs =
        () -> {
          Task newEpoch = fleet.service(CATALOG)::newEpoch;
          striker.during(CATALOG.host(), "new epoch", Effect.BACKEND_DOWN, newEpoch);
          Threads.forEach(
                  fleet.relays, relay -> striker.end(relay.child(), "KILL", Effect.NONE, 1000))
              .run();
        };
    restart(striker.pick(fleet.servers), Restart.CLEAN, loseLogs);
    Threads.sleep(PageJudge.RECOVERY_MS);
  }

  private void restart(Server server, Restart how, Task afterWrites) throws Exception {
    for (int i = 0; i < WARMING_READS; i++) {
      read(server, CHANGED_KEYS);
    }
    Child child = server.child();
    Task down =
        () -> {
          how.stop(child);
          CHANGED_KEYS.forEach(load::write);
          afterWrites.run();
        };
    striker.hold(
        child.name, how.name(), Effect.SERVER_DOWN, PageJudge.STALE_MS, down, child::restart);
    read(server, CHANGED_KEYS);
    long entries = (long) server.http().meter("tailblame_reattached_total", ACCOUNTS);
    history.attachments.add(new Attachment(child.name, how, History.now(), entries));
    // Once more when the feeds have had their say.
    Threads.sleep(1000);
    read(server, CHANGED_KEYS);
  }

  private void read(Server server, List<Key> keys) {
    try (Client client = fleet.client(server)) {
      history.pages.addAll(client.read(Read.PLAIN, List.of(keys)));
    }
  }
}
