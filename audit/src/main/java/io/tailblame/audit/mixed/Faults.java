package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Postgres;
import io.tailblame.audit.ProcessFaults;
import io.tailblame.audit.ServiceFaults;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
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

  private interface Lane {
    void strike(Faults faults) throws Exception;
  }

  private final MixedFleet fleet;
  private final Striker striker;
  private final ProcessFaults processes;

  private Faults(MixedFleet fleet, Striker striker) {
    this.fleet = fleet;
    this.striker = striker;
    processes = new ProcessFaults(fleet, striker);
  }

  /** Returns once the time is up and the last fault has been undone. */
  static void run(
      MixedFleet fleet, History history, SplittableRandom seeds, int seconds, boolean pauseRedis)
      throws InterruptedException {
    List<Lane> lanes =
        List.of(
            lane -> lane.processes.server(fleet.servers.subList(0, 2)),
            lane -> lane.processes.server(fleet.servers.subList(2, 4)),
            lane -> lane.processes.controller(),
            lane -> lane.relay(fleet.relays.get(0)),
            lane -> lane.relay(fleet.relays.get(1)),
            Faults::http,
            pauseRedis ? Faults::pauseRedis : Faults::redis,
            Faults::postgres,
            Faults::storm);
    run(fleet, history, seeds, seconds, lanes);
  }

  /** The same faults of servers and backends, while both relays are away for most of the time. */
  static void runWithoutRelays(
      MixedFleet fleet, History history, SplittableRandom seeds, int seconds)
      throws InterruptedException {
    List<Lane> lanes =
        List.of(
            lane -> lane.processes.server(fleet.servers.subList(0, 2)),
            lane -> lane.processes.server(fleet.servers.subList(2, 4)),
            Faults::bothRelays,
            Faults::http,
            Faults::redis,
            Faults::postgres,
            Faults::storm);
    run(fleet, history, seeds, seconds, lanes);
  }

  private static void run(
      MixedFleet fleet, History history, SplittableRandom seeds, int seconds, List<Lane> lanes)
      throws InterruptedException {
    double end = History.now() + seconds * 1000.0;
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

  private void relay(Relay relay) throws Exception {
    String name = relay.child().name;
    Set<String> unanswered = fleet.service(Backend.CATALOG).unanswered;
    Task cut = () -> unanswered.add(name);
    Task heal = () -> unanswered.remove(name);
    processes.relay(
        relay, millis -> striker.hold(name, "cut from catalog", Effect.NONE, millis, cut, heal));
  }

  /** Each is killed or paused, and they come back at different times. */
  private void bothRelays() throws Exception {
    striker.rest(1, 7);
    List<Task> losses = new ArrayList<>();
    for (Relay relay : fleet.relays) {
      double millis = striker.random.nextDouble(10_000, 25_000);
      losses.add(
          striker.random.nextBoolean()
              ? () -> striker.end(relay.child(), "KILL", Effect.NONE, millis)
              : () -> striker.pause(relay.child(), Effect.NONE, millis));
    }
    Threads.runAll(losses);
  }

  private void http() throws Exception {
    striker.rest(1, 3);
    Backend backend =
        striker.pick(List.of(Backend.CATALOG, Backend.CATALOG, Backend.ACCOUNTS, Backend.RATES));

    double millis = striker.length();
    ServiceFaults.strike(
        striker,
        fleet.service(backend),
        backend.host(),
        millis,
        striker.random.nextInt(ServiceFaults.KINDS));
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
  static void blackout(MixedFleet fleet, History history, SplittableRandom seeds) throws Exception {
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
