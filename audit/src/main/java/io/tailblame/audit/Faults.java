package io.tailblame.audit;

import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.HttpService.Manner;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The seeded faults. They run in lanes, each a thread that owns some targets and hits one at a
 * time, so faults of different lanes overlap. A seed fixes each lane's order, lengths and gaps.
 */
final class Faults {
  private static final int STORM_KEYS_PER_SECOND = 100_000;

  /** A service this slow can still answer all that the readers ask, within max_fetches. */
  static final int BEARABLE_MS = 30;

  private interface Lane {
    void strike(Faults faults) throws Exception;
  }

  private final Fleet fleet;
  private final Striker striker;

  private Faults(Fleet fleet, Striker striker) {
    this.fleet = fleet;
    this.striker = striker;
  }

  /** Returns once the time is up and the last fault has been undone. */
  static void run(
      Fleet fleet, History history, SplittableRandom seeds, int seconds, boolean pauseRedis)
      throws InterruptedException {
    double end = History.now() + seconds * 1000.0;
    List<Lane> lanes =
        List.of(
            lane -> lane.server(fleet.servers.subList(0, 2)),
            lane -> lane.server(fleet.servers.subList(2, 4)),
            Faults::controller,
            lane -> lane.relay(fleet.relays.get(0)),
            lane -> lane.relay(fleet.relays.get(1)),
            Faults::http,
            pauseRedis ? Faults::pauseRedis : Faults::redis,
            Faults::postgres,
            Faults::storm);
    List<Task> tasks = new ArrayList<>();
    for (Lane lane : lanes) {
      var faults = new Faults(fleet, new Striker(history, seeds.split()));
      tasks.add(
          () -> {
            while (History.now() < end) {
              lane.strike(faults);
            }
          });
    }
    Threads.runAll(tasks);
  }

  private void server(List<Server> servers) throws Exception {
    striker.rest(1, 5);
    Server server = striker.pick(servers);
    Child child = server.child();
    String name = child.name;
    double millis = striker.length();
    switch (striker.random.nextInt(13)) {
      case 0 -> striker.end(child, "KILL", Effect.SERVER_DOWN, millis);
      case 1 -> striker.end(child, "TERM", Effect.SERVER_DOWN, millis);
      case 2 -> {
        double damageAt = striker.random.nextDouble(-1, 1);
        Task lose =
            () -> {
              child.end("KILL");
              spoil(child.directory.resolve("state/policy"), damageAt);
            };
        String what = "killed, disk " + (damageAt < 0 ? "lost" : "damaged");
        striker.hold(name, what, Effect.DISK_LOST, millis, lose, child::restart);
      }
      case 3, 4 -> striker.pause(child, Effect.SERVER_DOWN, millis);
      case 5, 6 -> striker.cut(name, "peers", List.of(server.peers()), Effect.NONE, millis);
      case 7 -> striker.cut(name, "relays", server.relays(), Effect.NONE, millis);
      case 8 -> {
        Effect effect = Fleet.refreshes(child) ? Effect.REFRESH_OFF : Effect.REFRESH_ON;
        striker.hold(name, "file edited", effect, 1500, () -> Fleet.toggleRefresh(child), () -> {});
      }
      case 9, 10, 11 -> {
        Restart how = striker.pick(List.of(Restart.values()));
        striker.hold(
            name, how.name(), Effect.SERVER_DOWN, millis, () -> how.stop(child), child::restart);
      }
      default -> striker.cut(name, "controllers", server.controllers(), Effect.UNHEARD, millis);
    }
  }

