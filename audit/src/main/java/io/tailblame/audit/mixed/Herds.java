package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Herd;
import io.tailblame.audit.History.Pileup;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Has many clients miss the same keys at once. There is no other load, so that a busy cell has no
 * reason to pass a home by.
 */
public final class Herds {
  private static final int PAGES = 20;
  private static final int PAGE_KEYS = 5;

  /** Far longer than a home may stay silent, so that one that is waiting must say so. */
  private static final int FETCH_MS = 100;

  private static final int CLIENTS = 4;

  /** Each times out, and all are over within the lifetime of the first fetch. */
  private static final int TRIES = 3;

  /** Enough for a woken database to read what was waiting, and too little for a spot check. */
  private static final int DRAIN_MS = 60;

  private static final int WAKING_READS = 20;
  private static final int MOST_PILEUPS = 5;

  /** It and every twentieth rank after it are absent, and nothing else reads them. */
  private static final int UNREAD_RANK = 7_654_303;

  private final MixedFleet fleet;
  private final History history;
  private final Striker striker;

  private Herds(MixedFleet fleet, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    striker = new Striker(history, random);
  }

  static void run(MixedFleet fleet, History history, SplittableRandom random) throws Exception {
    var herds = new Herds(fleet, history, random);
    if (fleet.pool) {
      herds.acrossTheLossOfAServer();
    }
    fleet.logQueries();
    herds.pileUp(Backend.STOCK, fleet.redis);
    herds.pileUp(Backend.ORDERS, fleet.postgres.child);
  }

  private void acrossTheLossOfAServer() throws Exception {
    Child lost = striker.pick(fleet.servers).child();
    herd(fleet.servers);
    Task without =
        () -> {
          lost.end("KILL");
          herd(fleet.servers.stream().filter(server -> !server.child().equals(lost)).toList());
        };
    striker.hold(lost.name, "KILL", Effect.SERVER_DOWN, 0, without, lost::restart);
    herd(fleet.servers);
  }

  /** A new epoch empties the caches, and then every server is asked for the same pages in step. */
  private void herd(List<Server> servers) throws Exception {
    HttpService service = fleet.service(Backend.CATALOG);
    striker.during(Backend.CATALOG.host(), "new epoch", Effect.BACKEND_DOWN, service::newEpoch);
    Threads.sleep(PageJudge.RECOVERY_MS);
    List<Key> keys = Key.range(Backend.CATALOG, Backend.CATALOG.keys / 2, PAGES * PAGE_KEYS);
    List<Client> clients = servers.stream().map(fleet::client).toList();
    double from = History.now();
    service.delayMs = FETCH_MS;
    for (int at = 0; at < keys.size(); at += PAGE_KEYS) {
      List<Key> page = keys.subList(at, at + PAGE_KEYS);
      Threads.forEach(clients, client -> read(client, page)).run();
    }
    service.delayMs = 1;
    List<String> members = servers.stream().map(server -> server.child().name).toList();
    history.herds.add(new Herd(members, keys, from, History.now()));
  }

  /**
   * A query that comes late may have waited for a connection, or be a spot check, and the database
   * cannot tell which. So a trial may have one late query for each spot check, but is then repeated
   * until one needs no such excuse. The last trial is given none.
   */
  private void pileUp(Backend backend, Child database) throws Exception {
    for (int trial = 1; ; trial++) {
      Trial seen = pileUpOnce(backend, database, UNREAD_RANK + 20 * trial * fleet.servers.size());
      if (seen.spotChecks() == 0 || seen.inAll().equals(seen.atOnce()) || trial == MOST_PILEUPS) {
        history.pileups.addAll(seen.inAll());
        return;
      }
      history.pileups.addAll(seen.lessSpotChecks());
    }
  }

  /** The queries that a woken database found waiting, and those that it had in the end. */
  public record Trial(List<Pileup> atOnce, List<Pileup> inAll, long spotChecks) {
    public List<Pileup> lessSpotChecks() {
      List<Pileup> counted = new ArrayList<>();
      long excuses = spotChecks;
      for (int i = 0; i < inAll.size(); i++) {
        Pileup all = inAll.get(i);
        long excused = Math.min(excuses, all.queries() - atOnce.get(i).queries());
        excuses -= excused;
        counted.add(new Pileup(all.key(), all.pooled(), all.queries() - excused));
      }
      return counted;
    }
  }

  /**
   * Each server is asked again and again for a key of its own, while the database is paused. All
   * that the database then finds waiting were outstanding together.
   */
  private Trial pileUpOnce(Backend backend, Child database, int firstRank) throws Exception {
    List<Key> keys = new ArrayList<>();
    List<Task> wakers = new ArrayList<>();
    List<Task> clients = new ArrayList<>();
    for (Server server : fleet.servers) {
      var key = new Key(backend, firstRank + 20 * keys.size());
      keys.add(key);
      clients.addAll(Collections.nCopies(CLIENTS, () -> insist(server, key)));
      Key.range(backend, 1, CLIENTS).forEach(other -> wakers.add(() -> wake(server, other)));
    }
    Threads.runAll(wakers);
    long checksBefore = spotChecks(backend);
    Task pause =
        () -> {
          database.signal("STOP");
          Threads.runAll(clients);
        };
    striker.hold(
        database.name, "STOP", Effect.BACKEND_DOWN, 0, pause, () -> database.signal("CONT"));
    Threads.sleep(DRAIN_MS);
    List<Pileup> atOnce = queries(keys);
    Threads.sleep(PageJudge.RECOVERY_MS);
    return new Trial(atOnce, queries(keys), spotChecks(backend) - checksBefore);
  }

  private List<Pileup> queries(List<Key> keys) throws IOException {
    List<Pileup> counts = new ArrayList<>();
    for (Key key : keys) {
      counts.add(new Pileup(key, fleet.pool, fleet.queries(key)));
    }
    return counts;
  }

  private long spotChecks(Backend backend) {
    return fleet.servers.stream()
        .mapToLong(server -> (long) server.http().meter("tailblame_spot_checks_total", backend))
        .sum();
  }

  /** No query reaches a paused database over a connection that has lain idle. */
  private void wake(Server server, Key key) {
    try (Client client = fleet.client(server)) {
      for (int i = 0; i < WAKING_READS; i++) {
        history.pages.addAll(client.read(Read.SKIPPING, List.of(List.of(key))));
      }
    }
  }

  private void insist(Server server, Key key) {
    try (Client client = fleet.client(server)) {
      for (int i = 0; i < TRIES; i++) {
        read(client, List.of(key));
      }
    }
  }

  private void read(Client client, List<Key> page) {
    history.pages.addAll(client.read(Read.PLAIN, List.of(page)));
  }
}
