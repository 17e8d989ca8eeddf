package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two zones run with bounds that differ and are edited, replicas that lag and feeds that fall
 * silent, or with no feed. No server may give a value 2 s after that value was dropped anywhere, or
 * after the server's feed named it. A server that is cut off from all others has 2 s from its
 * return, and what it holds meanwhile must reach nobody else.
 */
class ReplacedValuesSimulationTest {
  private static final List<String> FLEET = List.of("a1", "a2", "a3", "b1", "b2");
  private static final List<Integer> BOUND_SECONDS = List.of(2, 5, 60, 3600);
  private static final List<Integer> LAG_SECONDS = List.of(0, 1, 4, 20);
  private static final List<String> KEYS =
      IntStream.range(0, 60).mapToObj(n -> "{g" + n % 20 + "}" + n).toList();

  /** A feed that works has named a write by this much later. */
  private static final long NAMED_NANOS = 300 * MS;

  private Cell cell;
  private Origin origin;
  private boolean feed;
  private int judged;
  private long nextFaultNanos;
  private long splitUntilNanos;

  /** The server that no drop can reach, or else an empty name. */
  private String isolated = "";

  /** What falls due once that server is back. */
  private final List<Runnable> onReturn = new ArrayList<>();

  private final Map<String, Long> lagNanos = new HashMap<>();
  private final Map<String, Long> silentUntilNanos = new HashMap<>();

  /** For a server and a key, the time of the last write that its answers must reflect. */
  private final Map<List<String>, Long> dueNanos = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReplacedValueComesBack(int seed) {
    run(seed, server -> {});
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReplacedValueComesBackWhileServersRestartAndLinksFail(int seed) {
    run(seed, this::strike);
  }

  private void run(int seed, Consumer<Server> faults) {
    cell = new Cell(seed);
    origin = cell.addOrigin("prices");
    feed = seed % 2 == 0;
    FLEET.forEach(name -> start(name, Server.emptyStore()));
    cell.time.pass(3 * SECOND);

    for (int step = 0; step < 3000; step++) {
      String name = any(FLEET);
      faults.accept(cell.servers.get(name));
      Server server = cell.servers.get(name);
      switch (cell.random.nextInt(100)) {
        case 0, 1, 2 -> writeAndDrop(server, any(KEYS));
        case 3, 4, 5 -> writeAndName(any(KEYS));
        case 6 -> editBound(server);
        case 7 -> lagNanos.put(server.name, any(LAG_SECONDS) * SECOND);
        case 8 -> silenceFeed(server);
        default -> read(server, any(KEYS));
      }
      cell.time.pass(20 * MS);
    }

    assertThat(judged).isGreaterThan(2500);
  }

  private <T> T any(List<T> choices) {
    return choices.get(cell.random.nextInt(choices.size()));
  }

  private void start(String name, ArenaStore store) {
    Server server =
        cell.start(
            name,
            1,
            store,
            each ->
                each.withFeed(feed ? each.feed() : null)
                    .withSource(origin.replica(() -> lagNanos.getOrDefault(name, 0L))));
    editBound(server);
    server.placeAmong(FLEET);
  }

  /** Starts a fault at a server, unless the last fault is still being made up for. */
  private void strike(Server server) {
    if (cell.time.now() < nextFaultNanos) {
      return;
    }
    String name = server.name;
    long nanos = cell.random.nextLong(5 * SECOND);
    nextFaultNanos = cell.time.now() + nanos + SECOND;
    Wire one = cell.peerWire(name, any(FLEET));
    switch (cell.random.nextInt(8)) {
      case 0 -> restart(name, server.stop());
      case 1 -> restart(name, Server.emptyStore());
      case 2 -> one.lose(1);
      case 3 -> one.hold();
      case 4 -> one.delay(0, SECOND);
      default -> {
        isolated = name;
        splitUntilNanos = cell.time.now() + nanos + 2 * SECOND;
        switch (cell.random.nextInt(3)) {
          case 0 -> withWiresOf(name, Wire::hold);
          case 1 -> withWiresOf(name, wire -> wire.lose(1));
          default -> server.hearsNoDrops = true;
        }
      }
    }
    cell.time.after(
        nanos,
        () -> {
          withWiresOf(name, Wire::heal);
          server.hearsNoDrops = false;
          isolated = "";
          onReturn.forEach(Runnable::run);
          onReturn.clear();
        });
  }

  private void restart(String name, ArenaStore store) {
    start(name, store);
    silentUntilNanos.put(name, cell.time.now() + SECOND);
    cell.time.pass(SECOND); // It takes no lookup until it is ready.
  }

  private void withWiresOf(String name, Consumer<Wire> action) {
    for (String other : FLEET) {
      action.accept(cell.peerWire(name, other));
      action.accept(cell.peerWire(other, name));
    }
  }

  private void editBound(Server server) {
    server.engine.changeBackend(
        server.backend(origin).settings().withMaxStalenessNanos(any(BOUND_SECONDS) * SECOND));
  }

  private void silenceFeed(Server server) {
    if (silentUntilNanos.getOrDefault(server.name, 0L) < cell.time.now()) {
      long nanos = cell.random.nextLong(10 * SECOND);
      silentUntilNanos.put(server.name, cell.time.now() + nanos + 2 * SECOND);
      server.feedReplies.hold();
      cell.time.after(nanos, server.feedReplies::heal);
    }
  }

  private void writeAndDrop(Server server, String key) {
    origin.writeUnannounced(key);
    Key plain = Key.of(key);
    Key slice = Wildcards.slice(Wildcards.sliceOf(plain));
    Key drop =
        cell.random.nextInt(40) == 0
            ? Wildcards.EVERYTHING
            : any(List.of(plain, plain, Wildcards.groupOf(plain), slice));
    server.drop(origin, drop.toString());
    long writtenNanos = cell.time.now();
    for (String name : FLEET) {
      if (name.equals(isolated) == server.name.equals(isolated)) {
        fallsDue(name, key, writtenNanos);
      } else {
        onReturn.add(() -> fallsDue(name, key, writtenNanos));
      }
    }
  }

  private void writeAndName(String key) {
    origin.write(key);
    for (String name : FLEET) {
      if (feed && silentUntilNanos.getOrDefault(name, 0L) < cell.time.now()) {
        fallsDue(name, key, cell.time.now());
      }
    }
    cell.time.pass(NAMED_NANOS);
  }

  private void fallsDue(String server, String key, long writtenNanos) {
    cell.time.after(
        2 * SECOND, () -> dueNanos.merge(List.of(server, key), writtenNanos, Math::max));
  }

  private void read(Server server, String key) {
    long writtenNanos = dueNanos.getOrDefault(List.of(server.name, key), 0L);
    Read read = new Read(origin, key);
    read.mayPassItsBound = cell.time.now() < splitUntilNanos;
    server.send(List.of(read));
    cell.time.after(
        500 * MS,
        () -> {
          judged++;
          cell.require(
              origin.heldAfter(key, read.content, writtenNanos),
              "no replaced value comes back",
              server.name + " " + read);
        });
  }
}
