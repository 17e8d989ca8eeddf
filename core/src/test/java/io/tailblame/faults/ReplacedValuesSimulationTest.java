package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Wildcards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two zones run with bounds that differ and are edited, replicas that lag and feeds that fall
 * silent, or with no feed. No server may give a value 2 s after that value was dropped anywhere, or
 * after the server's feed named it.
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
  private int judged;
  private final Map<String, Long> lagNanos = new HashMap<>();
  private final Map<String, Long> silentUntilNanos = new HashMap<>();

  /** For a server and a key, the time of the last write that its answers must reflect. */
  private final Map<List<String>, Long> dueNanos = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReplacedValueComesBack(int seed) {
    cell = new Cell(seed);
    origin = cell.addOrigin("prices");
    boolean feed = seed % 2 == 0;
    FLEET.forEach(name -> start(name, feed));
    cell.time.pass(3 * SECOND);

    for (int step = 0; step < 3000; step++) {
      Server server = cell.servers.get(any(FLEET));
      switch (cell.random.nextInt(100)) {
        case 0, 1, 2 -> writeAndDrop(server, any(KEYS));
        case 3, 4, 5 -> writeAndName(any(KEYS), feed);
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

  private void start(String name, boolean feed) {
    Server server =
        cell.start(
            name,
            each ->
                each.withFeed(feed ? each.feed() : null)
                    .withSource(origin.replica(() -> lagNanos.getOrDefault(name, 0L))));
    editBound(server);
    server.placeAmong(FLEET);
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
    FLEET.forEach(name -> fallsDue(name, key));
  }

  private void writeAndName(String key, boolean feed) {
    origin.write(key);
    for (String name : FLEET) {
      if (feed && silentUntilNanos.getOrDefault(name, 0L) < cell.time.now()) {
        fallsDue(name, key);
      }
    }
    cell.time.pass(NAMED_NANOS);
  }

  private void fallsDue(String server, String key) {
    long writtenNanos = cell.time.now();
    cell.time.after(2 * SECOND, () -> dueNanos.put(List.of(server, key), writtenNanos));
  }

  private void read(Server server, String key) {
    long writtenNanos = dueNanos.getOrDefault(List.of(server.name, key), 0L);
    Read read = server.send(origin, key).get(0);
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
