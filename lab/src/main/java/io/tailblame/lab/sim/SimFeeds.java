package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.feed.Mirror;
import io.tailblame.cluster.feed.StandIns;
import io.tailblame.cluster.feed.StandIns.OpenedFeed;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.sim.SimTransport.Socket;
import io.tailblame.lab.sim.SimTransport.Way;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.source.ChangeFeed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The servers' way to the backends' feeds: direct, or through the relays if the scenario has any.
 * Relays, stand-ins and their readers are the shipping code, on {@link SimLink}s. Pools talk
 * through {@link SimCell}, so the servers' links here carry only feeds.
 */
final class SimFeeds {
  private static final String RELAY = "relay";
  private static final String SERVER = "server";
  private static final long COUNT_EVERY_NANOS = 1_000_000_000;
  private static final Protocol PEERS = new Protocol("peers", 1, 32 << 20);

  private final World world;
  private final List<SimBackend> backends;
  private final List<Relay> relays = new ArrayList<>();

  /** Where each server takes its peers' links. */
  private final List<Socket> servers = new ArrayList<>();

  /** For each backend, the processes that have its feed open as stand-ins. */
  private final Map<SimBackend, Set<Host>> standIns = new HashMap<>();

  private int mostStandIns;

  SimFeeds(World world, VirtualTime time, List<SimBackend> backends) {
    this.world = world;
    this.backends = backends;
    backends.forEach(backend -> standIns.put(backend, ConcurrentHashMap.newKeySet()));
    if (world.scenario.relays() > 0) {
      // Mirrors in one JVM share a budget of memory. On one machine they draw on it in a fixed
      // order.
      Host machine = time.newServer();
      for (int number = 0; number < world.scenario.relays(); number++) {
        relays.add(new Relay(machine, number));
      }
      time.observer().repeat(0, COUNT_EVERY_NANOS, this::countStandIns);
    }
  }

  /** Adds the next server's machine, before the run. */
  void add(Host machine) {
    servers.add(new Socket(machine));
  }

  /** Returns where a server's process that is starting gets each backend's feed. */
  Function<SimBackend, ChangeFeed> openedBy(int server, Host machine, Host process, long seed) {
    if (relays.isEmpty()) {
      return backend -> new SimFeed(world.timeline, process, backend);
    }
    SimTransport transport =
        new SimTransport(
            machine, process, Seeds.random(seed, "relays", 0), address -> way(server, address));
    FeedClient client =
        new FeedClient(transport, relays.stream().map(relay -> relay.address).toList());
    if (world.setup.allocator().pooling()) {
      joinStandIns(server, process, transport, client);
    }
    return backend -> client.feed(backend.spec.name());
  }

  /** An address has the number of its relay or server for a port. */
  private Way way(int server, Address to) {
    return to.host().equals(RELAY)
        ? relays.get(to.port()).wayFrom(server)
        : new Way(
            servers.get(to.port()), nanos -> world.timeline.reaches(server, to.port(), nanos));
  }

  private void joinStandIns(int server, Host process, SimTransport transport, FeedClient client) {
    StandIns own = new StandIns(client, Runnable::run);
    for (SimBackend backend : backends) {
      if (backend.spec.feed()) {
        var unused =
            own.add(
                new StandIns.Part(
                    backend.spec.name(),
                    "",
                    "",
                    /* readsAlways= */ false,
                    () -> open(process, backend),
                    state -> {}));
      }
    }
    String name = "server-" + server;
    LinkHandler handler = own.join(name, "zone-" + world.scenario.zoneOf(server));
    transport.listen(new Address(SERVER, server), PEERS, name, handler);
    transport.dial(
        IntStream.range(0, server).mapToObj(peer -> new Address(SERVER, peer)).toList(),
        PEERS,
        name,
        handler);
  }

  private OpenedFeed open(Host process, SimBackend backend) {
    Set<Host> readers = requireNonNull(standIns.get(backend));
    readers.add(process);
    return new OpenedFeed(
        new SimFeed(world.timeline, process, backend), () -> readers.remove(process));
  }

  private void countStandIns() {
    for (Set<Host> readers : standIns.values()) {
      readers.removeIf(Host::isDead);
      mostStandIns = Math.max(mostStandIns, readers.size());
    }
  }

  /** Returns the most stand-ins that have had one feed open at once. */
  int mostStandIns() {
    return mostStandIns;
  }

  /** One relay's place, and whichever run of its process is alive. */
  private final class Relay {
    final Address address;
    private final Host machine;
    private final int number;
    private final Socket socket;
    private @Nullable Host process;

    Relay(Host machine, int number) {
      this.machine = machine;
      this.number = number;
      address = new Address(RELAY, number);
      socket = new Socket(machine);
      machine.at(0, this::followTimeline);
      for (Effect effect : List.of(Effect.RELAYS_DOWN, Effect.RELAYS_HUNG)) {
        for (Spell spell : world.timeline.spells(effect)) {
          machine.at(
              spell.startNanos(), effect == Effect.RELAYS_DOWN ? this::kill : this::followTimeline);
          machine.at(spell.endNanos(), this::followTimeline);
        }
      }
    }

    Way wayFrom(int server) {
      return new Way(socket, nanos -> world.timeline.reachesShared(server, number, nanos));
    }

    private void kill() {
      if (process != null) {
        process.kill();
        process = null;
      }
    }

    /** Starts, freezes or wakes the process, as the time requires. */
    private void followTimeline() {
      if (process == null && !world.timeline.relaysDown(machine.nanos())) {
        process = start();
      }
      if (process != null) {
        process.setPaused(world.timeline.relaysHung(machine.nanos()));
      }
    }

    private Host start() {
      Host started = machine.spawn();
      SplittableRandom random = Seeds.random(world.scenario.seed(), "relay", number);
      Way own = new Way(socket, nanos -> true);
      FeedServer server =
          new FeedServer(new SimTransport(machine, started, random, any -> own), address);
      for (SimBackend backend : backends) {
        if (backend.spec.feed()) {
          String name = backend.spec.name();
          server.offer(
              name, Mirror.follow(name, new SimFeed(world.timeline, started, backend), started));
        }
      }
      return started;
    }
  }
}
