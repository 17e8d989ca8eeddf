package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.peer.MessageKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops in a fleet of three cells, which is too large for each server to deal with every other. */
class DropTreeTest {
  private static final int SERVERS = 27;
  private static final String[] KEYS = keys("k", 12);

  private final Cell fleet = new Cell(1);
  private final Time time = fleet.time;
  private final Origin origin = fleet.addOrigin("prices");
  private final List<String> names = new ArrayList<>();

  /** The frames about drops that each server has sent. */
  private final Map<String, Integer> frames = new HashMap<>();

  private int verdictFrames;
  private int dropped;

  private static String[] keys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(rank -> prefix + rank).toArray(String[]::new);
  }

  @BeforeEach
  void startAndFill() {
    IntStream.range(0, SERVERS).forEach(nth -> names.add("abc".charAt(nth % 3) + "" + nth));
    names.forEach(this::start);
    time.pass(3 * SECOND);
    fleet.servers.values().forEach(server -> server.send(origin, KEYS));
    frames.clear();
    time.pass(2 * SECOND);
  }

  private Server start(String name) {
    Server server = fleet.start(name, UnaryOperator.identity());
    server.placeAmong(names);
    server.tap =
        frame -> {
          MessageKind kind = MessageKind.of(frame[0]);
          verdictFrames += kind == MessageKind.SPOT_CHECK ? 1 : 0;
          if (kind == MessageKind.DROP || kind == MessageKind.DROPS_HEARD) {
            frames.merge(name, 1, Integer::sum);
          }
        };
    return server;
  }

  @Test
  void anIdleServerSendsAFewFramesASecond() {
    dropEverywhere(500);
    time.pass(15 * SECOND);
    frames.clear();

    time.pass(5 * SECOND);

    assertThat(meanFrames() / 5).isLessThan(12);
  }

  @Test
  void dropsFromEveryServerShareFrames() {
    frames.clear();

    dropEverywhere(1000);

    // Each drop also costs four frames between its own server and two witnesses.
    assertThat(meanFrames() - 4.0 * 1000 / SERVERS).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "paused", "killed"})
  void pagesKeepThePoolWhileDropsFlowThoughTheRootIs(String fate) {
    Server root = fleet.servers.get(busiest(0));
    String[] others = keys("o", 300);
    dropEverywhere(300);
    strike(root, fate);
    List<Server> readers = living();
    readers.get(0).send(origin, others);
    dropEverywhere(100);
    readers.get(0).send(origin, others);
    dropEverywhere(100);
    int before = fetches();

    for (Server reader : readers.subList(1, 21)) {
      reader.send(origin, others);
      dropEverywhere(100);
    }

    assertThat(fetches() - before).isLessThan(3);
  }

  @ParameterizedTest
  @CsvSource({"0, paused", "0, killed", "0, deaf", "0, mute", "1, paused", "2, deaf"})
  void noHeadOrRootHoldsUpADrop(int rank, String fate) {
    Server struck = fleet.servers.get(busiest(rank));
    dropEverywhere(100);

    strike(struck, fate);

    assertDropsHoldInTime();
  }

  @Test
  void theHeadsOfAllCellsMayStallTogether() {
    List<String> heads = List.of(busiest(0), busiest(1), busiest(2));
    assertThat(heads).extracting(name -> name.charAt(0)).doesNotHaveDuplicates();

    heads.forEach(name -> strike(fleet.servers.get(name), "paused"));

    assertDropsHoldInTime();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void aZoneThatIsCutOffHoldsUpNoDropAndHearsOnItsReturn(String zone) {
    List<String> lost = names.stream().filter(name -> name.startsWith(zone)).toList();
    names.removeAll(lost);
    List<Wire> wires = new ArrayList<>();
    for (String inside : lost) {
      names.forEach(name -> wires.add(fleet.peerWire(name, inside)));
      names.forEach(name -> wires.add(fleet.peerWire(inside, name)));
    }
    wires.forEach(wire -> wire.lose(1));
    assertDropsHoldInTime();
    dropEverywhere(500);
    time.pass(2 * SECOND);

    wires.forEach(Wire::heal);
    names.addAll(lost);

    assertNoOldValueAfter(1500 * MS);
  }

  @ParameterizedTest
  @CsvSource({"a, b", "a, c", "b, c"})
  void twoZonesThatCannotReachEachOtherStayJoinedThroughTheThird(String one, String other) {
    for (String name : names) {
      String hidden = name.startsWith(one) ? other : name.startsWith(other) ? one : "none";
      List<String> seen = names.stream().filter(each -> !each.startsWith(hidden)).toList();
      fleet.servers.get(name).placeAmong(seen);
    }
    time.pass(3 * SECOND);
    for (int nth = 0; nth < KEYS.length; nth++) {
      living().get(nth).drop(origin, KEYS[nth]);
    }

    time.pass(150 * MS);

    assertThat(living()).allMatch(server -> server.pool.dropPosition() == KEYS.length);
  }

  @Test
  void aDropIsConfirmedByAnotherZoneThoughItsWitnessHasStalled() {
    List<Boolean> confirmed = new ArrayList<>();
    names.stream()
        .filter(name -> name.startsWith("b"))
        .forEach(name -> fleet.servers.get(name).host.pause());

    for (Server server : living().stream().filter(it -> it.name.startsWith("a")).toList()) {
      server.drop(origin, server.name);
      server.engine.confirmDrops(confirmed::add);
    }
    time.pass(100 * MS);

    assertThat(confirmed).hasSize(SERVERS / 3).containsOnly(true);
  }

  @Test
  void everyPeerShowsThatItHasHeardWhenThatIsAsked() {
    List.of("stock", "reviews").forEach(name -> addAndDropEverywhere(fleet.addOrigin(name)));
    Server asker = living().get(0);
    asker.drop(origin, KEYS[0]);
    long position = asker.pool.dropPosition();

    assertThat(asker.pool.haveHeardDrops(position)).containsValue(false);
    time.pass(SECOND);

    assertThat(asker.pool.haveHeardDrops(position)).hasSize(SERVERS - 1).doesNotContainValue(false);
  }

  @Test
  void aNewServerIsNotOfferedEveryStreamByEveryPeer() {
    List.of("s1", "s2", "s3", "s4").forEach(name -> addAndDropEverywhere(fleet.addOrigin(name)));
    time.pass(15 * SECOND);
    List<byte[]> sent = new ArrayList<>();
    fleet.servers.values().forEach(server -> server.tap = sent::add);

    names.add("a-new");
    Server newcomer = start("a-new");
    fleet.servers.values().forEach(server -> server.placeAmong(names));
    time.pass(3 * SECOND);

    assertThat(newcomer.pool.dropPosition()).isEqualTo(4L * SERVERS);
    assertThat(sent).filteredOn(frame -> frame.length > 4 * SERVERS * 20).hasSizeLessThan(8);
  }

  @Test
  void aVerdictReachesEveryServerInAFewFramesEach() {
    List.of(KEYS).forEach(origin::writeUnannounced);
    living().get(0).accusesFeeds = true;
    time.pass(500 * MS);
    living().get(0).accusesFeeds = false;
    verdictFrames = 0;

    assertNoOldValueAfter(2 * SECOND);

    assertThat(verdictFrames / 2.0 / SERVERS).isLessThan(10);
  }

  private void addAndDropEverywhere(Origin other) {
    fleet.servers.values().forEach(server -> server.add(other, UnaryOperator.identity()));
    fleet.servers.values().forEach(server -> server.drop(other, server.name));
  }

  /** At rest, only the servers that others follow send many frames. */
  private String busiest(int rank) {
    return names.stream().sorted(comparingInt(name -> -frames.get(name))).toList().get(rank);
  }

  private void strike(Server server, String fate) {
    switch (fate) {
      case "paused" -> server.host.pause();
      case "killed" -> server.host.kill();
      case "deaf" -> names.forEach(name -> fleet.peerWire(name, server.name).lose(1));
      case "mute" -> names.forEach(name -> fleet.peerWire(server.name, name).lose(1));
      default -> {
        return;
      }
    }
    names.remove(server.name);
  }

  private List<Server> living() {
    return names.stream().map(fleet.servers::get).toList();
  }

  /** Drops one cold key each millisecond, on the servers in turn. */
  private void dropEverywhere(int millis) {
    List<Server> servers = living();
    for (int step = 0; step < millis; step++) {
      servers.get(dropped % servers.size()).drop(origin, "cold" + dropped++);
      time.pass(MS);
    }
  }

  private void assertDropsHoldInTime() {
    List<Server> servers = living();
    assertThat(servers).allMatch(server -> server.peek(origin, KEYS).contains("v0"));
    for (int nth = 0; nth < KEYS.length; nth++) {
      origin.writeUnannounced(KEYS[nth]);
      servers.get(nth).drop(origin, KEYS[nth]);
    }
    assertNoOldValueAfter(1500 * MS);
  }

  /** A lookup that is sent 1.5 s after a drop may be answered as the 2 s end. */
  private void assertNoOldValueAfter(long nanos) {
    time.pass(nanos);
    for (Server server : living()) {
      assertThat(server.peek(origin, KEYS)).as(server.name).doesNotContain("v0");
    }
  }

  private double meanFrames() {
    return frames.values().stream().mapToInt(count -> count).sum() / (double) SERVERS;
  }

  private int fetches() {
    return fleet.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }
}
