package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Shortage;
import io.tailblame.audit.HttpPages;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.HttpService.Manner;
import io.tailblame.audit.Key;
import io.tailblame.audit.Kind;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.PageReader;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Asks one server for more than it can give, while the steady load goes on. No other fault is in
 * force, so that nothing else can excuse what the other servers and backends suffer.
 */
final class Overload {
  private static final int SURGE_CLIENTS = 500;
  private static final int FIRST_KEYS = 50;
  private static final int MOST_KEYS = 1024;
  private static final int SURGE_REST_MS = 100;
  private static final int SHEDDING_MS = 4000;
  private static final int VOLLEY_GAP_MS = 1000;

  private final MixedFleet fleet;
  private final History history;
  private final Striker striker;

  private Overload(MixedFleet fleet, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    striker = new Striker(history, random);
  }

  static void run(MixedFleet fleet, History history, SplittableRandom random) throws Exception {
    var overload = new Overload(fleet, history, random);
    makeRoom();
    overload.surge(overload.striker.pick(fleet.sidecars()), List.of(Kind.UNNAMED), fleet::client);
    makeRoom();
    overload.largeValues(overload.striker.pick(fleet.sidecars()));
  }

  /** The same surge, with a third of its clients for each priority. */
  static void ofKinds(MixedFleet fleet, History history, SplittableRandom random) throws Exception {
    var overload = new Overload(fleet, history, random);
    Server server = overload.striker.pick(fleet.sidecars());
    makeRoom();
    history.shortages.add(
        new Shortage("a surge", overload.surge(server, Kind.RANKED, fleet::client)));
    makeRoom();
    history.shortages.add(
        new Shortage("a surge over HTTP", overload.surge(server, Kind.RANKED, HttpPages::new)));
  }

  /** Lets the last fault's excuse run out, and empties this process's heap for a burst. */
  private static void makeRoom() {
    Threads.sleep(PageJudge.RECOVERY_MS);
    System.gc();
  }

  /**
   * Many clients, most of whose keys miss, with pages that grow until some are shed. The server is
   * held to one core and the misses go to Redis, so that the server runs out of time well before
   * this process does.
   */
  private Collection<Page> surge(Server server, List<Kind> kinds, Function<Server, PageReader> dial)
      throws Exception {
    Collection<Page> pages = new ConcurrentLinkedQueue<>();
    var pageKeys = new AtomicInteger(FIRST_KEYS);
    var surging = new AtomicBoolean(true);
    List<Task> clients = new ArrayList<>();
    clients.add(
        () -> {
          growUntilShed(server, pageKeys);
          Threads.sleep(SHEDDING_MS);
          surging.set(false);
        });
    for (int i = 0; i < SURGE_CLIENTS; i++) {
      SplittableRandom random = striker.random.split();
      Kind kind = kinds.get(i % kinds.size());
      clients.add(
          () -> {
            Threads.sleep(random.nextDouble(1000));
            try (PageReader client = dial.apply(server)) {
              while (surging.get()) {
                var ranks = random.ints(pageKeys.get(), 1, Backend.STOCK.keys + 1);
                List<Key> keys = ranks.mapToObj(rank -> new Key(Backend.STOCK, rank)).toList();
                pages.add(client.read(Read.PLAIN, kind, keys));
                Threads.sleep(random.nextDouble(2 * SURGE_REST_MS));
              }
            }
          });
    }
    Child child = server.child();
    String cores = Child.status(ProcessHandle.current(), "Cpus_allowed_list");
    Task surge =
        () -> {
          child.confine(cores.split("[,-]", 2)[0]);
          Threads.runAll(clients);
          child.confine(cores);
        };
    striker.during(child.name, "surge", Effect.SURGE, surge);
    history.pages.addAll(pages);
    return pages;
  }

  private void growUntilShed(Server server, AtomicInteger pageKeys) {
    try (Client client = fleet.client(server)) {
      long before = client.info().orElseThrow().shedPages();
      for (int keys = FIRST_KEYS; keys <= MOST_KEYS; keys += keys / 2) {
        pageKeys.set(keys);
        Threads.sleep(1000);
        if (client.info().orElseThrow().shedPages() > before) {
          return;
        }
      }
    }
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
