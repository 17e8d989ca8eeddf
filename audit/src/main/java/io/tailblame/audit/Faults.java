package io.tailblame.audit;

import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.Threads.Task;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The seeded faults. They run in lanes, each a thread that owns some targets and hits one at a
 * time, so faults of different lanes overlap. A seed fixes each lane's order, lengths and gaps.
 */
final class Faults {
  private interface Lane {
    void strike(Faults faults) throws Exception;
  }

  private final Fleet fleet;
  private final History history;
  private final SplittableRandom random;

  private Faults(Fleet fleet, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    this.random = random;
  }

  /** Returns once the time is up and the last fault has been undone. */
  static void run(Fleet fleet, History history, SplittableRandom seeds, int seconds)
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
            Faults::redis);
    List<Thread> threads = new ArrayList<>();
    for (Lane lane : lanes) {
      var faults = new Faults(fleet, history, seeds.split());
      threads.add(
          Threads.start(
              () -> {
                while (History.now() < end) {
                  lane.strike(faults);
                }
              }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void server(List<Server> servers) throws Exception {
    rest(1, 5);
    Server server = pick(servers);
    Child child = server.child();
    switch (random.nextInt(10)) {
      case 0 -> end(child, "KILL", Effect.SERVER_DOWN, length());
      case 1 -> end(child, "TERM", Effect.SERVER_DOWN, length());
      case 2 -> {
        Task wipe =
            () -> {
              child.end("KILL");
              Files.deleteIfExists(child.directory.resolve("state/policy"));
            };
        hold(child.name, "killed, disk lost", Effect.DISK_LOST, length(), wipe, child::restart);
      }
      case 3, 4 -> pause(child, Effect.SERVER_DOWN, length());
      case 5, 6 -> cut(child.name, "peers", List.of(server.peers()), Effect.NONE, length());
      case 7 -> cut(child.name, "relays", server.relays(), Effect.NONE, length());
      case 8 ->
          hold(child.name, "file edited", Effect.NONE, 1500, () -> Fleet.edit(child), () -> {});
      default -> cut(child.name, "controllers", server.controllers(), Effect.UNHEARD, length());
    }
  }

  private void controller() throws Exception {
    rest(4, 6);
    int index = fleet.leads(fleet.controllers.get(0)) ? 0 : 1;
    Child child = fleet.controllers.get(index).child();
    Child other = fleet.controllers.get(1 - index).child();
    switch (random.nextInt(5)) {
      case 0 -> end(child, "KILL", Effect.LEADER_DOWN, 6000);
      case 1 -> pause(child, Effect.LEADER_DOWN, 6000);
      case 2 -> pause(child, Effect.NONE, random.nextDouble(200, 3000));
      case 3 -> {
        Task killBoth =
            () -> {
              child.end("KILL");
              end(other, "KILL", Effect.NONE, 5000);
            };
        hold(child.name, "KILL", Effect.NONE, 0, killBoth, child::restart);
      }
      default -> {
        List<Link> links =
            fleet.servers.stream().map(server -> server.controllers().get(index)).toList();
        cut(child.name, "servers", links, Effect.LEADER_DOWN, 6000);
      }
    }
  }

  private void relay(Relay relay) throws Exception {
    rest(1, 6);
    switch (random.nextInt(3)) {
      case 0 -> end(relay.child(), "KILL", Effect.NONE, length());
      case 1 -> pause(relay.child(), Effect.NONE, length());
      default -> {
        String name = relay.child().name;
        Set<String> unanswered = fleet.service(Backend.CATALOG).unanswered;
        hold(
            name,
            "cut from catalog",
            Effect.NONE,
            length(),
            () -> unanswered.add(name),
            () -> unanswered.remove(name));
      }
    }
  }

  private void http() throws Exception {
    rest(1, 3);
    Backend backend =
        pick(List.of(Backend.CATALOG, Backend.CATALOG, Backend.ACCOUNTS, Backend.RATES));
    HttpService service = fleet.service(backend);
    String name = backend.host();
    Effect down = Effect.BACKEND_DOWN;
    switch (random.nextInt(6)) {
      case 0, 1, 2 -> {
        int delayMs = pick(List.of(30, 300, 1700, 60_000));
        Task slow = () -> service.delayMs = delayMs;
        hold(name, "takes " + delayMs + " ms", down, length(), slow, () -> service.delayMs = 1);
      }
      case 3 ->
          hold(
              name,
              "gives 500",
              down,
              length(),
              () -> service.failing = true,
              () -> service.failing = false);
      case 4 -> hold(name, "new epoch", down, 0, service::newEpoch, () -> {});
      default -> {
        Task silence = () -> service.feedSilent = true;
        hold(name, "feed silent", Effect.NONE, length(), silence, () -> service.feedSilent = false);
      }
    }
  }

  private void redis() throws Exception {
    rest(8, 20);
    if (random.nextBoolean()) {
      end(fleet.redis, "KILL", Effect.BACKEND_DOWN, length());
    } else {
      pause(fleet.redis, Effect.BACKEND_DOWN, length());
    }
  }

  private void end(Child child, String signal, Effect effect, double millis) throws Exception {
    hold(child.name, signal, effect, millis, () -> child.end(signal), child::restart);
  }

  private void pause(Child child, Effect effect, double millis) throws Exception {
    Task resume =
        () -> {
          child.signal("CONT");
          child.awaitAnswer();
        };
    hold(child.name, "STOP", effect, millis, () -> child.signal("STOP"), resume);
  }

  private void cut(String name, String from, List<Link> links, Effect effect, double millis)
      throws Exception {
    String what = pick(List.of("requests", "replies", "both"));
    var cut = new Link.Cut(!what.equals("replies"), !what.equals("requests"));
    Task begin = () -> links.forEach(link -> link.cuts.add(cut));
    Task heal = () -> links.forEach(link -> link.cuts.remove(cut));
    hold(name, "cut from " + from + " (" + what + ")", effect, millis, begin, heal);
  }

  private void hold(String target, String what, Effect effect, double millis, Task begin, Task undo)
      throws Exception {
    double from = History.now();
    begin.run();
    Threads.sleep(millis);
    undo.run();
    history.faults.add(new Fault(target, what, effect, from, History.now()));
  }

  /** Half are shorter than the 2 s lease, and half longer. */
  private double length() {
    return random.nextBoolean() ? random.nextDouble(100, 2000) : random.nextDouble(2000, 6000);
  }

  private void rest(int minSeconds, int maxSeconds) {
    Threads.sleep(1000 * random.nextDouble(minSeconds, maxSeconds));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
