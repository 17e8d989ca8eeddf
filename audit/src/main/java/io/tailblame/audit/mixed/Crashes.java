package io.tailblame.audit.mixed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.Backend;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Kills servers under load, in the middle of a run of writes that only a confirmed drop tells of.
 * Nobody reads those keys again until a server is back, so no fetch can mend a kept entry unseen.
 */
final class Crashes {
  private static final List<Backend> BACKENDS = List.of(Backend.CATALOG, Backend.ACCOUNTS);
  private static final int KEYS_OF_EACH = 60;
  private static final int WARMING_READS = 4;
  private static final int WRITE_PERIOD_MS = 2;
  private static final int SWEEP_PERIOD_MS = 50;

  /** Past the 5 s for which a server that has crashed waits for its peers. */
  private static final int LATE_MS = 12_000;

  private final MixedFleet fleet;
  private final Load load;
  private final History history;
  private final Striker striker;
  private int nextRank = 2 * Load.WRITTEN_KEYS;

  private Crashes(MixedFleet fleet, Load load, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.load = load;
    this.history = history;
    striker = new Striker(history, random);
  }

  static void run(MixedFleet fleet, Load load, History history, SplittableRandom random)
      throws Exception {
    var crashes = new Crashes(fleet, load, history, random);
    Server dropper = crashes.striker.pick(fleet.sidecars());
    List<Server> others = fleet.servers.stream().filter(it -> !it.equals(dropper)).toList();
    crashes.round(List.of(dropper), dropper, 0);
    crashes.round(others, dropper, 0);
    crashes.round(List.of(dropper, crashes.striker.pick(others)), dropper, LATE_MS);
    crashes.round(fleet.servers, dropper, 0);
    crashes.round(fleet.servers, dropper, LATE_MS);
  }

  /** The server that takes the drops comes back {@code lateMs} after the other victims. */
  private void round(List<Server> victims, Server dropper, int lateMs) throws Exception {
    // A server gives up its entries after two crashes in a row.
    Threads.forEach(victims, it -> striker.end(it.child(), "TERM", Effect.SERVER_DOWN, 0)).run();
    Threads.forEach(victims, Server::awaitReady).run();
    Threads.sleep(PageJudge.RECOVERY_MS);
    List<Key> keys = newKeys();
    for (int i = 0; i < WARMING_READS; i++) {
      fleet.servers.forEach(server -> read(server, keys));
    }
    double killAt = History.now() + striker.random.nextDouble(1, 2) * keys.size();
    List<Task> tasks = new ArrayList<>(List.of(() -> writeAndDrop(keys, dropper)));
    for (Server server : victims) {
      double downMs = PageJudge.STALE_MS + (server.equals(dropper) ? lateMs : 0);
      tasks.add(
          () -> {
            Threads.sleep(killAt - History.now());
            striker.end(server.child(), "KILL", Effect.SERVER_DOWN, downMs);
            sweep(server, keys);
          });
    }
    Threads.runAll(tasks);
    fleet.servers.forEach(server -> read(server, keys));
    victims.forEach(this::noteEntries);
  }

  private List<Key> newKeys() {
    nextRank += KEYS_OF_EACH;
    List<Key> keys =
        new ArrayList<>(
            BACKENDS.stream()
                .flatMap(it -> Key.range(it, nextRank, KEYS_OF_EACH).stream())
                .toList());
    Collections.shuffle(keys, new Random(striker.random.nextLong()));
    return keys;
  }

  /** A write whose drop is not confirmed is named by the feed after all. */
  private void writeAndDrop(List<Key> keys, Server dropper) {
    Thread writer = Thread.currentThread();
    BACKENDS.forEach(it -> fleet.service(it).omits = key -> Thread.currentThread().equals(writer));
    var confirmed = new AtomicInteger();
    try (Client client = fleet.client(dropper)) {
      for (Key key : keys) {
        load.write(
            key,
            () -> {
              if (client.call("TB.DROP", key.toString().getBytes(UTF_8)).isPresent()) {
                confirmed.incrementAndGet();
              } else {
                fleet.service(key.backend()).announce(IntStream.of(key.rank()));
              }
            });
        Threads.sleep(WRITE_PERIOD_MS);
      }
    }
    BACKENDS.forEach(it -> fleet.service(it).omits = key -> false);
    System.out.printf("around a crash, %s of %d drops were confirmed%n", confirmed, keys.size());
  }

  /** Reads one key at a time, so that some are first read at each stage of the recovery. */
  private void sweep(Server server, List<Key> keys) {
    for (Key key : keys) {
      read(server, List.of(key));
      Threads.sleep(SWEEP_PERIOD_MS);
    }
  }

  private void noteEntries(Server server) {
    long entries = (long) server.http().meter("tailblame_reattached_total", Backend.ACCOUNTS);
    history.attachments.add(
        new Attachment(server.child().name, Restart.CRASH, History.now(), entries));
  }

  private void read(Server server, List<Key> keys) {
    try (Client client = fleet.client(server)) {
      history.pages.addAll(client.read(Read.PLAIN, List.of(keys)));
    }
  }
}
