package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Traffic;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Grows the cell until it is large and busy enough to use a hub, hits whichever server is the hub,
 * and shrinks the cell again. The hub is the one whose peer port carries the most.
 */
final class Hubs {
  /** One more than a hub needs, so that the loss of one leaves a cell that chooses another. */
  private static final int SERVERS = 9;

  private static final int READERS = 4;
  private static final int PAGE_KEYS = 16;
  private static final int PAGE_PERIOD_MS = 16;
  private static final int WARMING_MS = 10_000;
  private static final int MEASURED_MS = 1000;

  private final Fleet fleet;
  private final History history;
  private final Striker striker;
  private final List<Server> cell;
  private final List<Thread> readers = new ArrayList<>();
  private volatile boolean reading = true;

  private Hubs(Fleet fleet, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    striker = new Striker(history, random);
    cell = new ArrayList<>(fleet.servers);
  }

  static void run(Fleet fleet, History history, SplittableRandom random) throws Exception {
    var hubs = new Hubs(fleet, history, random);
    hubs.grow();
    hubs.strike();
    hubs.shrink();
  }

  private void grow() throws Exception {
    while (cell.size() < SERVERS) {
      cell.add(fleet.newMember(cell.size()));
    }
    Step<Server> join =
        server -> {
          striker.during(server.child().name, "joins", Effect.SERVER_DOWN, server.child()::restart);
          server.awaitReady();
        };
    Threads.forEach(newcomers(), join).run();
    for (Server server : cell) {
      for (int i = 0; i < READERS; i++) {
        SplittableRandom random = striker.random.split();
        readers.add(Threads.start(() -> read(server, random)));
      }
    }
    Threads.sleep(WARMING_MS);
  }

  private void strike() throws Exception {
    Effect down = Effect.SERVER_DOWN;
    List<Step<Server>> faults =
        List.of(
            hub -> striker.pause(hub.child(), down, 300),
            hub -> striker.pause(hub.child(), down, 5000),
            hub -> striker.cut(hub.child().name, "peers", List.of(hub.peers()), Effect.NONE, 5000),
            hub -> striker.end(hub.child(), "KILL", down, 3000),
            hub -> striker.end(hub.child(), "TERM", down, 3000));
    for (Step<Server> fault : faults) {
      fault.run(busiest());
      Threads.sleep(2 * PageJudge.RECOVERY_MS);
    }
  }

  private Server busiest() {
    long[] before = cell.stream().mapToLong(server -> server.peers().bytes()).toArray();
    Threads.sleep(MEASURED_MS);
    List<Long> bytes =
        IntStream.range(0, SERVERS).mapToObj(i -> cell.get(i).peers().bytes() - before[i]).toList();
    var traffic = new Traffic(History.now(), bytes);
    history.traffic.add(traffic);
    return cell.get(bytes.indexOf(traffic.most()));
  }

  private void shrink() throws Exception {
    reading = false;
    for (Thread reader : readers) {
      reader.join();
    }
    Threads.forEach(newcomers(), server -> fleet.retire(server.child())).run();
  }

  private List<Server> newcomers() {
    return cell.subList(fleet.servers.size(), SERVERS);
  }

  /** These keys fit in the cell but not in a server, so most are asked of a peer. */
  private void read(Server server, SplittableRandom random) {
    try (Client client = fleet.client(server)) {
      while (reading) {
        double next = History.now() + random.nextDouble(2 * PAGE_PERIOD_MS);
        var ranks = random.ints(PAGE_KEYS, 1, Backend.STOCK.keys + 1);
        List<Key> keys = ranks.mapToObj(rank -> new Key(Backend.STOCK, rank)).toList();
        history.pages.addAll(client.read(Read.PLAIN, List.of(keys)));
        Threads.sleep(next - History.now());
      }
    }
  }
}
