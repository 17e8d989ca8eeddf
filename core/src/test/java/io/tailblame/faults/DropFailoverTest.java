package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Round;
import io.tailblame.internal.peer.MessageKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A drop is made just as many of the servers that would carry it fall silent. */
class DropFailoverTest {
  private final Cell fleet = new Cell(1);
  private final Time time = fleet.time;
  private final Origin origin = fleet.addOrigin("prices");

  /** Is in the tree's order. */
  private final List<Server> servers = new ArrayList<>();

  private int frames;

  private void start(int count, int cells) {
    List<String> names =
        IntStream.range(0, count)
            .mapToObj(nth -> (char) ('a' + nth % cells) + "" + nth)
            .sorted(comparingLong(DropFailoverTest::rankOf))
            .toList();
    for (String name : names) {
      Server server = fleet.start(name, UnaryOperator.identity());
      server.placeAmong(names);
      server.tap = frame -> frames += MessageKind.of(frame[0]) == MessageKind.DROP ? 1 : 0;
      servers.add(server);
    }
    time.pass(3 * SECOND);
    last().drop(origin, "first");
    time.pass(2 * SECOND);
  }

  private static long rankOf(String name) {
    long bits = name.hashCode() * 0x9E3779B97F4A7C15L;
    return (bits ^ (bits >>> Integer.SIZE)) * 0xBF58476D1CE4E5B9L;
  }

  private Server last() {
    return servers.get(servers.size() - 1);
  }

  private void cut(Server one, Server other) {
    fleet.peerWire(one.name, other.name).lose(1);
    fleet.peerWire(other.name, one.name).lose(1);
  }

  private void assertAllHearWithin(Server dropper, long nanos) {
    dropper.drop(origin, "k");
    time.pass(nanos);
    assertThat(servers.stream().filter(it -> it.pool.dropPosition() < 2).map(it -> it.name))
        .isEmpty();
  }

  @ParameterizedTest(name = "{0} of 30, in {1} cells")
  @CsvSource({"2, 1, 800", "6, 1, 800", "20, 1, 1050", "6, 3, 800", "20, 3, 1050"})
  void theFirstServersOfTheOrderMayAllStall(int paused, int cells, int millis) {
    start(30, cells);

    servers.subList(0, paused).forEach(server -> server.host.pause());
    servers.subList(0, paused).clear();

    assertAllHearWithin(last(), millis * MS);
  }

  @ParameterizedTest(name = "in {0} cells, the drop is its own: {1}")
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void aServerMayBeCutFromAllItsPeersButOne(int cells, boolean drops) {
    start(30, cells);
    Server lonely = servers.get(20);

    servers.subList(0, 29).forEach(server -> cut(lonely, server));

    assertAllHearWithin(drops ? lonely : servers.get(10), 1050 * MS);
  }

  @Test
  void aServerOfALargeFleetMayBeCutFromAllItsPeersButOne() {
    start(260, 26);
    Server lonely = servers.get(200);

    servers.subList(0, 259).forEach(server -> cut(lonely, server));
    lonely.drop(origin, "its own");
    servers.get(10).drop(origin, "another's");
    time.pass(1500 * MS);

    assertThat(servers.stream().filter(it -> it.pool.dropPosition() < 3).map(it -> it.name))
        .isEmpty();
  }

  @ParameterizedTest(name = "it is the root: {0}, and its links have closed: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aHeadInAZoneOfSeveralCellsMayReachOnlyItsOwnCell(boolean isRoot, boolean closed) {
    start(72, 6);
    servers.forEach(server -> placeInOneZone(server, servers));
    time.pass(3 * SECOND);
    List<Server> heads = servers.stream().filter(it -> cellOf(it).get(0) == it).toList();
    Server head = heads.get(isRoot ? 0 : heads.size() - 1);
    List<Server> cell = cellOf(head);
    List<Server> rest = servers.stream().filter(it -> !cell.contains(it)).toList();

    rest.forEach(server -> cut(head, server));
    if (closed) {
      placeInOneZone(head, cell);
      List<Server> others = servers.stream().filter(it -> it != head).toList();
      rest.forEach(server -> placeInOneZone(server, others));
      time.pass(3 * SECOND);
    }

    // Peers' turns repair so many streams only slowly.
    servers.forEach(server -> server.drop(origin, server.name));
    time.pass(1400 * MS);

    assertThat(servers.stream().map(it -> it.pool.dropPosition())).containsOnly(73L);
  }

  private List<Server> cellOf(Server server) {
    return servers.stream().filter(it -> it.name.charAt(0) == server.name.charAt(0)).toList();
  }