  /** Flips a bit that far through the file, or deletes it if that is below zero. */
  private static void spoil(Path file, double at) throws IOException {
    if (at < 0 || !Files.exists(file)) {
      Files.deleteIfExists(file);
      return;
    }
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (at * bytes.length)] ^= 0x10;
    Files.write(file, bytes);
  }

  private void controller() throws Exception {
    striker.rest(4, 6);
    int index = fleet.controllers.get(0).http().leads() ? 0 : 1;
    Child child = fleet.controllers.get(index).child();
    Child other = fleet.controllers.get(1 - index).child();
    switch (striker.random.nextInt(5)) {
      case 0 -> striker.end(child, "KILL", Effect.LEADER_DOWN, 6000);
      case 1 -> striker.pause(child, Effect.LEADER_DOWN, 6000);
      case 2 -> striker.pause(child, Effect.NONE, striker.random.nextDouble(200, 3000));
      case 3 -> {
        Task killBoth =
            () -> {
              child.end("KILL");
              striker.end(other, "KILL", Effect.NONE, 5000);
            };
        striker.hold(child.name, "KILL", Effect.NONE, 0, killBoth, child::restart);
      }
      default -> {
        List<Link> links =
            fleet.servers.stream().map(server -> server.controllers().get(index)).toList();
        striker.cut(child.name, "servers", links, Effect.LEADER_DOWN, 6000);
      }
    }
  }

  private void relay(Relay relay) throws Exception {
    striker.rest(1, 6);
    double millis = striker.length();
    switch (striker.random.nextInt(3)) {
      case 0 -> striker.end(relay.child(), "KILL", Effect.NONE, millis);
      case 1 -> striker.pause(relay.child(), Effect.NONE, millis);
      default -> {
        String name = relay.child().name;
        Set<String> unanswered = fleet.service(Backend.CATALOG).unanswered;
        Task cut = () -> unanswered.add(name);
        Task heal = () -> unanswered.remove(name);
        striker.hold(name, "cut from catalog", Effect.NONE, millis, cut, heal);
      }
    }
  }

  private void http() throws Exception {
    striker.rest(1, 3);
    Backend backend =
        striker.pick(List.of(Backend.CATALOG, Backend.CATALOG, Backend.ACCOUNTS, Backend.RATES));
    HttpService service = fleet.service(backend);
    String name = backend.host();
    Effect down = Effect.BACKEND_DOWN;
    double millis = striker.length();
    switch (striker.random.nextInt(8)) {
      case 0, 1, 2 -> {
        int delayMs = striker.pick(List.of(BEARABLE_MS, 300, 1700, 2300, 60_000));
        Task slow = () -> service.delayMs = delayMs;
        Task mend = () -> service.delayMs = 1;
        Effect effect = delayMs == BEARABLE_MS ? Effect.NONE : down;
        striker.hold(name, "takes " + delayMs + " ms", effect, millis, slow, mend);
      }
      case 3, 4 -> {
        Manner manner =
            striker.pick(
                List.of(Manner.FAILING, Manner.STALLING, Manner.CUT_SHORT, Manner.DROPPING));
        Task mend = () -> service.manner = Manner.WELL;
        striker.hold(name, manner.name(), down, millis, () -> service.manner = manner, mend);
      }
      case 5 -> striker.hold(name, "closed", down, millis, service::close, service::listen);
      case 6 -> striker.during(name, "new epoch", down, service::newEpoch);
      default -> {
        Task silence = () -> service.feedSilent = true;
        Task mend = () -> service.feedSilent = false;
        striker.hold(name, "feed silent", Effect.NONE, millis, silence, mend);
      }
    }
  }

  private void redis() throws Exception {
    striker.rest(8, 20);
    switch (striker.random.nextInt(3)) {
      case 0 -> striker.end(fleet.redis, "KILL", Effect.BACKEND_DOWN, striker.length());
      case 1 -> striker.pause(fleet.redis, Effect.BACKEND_DOWN, striker.length());
      default -> {
        String type = striker.pick(List.of("normal", "pubsub"));
        Task kill = () -> fleet.redis("CLIENT KILL TYPE " + type);
        striker.during(fleet.redis.name, type + " connections killed", Effect.BACKEND_DOWN, kill);
      }
    }
  }

  /** Just past a fetch's lifetime, and seldom enough that each pause's excuse runs out. */
  private void pauseRedis() throws Exception {
    striker.rest(6, 9);
    striker.pause(fleet.redis, Effect.BACKEND_DOWN, 2700);
  }

  private void postgres() throws Exception {
    striker.rest(4, 10);
    Postgres postgres = fleet.postgres;
    double millis = striker.length();
    switch (striker.random.nextInt(5)) {
      case 0 -> striker.end(postgres.child, "QUIT", Effect.BACKEND_DOWN, millis);
      case 1 -> striker.pause(postgres.child, Effect.BACKEND_DOWN, millis);
      case 2 ->
          sql(
              "connections ended",
              Effect.BACKEND_DOWN,
              "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'cache'");
      // The second clause waits for every reader's lock, and new readers wait behind it.
      case 3 ->
          sql(
              "DDL",
              Effect.NONE,
              "ALTER TABLE orders SET (fillfactor = 90), ALTER body DROP DEFAULT");
      default ->
          sql(
              "open transaction",
              Effect.NONE,
              "INSERT INTO orders VALUES (0, ''); SELECT pg_sleep("
                  + millis / 1000
                  + "); DELETE FROM orders WHERE id = 0");
    }
  }

  private void sql(String what, Effect effect, String sql) throws Exception {
    striker.during(Backend.ORDERS.host(), what, effect, () -> fleet.postgres.must(sql));
  }

  /** Kills every server, controller and relay at once, and starts them all again under load. */
  static void blackout(Fleet fleet, History history, SplittableRandom seeds) throws Exception {
    var striker = new Striker(history, seeds);
    Threads.forEach(fleet.product(), child -> striker.end(child, "KILL", Effect.SERVER_DOWN, 1000))
        .run();
  }

  /** Buries the real changes among others, of keys that nobody reads, so that none hides a loss. */
  private void storm() throws Exception {
    striker.rest(8, 20);
    Backend backend = striker.pick(List.of(Backend.CATALOG, Backend.ACCOUNTS));
    double end = History.now() + striker.length();
    int distinct = striker.pick(List.of(100, 1_000_000));
    SplittableRandom random = striker.random.split();
    Task storm =
        () -> {
          for (double due = History.now(); due < end; due += 10) {
            Threads.sleep(due - History.now());
            var ranks = random.ints(STORM_KEYS_PER_SECOND / 100, 1, distinct + 1);
            fleet.service(backend).announce(ranks.map(rank -> backend.keys + rank));
          }
        };
    striker.during(backend.host(), "storm on " + distinct + " keys", Effect.NONE, storm);
  }
}
