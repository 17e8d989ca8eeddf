package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three cells of three servers. A server's cell is the first letter of its name. */
class FleetHomesTest {
  private static final List<String> NAMES =
      List.of("a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3");
  private static final String[] KEYS = keys("k");

  private final Cell fleet = new Cell(1);
  private final Time time = fleet.time;
  private final Origin origin = fleet.addOrigin("prices");

  FleetHomesTest() {
    NAMES.forEach(name -> fleet.start(name, settings -> settings).placeAmong(NAMES));
    time.pass(3 * SECOND);
  }

  @Test
  void aHerdAcrossTheFleetFetchesEachKeyOnce() {
    servers("").forEach(server -> server.fetchReplies.delay(80 * MS, 0));

    assertThat(read("", KEYS)).containsOnly("v0");
    assertThat(takeFetches("")).isEqualTo(KEYS.length);
  }

  @Test
  void eachCellFetchesItsPartAndTheOthersReadFromItsMemory() {
    read("a1", KEYS);
    assertThat(Stream.of("a", "b", "c").map(this::takeFetches))
        .allMatch(count -> count > KEYS.length / 6);

    assertThat(read("", KEYS)).containsOnly("v0");
    assertThat(takeFetches("")).isZero();
  }

  @Test
  void aFreshReadIsFetchedWhereItIsAsked() {
    read("", KEYS);
    Stream.of(KEYS).forEach(origin::writeUnannounced);

    List<Read> reads = Stream.of(KEYS).map(key -> server("a1").sendFresh(origin, key)).toList();
    time.pass(100 * MS);

    assertThat(reads).allMatch(read -> read.content.equals("v1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cut off"})
  void withOneCellGoneTheOtherTwoStillFetchEachKeyOnceAndPromptly(String fate) {
    switch (fate) {
      case "killed" -> servers("c").forEach(server -> server.host.kill());
      case "paused" -> servers("c").forEach(server -> server.host.pause());
      default -> around("c", wire -> wire.lose(1));
    }

    List<Read> reads = send("[ab]", KEYS);

    assertThat(reads).allMatch(read -> read.content.equals("v0") && read.tookNanos < 40 * MS);
    assertThat(takeFetches("")).isEqualTo(KEYS.length);
  }

  @Test
  void aDeadFleetHomesKeysAreStillFetchedOnce() {
    server("b1").host.kill();
    read("[ac]", keys("other"));
    takeFetches("");

    read("a1|b2", KEYS);

    assertThat(takeFetches("")).isEqualTo(KEYS.length);
  }

  @Test
  void serversThatEachKnowOnlySomeOfTheFleetDoNotWaitForEachOther() {
    Random random = new Random(1);
    for (Server server : servers("")) {
      server.placeAmong(NAMES.stream().filter(name -> random.nextInt(3) > 0).toList());
    }
    time.pass(SECOND);

    List<Read> reads = send("", KEYS);

    assertThat(reads).allMatch(read -> read.content.equals("v0") && read.tookNanos < 5 * MS);
    assertThat(takeFetches("")).isLessThanOrEqualTo(2 * KEYS.length);
  }

  @Test
  void aCellThatCannotReachTheBackendFailsNoOtherCellsLookupsForLong() {
    servers("c").forEach(server -> server.fetchRequests.lose(1));
    for (int round = 0; round < 4; round++) {
      read("[ab]", keys("early" + round));
    }

    assertThat(read("[ab]", KEYS)).containsOnly("v0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCellWhoseFetchesFailSlowlyOrComeLateSoonStopsFailingOthersLookups(boolean late) {
    sickenCellC(late);
    read("[ab]", keys("early"));

    for (int round = 0; round < 80; round++) {
      assertThat(read("[ab]", keys("round" + round))).containsOnly("v0");
    }

    servers("").forEach(server -> server.fetchReplies.heal());
    servers("").forEach(server -> server.refused = 0);
    time.pass(SECOND);
    read("", keys("trial"));
    takeFetches("");
    read("", keys("later"));
    assertThat(takeFetches("")).as("once each, and a few spot checks").isBetween(90, 96);
  }

  @Test
  @ExpectedToFail("a cell is avoided only once it has failed, and a second fetch does not fit")
  void aCellWhoseFetchesTurnLateFailsNoneOfOthersFirstLookups() {
    sickenCellC(/* late= */ true);

    assertThat(read("[ab]", KEYS)).containsOnly("v0");
  }

  /** Makes the backend slow for all, and then has cell c's fetches fail or come too late. */
  private void sickenCellC(boolean late) {
    servers("").forEach(server -> server.fetchReplies.delay(280 * MS, 0));
    read("", keys("usual"));
    for (Server sick : servers("c")) {
      sick.refused = late ? 0 : 1;
      sick.fetchReplies.delay((late ? 800 : 280) * MS, 0);
    }
  }

  @Test
  void aDropReachesEveryCellUnderALongerBoundWithNoFeed() {
    NAMES.forEach(
        name ->
            fleet
                .start(name, settings -> settings.withFeed(null).withMaxStalenessNanos(60 * SECOND))
                .placeAmong(NAMES));
    time.pass(3 * SECOND);
    read("", KEYS);

    writeAndDrop();
    time.pass(2 * SECOND);

    assertThat(read("", KEYS)).containsOnly("v1");
  }

  @Test
  void aDropDoesNotEchoBetweenCellsThatEachHaveASlowServer() {
    read("", KEYS);
    for (String cell : List.of("a", "b", "c")) {
      between(cell + "[12]", cell + "3", wire -> wire.delay(350 * MS, 0));
    }

    server("a1").drop(origin, "{group}*");
    time.pass(10 * SECOND);

    assertLinksBetweenCellsAreQuiet();
  }

  @Test
  void aDropReachesEveryCellAndThenTheLinksAreQuiet() {
    read("", KEYS);
    writeAndDrop();
    time.pass(2 * SECOND);
    assertNoOldValueComesBack();

    assertLinksBetweenCellsAreQuiet();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stays", "crashes", "restarts"})
  void aCellThatWasCutOffHearsOfADropWhateverBecomesOfTheDropper(String dropper) {
    read("", KEYS);
    around("b", wire -> wire.lose(1));
    writeAndDrop();
    time.pass(2 * SECOND);
    if (dropper.equals("crashes")) {
      fleet.start("a1", settings -> settings).placeAmong(NAMES);
    } else if (dropper.equals("restarts")) {
      for (Server old : servers("a")) {
        fleet.start(old.name, 1, old.stop(), settings -> settings).placeAmong(NAMES);
      }
    }
    time.pass(8 * SECOND);

    around("b", Wire::heal);
    time.pass(3 * SECOND);

    assertNoOldValueComesBack();
  }

  @Test
  void aDropReachesACellThatItsServerHasNeverHeardFrom() {
    read("", KEYS);
    between("a1", "b", wire -> wire.lose(1));
    fleet.start("a1", settings -> settings).placeAmong(NAMES);
    time.pass(3 * SECOND);

    writeAndDrop();
    time.pass(3 * SECOND);

    assertNoOldValueComesBack();
  }

  @Test
  void aCellIsNotAskedForABackendThatItDoesNotHave() {
    Origin local = fleet.addOrigin("local");
    servers("a").forEach(server -> server.add(local, settings -> settings));
    time.pass(2 * SECOND);
    servers("").forEach(server -> server.framesToOtherCells = 0);

    List<Read> reads = server("a1").send(local, KEYS);
    time.pass(100 * MS);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(servers("")).allMatch(server -> server.framesToOtherCells == 0);

    servers("b").forEach(server -> server.add(local, settings -> settings));
    servers("").forEach(server -> server.placeAmong(NAMES));
    time.pass(2 * SECOND);
    server("a1").send(local, keys("later"));
    time.pass(100 * MS);
    assertThat(takeFetches("b")).isPositive();
  }

  @Test
  void aCellThatLeftTheMapForMinutesHearsOfTheDropsThatItMissed() {
    read("", KEYS);
    around("c", wire -> wire.lose(1));
    servers("[ab]").forEach(server -> server.placeAmong(NAMES.subList(0, 6)));
    writeAndDrop();
    time.pass(180 * SECOND);

    around("c", Wire::heal);
    servers("").forEach(server -> server.placeAmong(NAMES));
    time.pass(3 * SECOND);

    assertNoOldValueComesBack();
  }

  @Test
  void aCellThatRanAloneForMinutesUndoesNoDropWhenItJoins() {
    List<String> mapped = NAMES.subList(0, 6);
    for (String name : NAMES) {
      fleet
          .start(name, settings -> settings)
          .placeAmong(mapped.contains(name) ? mapped : NAMES.subList(6, 9));
    }
    time.pass(3 * SECOND);
    read("", KEYS);
    writeAndDrop();
    time.pass(90 * SECOND);

    servers("").forEach(server -> server.placeAmong(NAMES));
    time.pass(3 * SECOND);

    assertNoOldValueComesBack();
  }

  @Test
  void aDropReachesACellThroughAThird() {
    read("", KEYS);
    between("a", "b", wire -> wire.lose(1));
    writeAndDrop();
    time.pass(5 * SECOND);
    lookUpUnjudged("c");
    assertThat(server("c1").peek(origin, KEYS)).containsOnly("v1");
    assertThat(read("b", KEYS)).containsOnly("v1");

    between("a", "b", Wire::heal);
    time.pass(3 * SECOND);

    assertNoOldValueComesBack();
  }

  @Test
  void aCellThatMissedMoreDropsThanAreRememberedGivesUpItsEntries() {
    read("", KEYS);
    around("b", wire -> wire.lose(1));
    writeAndDrop();
    for (int i = 0; i < 70_000; i++) {
      server("a1").drop(origin, "bulk" + i);
      time.pass(MS / 10);
    }
    time.pass(SECOND);

    around("b", Wire::heal);
    time.pass(4 * SECOND);

    assertNoOldValueComesBack();
  }

  static LongStream seeds() {
    return CellSimulationTest.seeds();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noDropIsUndoneOnceSeededFaultsBetweenCellsHaveEnded(long seed) {
    Random random = new Random(seed);
    for (String key : Arrays.copyOf(KEYS, 30)) {
      Server any = server(NAMES.get(random.nextInt(NAMES.size())));
      String cell = any.name.substring(0, 1);
      String other = "[^" + cell + "]" + (random.nextBoolean() ? "" : 1 + random.nextInt(3));
      long forNanos = random.nextLong(4 * SECOND);
      switch (random.nextInt(5)) {
        case 0 -> between(cell, other, wire -> wire.lose(1));
        case 1 -> between(any.name, other, wire -> wire.lose(random.nextDouble()));
        case 2 -> between(cell, other, wire -> wire.delay(0, forNanos / 4));
        case 3 -> between(cell, other, Wire::hold);
        default ->
            any.placeAmong(
                NAMES.stream()
                    .filter(name -> name.startsWith(cell) || random.nextBoolean())
                    .toList());
      }
      time.after(
          forNanos,
          () -> {
            around(cell, Wire::heal);
            any.placeAmong(NAMES);
          });
      lookUpUnjudged("");
      origin.writeUnannounced(key);
      server(NAMES.get(random.nextInt(NAMES.size()))).drop(origin, key);
    }
    for (int round = 0; round < 16; round++) {
      lookUpUnjudged("");
    }

    assertThat(read("", Arrays.copyOf(KEYS, 30))).containsOnly("v1");
  }

  @Test
  void aFeedThatOneCellCatchesIsBelievedByNone() {
    for (int round = 0; round < 400 && servers("").stream().noneMatch(this::disbelieves); round++) {
      lookUpUnjudged("a");
      if (round == 1) {
        Stream.of(KEYS).forEach(origin::writeUnannounced);
      }
    }
    time.pass(2 * SECOND);

    assertThat(servers("")).allMatch(this::disbelieves);
  }

  private boolean disbelieves(Server server) {
    return server
        .engine
        .measure()
        .backends()
        .get(origin.name)
        .conditions()
        .containsKey(Condition.FEED_NOT_BELIEVED);
  }

  /** Only a stray ping may cross a link, unless it is one of the few in the tree of drops. */
  private void assertLinksBetweenCellsAreQuiet() {
    for (Server server : servers("")) {
      server.framesToOtherCells = 0;
      server.probesToOtherCells.clear();
    }
    time.pass(5 * SECOND);
    assertThat(servers("")).extracting(server -> server.framesToOtherCells).containsOnly(0);
    List<Integer> eachWay =
        servers("").stream()
            .flatMap(server -> server.probesToOtherCells.values().stream())
            .toList();
    assertThat(eachWay).allMatch(probes -> probes <= 5 * 9);
    assertThat(eachWay).filteredOn(probes -> probes > 2).hasSizeLessThan(2 * NAMES.size());
  }

  private void assertNoOldValueComesBack() {
    assertThat(read("", KEYS)).containsOnly("v1");
    time.pass(5 * SECOND);
    assertThat(read("", KEYS)).containsOnly("v1");
    assertThat(servers("")).as("no spot check did the drop's work").noneMatch(this::disbelieves);
  }

  private void writeAndDrop() {
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      server("a1").drop(origin, key);
    }
  }

  private void around(String cell, Consumer<Wire> change) {
    between(cell, "[^" + cell + "]", change);
  }

  private void between(String some, String others, Consumer<Wire> change) {
    for (Server one : servers(some)) {
      for (Server other : servers(others)) {
        change.accept(fleet.peerWire(one.name, other.name));
        change.accept(fleet.peerWire(other.name, one.name));
      }
    }
  }

  private List<String> read(String readers, String... keys) {
    return send(readers, keys).stream().map(read -> read.content).toList();
  }

  private List<Read> send(String readers, String... keys) {
    List<Read> reads = new ArrayList<>();
    servers(readers).forEach(server -> reads.addAll(server.send(origin, keys)));
    time.pass(500 * MS);
    return reads;
  }

  /** Looks up keys whose old values the test expects to be served. */
  private void lookUpUnjudged(String readers) {
    for (Server server : servers(readers)) {
      Round round = server.engine.openPage().round();
      Stream.of(KEYS)
          .forEach(key -> round.lookup(server.backend(origin), Key.of(key), ValueSink.DISCARD));
      round.send(() -> {});
    }
    time.pass(500 * MS);
  }

  private int takeFetches(String names) {
    int fetches = servers(names).stream().mapToInt(server -> server.fetches).sum();
    servers(names).forEach(server -> server.fetches = 0);
    return fetches;
  }

  private Server server(String name) {
    return fleet.servers.get(name);
  }

  /** Returns the servers whose names start with this pattern. */
  private List<Server> servers(String start) {
    return NAMES.stream()
        .filter(name -> name.matches("(" + start + ").*"))
        .map(this::server)
        .toList();
  }

  private static String[] keys(String prefix) {
    return IntStream.range(0, 90).mapToObj(rank -> prefix + "-" + rank).toArray(String[]::new);
  }
}