  private void placeInOneZone(Server server, List<Server> linked) {
    List<String> cell = cellOf(server).stream().map(it -> it.name).toList();
    Map<String, String> others = new HashMap<>();
    linked.stream().filter(it -> !cell.contains(it.name)).forEach(it -> others.put(it.name, "z"));
    server.pool.setMembers(cell, "z", others);
  }

  @Test
  @ExpectedToFail(
      value = "Only the first few servers of a cell look beyond it",
      withExceptions = AssertionError.class)
  void aCellMayReachTheFleetOnlyThroughItsLastServer() {
    start(90, 3);
    List<Server> cell = cellOf(last());
    List<Server> rest = servers.stream().filter(it -> !cell.contains(it)).toList();

    cell.forEach(inside -> rest.subList(0, 59).forEach(server -> cut(inside, server)));
    cell.subList(0, 29).forEach(inside -> cut(inside, rest.get(59)));

    assertAllHearWithin(rest.get(10), 1500 * MS);
  }

  @Test
  void aStallOfTheWholeNetworkCostsEachPairAFewFrames() {
    start(60, 6);
    List<Wire> wires =
        servers.stream()
            .flatMap(one -> servers.stream().map(other -> fleet.peerWire(one.name, other.name)))
            .toList();
    frames = 0;

    wires.forEach(Wire::hold);
    time.pass(1200 * MS);
    wires.forEach(Wire::heal);
    time.pass(3 * SECOND);

    assertThat(frames).isLessThan(6 * wires.size());
  }

  @Test
  void aLostZoneSetsOffNoStorm() {
    start(60, 3);
    String zone = servers.get(0).name.substring(0, 1);
    List<Server> lost = servers.stream().filter(it -> it.name.startsWith(zone)).toList();
    servers.removeAll(lost);
    frames = 0;
    time.pass(3 * SECOND);
    int atRest = frames;

    lost.forEach(inside -> servers.forEach(server -> cut(inside, server)));
    frames = 0;
    time.pass(3 * SECOND);

    assertThat(frames).isLessThan(atRest * 5 / 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{g}k", "{g}*"})
  void aLongPageHeedsADropThatArrivesWhileItWaits(String dropped) {
    start(2, 1);
    Server reader = servers.get(0);
    reader.send(origin, "{g}k", "other");
    time.pass(SECOND);
    fleet.peerWire(last().name, reader.name).delay(900 * MS, 0);
    long droppedNanos = reader.host.nanos();
    last().drop(origin, dropped);
    time.pass(850 * MS);
    Round withIt = longRoundThatHits(reader, "{g}k");
    Round without = longRoundThatHits(reader, "other");
    LongSupplier ofQueuedReply = withIt.freshUntil();
    long endsNanos = reader.host.nanos() + 1500 * MS;

    time.pass(100 * MS);

    assertThat(withIt.freshUntilNanos() - droppedNanos).isBetween(1500 * MS, 2 * SECOND);
    assertThat(ofQueuedReply.getAsLong()).isEqualTo(withIt.freshUntilNanos());
    assertThat(without.freshUntilNanos()).isGreaterThanOrEqualTo(endsNanos);
  }

  @ParameterizedTest(name = "held up for {0} ms")
  @CsvSource({"0, 1500", "900, 900"})
  void aLongPageHeedsADropThatWasHeldUpOnItsWayFromTheLastRelease(int heldUp, int millisLeft) {
    start(1, 1);
    Server reader = last();
    reader.send(origin, "k");
    reader.pool.setMembers(List.of(reader.name, "old"));
    time.pass(SECOND);
    ByteBuffer ping = ByteBuffer.allocate(36).put((byte) 0).putLong(time.now());
    reader.pool.receive("old", ping.putLong(1).put((byte) 1).put(34, (byte) 5).clear());
    ByteBuffer drop = ByteBuffer.allocate(68).put((byte) 10).putLong(0).put((byte) 1);
    drop.putLong(time.now()).putLong(Key.of(origin.name).hash()).putLong(7);
    drop.position(51).putInt(1).putShort((short) 1).put((byte) 'k');
    time.pass(heldUp * MS);
    Round round = longRoundThatHits(reader, "k");

    reader.pool.receive("old", drop.clear());

    long leftNanos = Math.min(round.freshUntilNanos() - reader.host.nanos(), 1500 * MS);
    assertThat(leftNanos).isBetween((millisLeft - 100) * MS, millisLeft * MS);
  }

  private Round longRoundThatHits(Server server, String key) {
    Round round = server.engine.openPage().round(1500 * MS);
    assertThat(round.lookup(server.backend(origin), Key.of(key), new HeapSink())).isNull();
    return round;
  }
}
