package io.tailblame.audit;

import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Threads.Step;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Seeded faults of a fleet's own processes. Each method rests, strikes once, and undoes that. */
public final class ProcessFaults {
  private final Fleet fleet;
  private final Striker striker;

  public ProcessFaults(Fleet fleet, Striker striker) {
    this.fleet = fleet;
    this.striker = striker;
  }

  public void server(List<Server> servers) throws Exception {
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
      case 7 -> striker.cut(name, "relays", server.relays(), Effect.FEED_CUT, millis);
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

  public void controller() throws Exception {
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

  /** {@code cutOff} keeps the relay from a feed for that many milliseconds. */
  public void relay(Relay relay, Step<Double> cutOff) throws Exception {
    striker.rest(1, 6);
    double millis = striker.length();
    switch (striker.random.nextInt(3)) {
      case 0 -> striker.end(relay.child(), "KILL", Effect.NONE, millis);
      case 1 -> striker.pause(relay.child(), Effect.NONE, millis);
      default -> cutOff.run(millis);
    }
  }
}
