package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.ForwardingSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops on a1 reach every server that has a backend of that name. A first letter names a cell. */
class DropDeliveryTest {
  private static final String[] KEYS =
      IntStream.range(0, 50).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private final Cell fleet = new Cell(1);
  private final Time time = fleet.time;
  private final Origin origin = fleet.addOrigin("prices");
  private final List<Boolean> confirmed = new ArrayList<>();
  private List<String> names;

  private static BackendSettings withNewDataset(BackendSettings settings) {
    return settings.withSource(
        new ForwardingSource(settings.source()) {
          @Override
          public String dataset() {
            return "another URL";
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"b1", "b2"})
  void aServerThatLacksTheBackendPassesDropsOn(String lacking) {
    start("a1", "b1", "b2", "b3");
    server(lacking).engine.removeBackend(origin.name);
    names.stream()
        .filter(name -> !name.equals(lacking))
        .forEach(name -> fleet.peerWire("a1", name).lose(1));

    writeAndDrop();

    assertEndedInTimeAt("b3");
  }

  @Test
  void aServerThatOpensItsKeptEntriesLateAppliesTheDropsThatItPassedOn() {
    start("a1", "b1");
    ArenaStore kept = server("b1").stop();
    fleet.origins.clear();
    fleet.start("b1", 1, kept, UnaryOperator.identity()).placeAmong(names);
    time.pass(5 * SECOND);
    writeAndDrop();
    time.pass(5 * SECOND);

    server("b1").add(origin, UnaryOperator.identity());

    assertEndedInTimeAt("b1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerWithNoPeersHeedsAnOperatorsDropInABackendThatItOpensLater(boolean dropped) {
    fleet.pools = false;
    fleet.start("a1", UnaryOperator.identity());
    fill();
    ArenaStore kept = server("a1").stop();
    fleet.origins.clear();
    Server back = fleet.start("a1", 1, kept, UnaryOperator.identity());
    back.engine.stayAlone();
    origin.writeUnannounced(KEYS[0]);

    var answer =
        new Inspector(back.engine).drop(dropped ? origin.name : "other", List.of(Key.of(KEYS[0])));
    back.add(origin, UnaryOperator.identity());
    time.pass(1500 * MS);

    assertThat(answer).isCompleted();
    assertThat(back.peek(origin, KEYS[0]).contains("v0")).isEqualTo(!dropped);
  }

  @ParameterizedTest
  @CsvSource({"b1, paused", "b2, paused", "b1, killed", "b2, killed", "b1, cut off", "b2, cut off"})
  void noOneServerHoldsUpAnotherCellsDrops(String struck, String fate) {
    start("a1", "b1", "b2", "b3");
    switch (fate) {
      case "paused" -> server(struck).host.pause();
      case "killed" -> server(struck).host.kill();
      default -> fleet.peerWire("a1", struck).lose(1);
    }

    writeAndDrop();

    assertEndedInTimeAt("b3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1", "a2", "b1", "b2"})
  void dropsCrossARolloutThatChangesTheSource(String restarted) {
    start("a1", "a2", "b1", "b2");
    fleet.start(restarted, DropDeliveryTest::withNewDataset).placeAmong(names);
    fill();

    writeAndDrop();

    assertEndedInTimeAt("a2", "b1", "b2");
  }

  @Test
  void dropsOutlastARestartThatChangesTheSource() {
    start("a1", "a2");
    fleet.peerWire("a1", "a2").lose(1);
    writeAndDrop();
    ArenaStore kept = server("a1").stop();
    fleet.peerWire("a1", "a2").heal();

    fleet.start("a1", 1, kept, DropDeliveryTest::withNewDataset).placeAmong(names);

    assertEndedInTimeAt("a2");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 300, 600, 1200, 1450})
  void aDropsTimeOnTheWireCountsTowardsItsTwoSeconds(int stallMillis) {
    start("a1", "b1", "b2", "b3");
    names.forEach(name -> fleet.peerWire("a1", name).hold());
    time.after(stallMillis * MS, () -> names.forEach(name -> fleet.peerWire("a1", name).heal()));

    writeAndDrop();

    assertEndedInTimeAt("b1", "b2", "b3");
  }

  @ParameterizedTest
  @CsvSource({"a2, a2", "b1, b2"})
  void aDropThatWaitedForAPausedServerIsOverdueThoughItsSenderIsGone(String paused, String reader) {
    start("a1", "a2", "b1", "b2");
    reachOnly(paused);
    server(paused).host.pause();
    writeAndDrop();
    time.pass(10 * SECOND);
    server("a1").host.kill();

    server(paused).host.resume(fleet.random);
    time.pass(10 * MS); // Its feed answers before it reads the frames.
    fleet.peerWire("a1", paused).heal();
    time.pass(10 * MS);

    assertThat(server(reader).peek(origin, KEYS)).doesNotContain("v0");
  }

  @ParameterizedTest
  @CsvSource({"a2, a2", "b1, b2"})
  void aDropThatArrivesAsItsLinkClosesIsOverdue(String receiver, String reader) {
    start("a1", "a2", "b1", "b2");
    reachOnly(receiver);
    writeAndDrop();
    time.pass(10 * SECOND);

    fleet.peerWire(receiver, "a1").lose(1);
    fleet.peerWire("a1", receiver).heal();
    time.pass(MS);
    List.of("a2", "b1").forEach(name -> server(name).pool.unreachable("a1"));
    time.pass(10 * MS);

    assertThat(server(reader).peek(origin, KEYS)).doesNotContain("v0");
  }

  /** Holds a1's frames to one server, and loses the rest. */
  private void reachOnly(String receiver) {
    names.forEach(name -> fleet.peerWire("a1", name).lose(1));
    fleet.peerWire("a1", receiver).hold();
  }

  @Test
  void aServerThatWasAwayIsToldThoughItsOnlyPeerHasCrashed() {
    start("a1", "b1", "b2");
    ArenaStore kept = server("b2").stop();
    writeAndDrop();
    time.pass(3 * SECOND);

    fleet.start("b1", UnaryOperator.identity()).placeAmong(names);
    fleet.start("b2", 1, kept, UnaryOperator.identity()).placeAmong(names);
    time.pass(10 * SECOND);

    assertEndedInTimeAt("b2");
  }

  @Test
  void aCellThatRestartsAloneTellsTheCellsThatItMeetsLater() {
    start("a1", "a2", "b1", "b2");
    List<String> restarted = List.of("a1", "a2");
    for (String name : restarted) {
      fleet.start(name, UnaryOperator.identity()).pool.setMembers(restarted);
    }
    time.pass(3 * SECOND);
    restarted.forEach(name -> server(name).placeAmong(names));

    writeAndDrop();

    assertEndedInTimeAt("b1", "b2");
  }

  @Test
  void keptEntriesHaveHeardByTheTimeTheirServerSaysSo() {
    start("a1", "a2");
    ArenaStore kept = server("a2").stop();
    writeAndDrop();
    time.pass(3 * SECOND);

    Server back = fleet.start("a2", 1, kept, UnaryOperator.identity());
    time.after(2 * SECOND, () -> back.placeAmong(names));
    fleet.peerWire("a1", "a2").lose(1);
    time.after(2 * SECOND, fleet.peerWire("a1", "a2")::heal);
    while (back.engine.isReplaying() || back.engine.mayHaveMissedDrops()) {
      time.pass(MS);
    }

    assertThat(back.peek(origin, KEYS)).doesNotContain("v0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a2", "b2"})
  void dropsOutliveACrashOnceTheyAreSaidToHaveLeft(String other) {
    start("a1", other, "b1");

    writeAndDrop();
    server("a1").engine.confirmDrops(safe -> server("a1").host.kill());

    assertEndedInTimeAt(other, "b1");
  }

  @Test
  void dropsOutliveACrashOfTheirWholeZoneOnceTheyAreSaidToHaveLeft() {
    start("a1", "a2", "b1", "b2");

    writeAndDrop();
    server("a1")
        .engine
        .confirmDrops(safe -> List.of("a1", "a2").forEach(name -> server(name).host.kill()));

    assertEndedInTimeAt("b1", "b2");
  }

  @Test
  void aServerThatDroppedKeysInNoCellTakesNoneBackWhenItJoins() {
    start("a1", "a2");
    Server alone = server("a1");
    alone.engine.leaveCell();
    alone.engine.removeBackend(origin.name);
    alone.add(origin, UnaryOperator.identity());
    time.pass(SECOND);
    writeAndDrop();

    fleet.start("a1", 1, alone.stop(), UnaryOperator.identity()).placeAmong(names);

    assertEndedInTimeAt("a2");
  }

  @Test
  void aServerThatHasLeftItsCellIsToldAfterItsRestart() {
    start("a1", "b1");
    server("b1").engine.leaveCell();
    writeAndDrop();
    time.pass(100 * MS);

    fleet.start("b1", 1, server("b1").stop(), UnaryOperator.identity()).placeAmong(names);

    assertEndedInTimeAt("b1");
  }

  @Test
  void aServerThatOnlyTheDropperKnowsIsTold() {
    start("a1", "b1");
    fleet.start("b2", UnaryOperator.identity()).placeAmong(List.of("a1", "b2"));
    server("a1").placeAmong(List.of("a1", "b1", "b2"));
    fill();

    writeAndDrop();

    assertEndedInTimeAt("b2");
  }

  @Test
  void dropsOutliveAMachineThatIsLostAsTheyAreConfirmed() {
    start("a1", "a2");
    Wire wire = fleet.peerWire("a1", "a2");
    List<Runnable> unsent = wire.hold();
    time.after(300 * MS, wire::heal);

    writeAndDrop();
    server("a1")
        .engine
        .confirmDrops(
            safe -> {
              confirmed.add(safe);
              unsent.clear();
              server("a1").host.kill();
            });

    assertEndedInTimeAt("a2");
    assertThat(confirmed).containsExactly(true);
  }

  @Test
  void dropsThatNoLivePeerAcknowledgesAreNotConfirmedUntilOneDoes() {
    start("a1", "a2");
    fleet.peerWire("a1", "a2").lose(1);

    dropAndAwaitConfirmation(1300 * MS);
    dropAndAwaitConfirmation(MS);
    fleet.peerWire("a1", "a2").heal();
    time.pass(500 * MS);
    dropAndAwaitConfirmation(20 * MS);

    assertThat(confirmed).containsExactly(false, false, true);
  }

  @Test
  void aServerWhosePeersHaveAllGoneConfirmsDropsAtOnce() {
    start("a1", "a2");
    server("a2").host.kill();
    server("a1").placeAmong(List.of("a1"));

    dropAndAwaitConfirmation(MS);

    assertThat(confirmed).containsExactly(true);
  }

  @Test
  void aDropWaitsForAnotherZoneButNotForOneThatHasFallenSilent() {
    start("a1", "a2", "b1");
    fleet.peerWire("a1", "b1").hold();

    dropAndAwaitConfirmation(200 * MS);
    assertThat(confirmed).isEmpty();
    time.pass(350 * MS);
    dropAndAwaitConfirmation(20 * MS);

    assertThat(confirmed).containsExactly(true, true);
  }

  private void dropAndAwaitConfirmation(long nanos) {
    writeAndDrop();
    server("a1").engine.confirmDrops(confirmed::add);
    time.pass(nanos);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 5000})
  void aStoppingServerWaitsUntilItsDropsAreHeard(int stallMillis) {
    start("a1", "a2");
    fleet.peerWire("a1", "a2").lose(1);
    time.after(stallMillis * MS, fleet.peerWire("a1", "a2")::heal);

    writeAndDrop();
    var unused = server("a1").pool.passDropsOn(() -> false).thenAccept(this::stopDropper);
    time.pass(stallMillis * MS);

    assertEndedInTimeAt("a2");
    assertThat(confirmed).containsExactly(true);
  }

  @Test
  void aStoppingServerSaysSoIfNoPeerHeardItsDrops() {
    start("a1", "a2");
    fleet.peerWire("a1", "a2").lose(1);

    writeAndDrop();
    var unused = server("a1").pool.passDropsOn(() -> false).thenAccept(this::stopDropper);
    time.pass(11 * SECOND);

    assertThat(confirmed).containsExactly(false);
  }

  @Test
  void aStoppingServerWaitsForPeersThatHaveBeenSilentForSeconds() {
    start("a1", "a2");
    List<Wire> wires = List.of(fleet.peerWire("a1", "a2"), fleet.peerWire("a2", "a1"));
    wires.forEach(wire -> wire.lose(1));
    server("a1").pool.unreachable("a2");
    time.pass(3 * SECOND);

    writeAndDrop();
    var unused = server("a1").pool.passDropsOn(() -> false).thenAccept(this::stopDropper);
    time.pass(7 * SECOND);
    wires.forEach(Wire::heal);

    assertEndedInTimeAt("a2");
    assertThat(confirmed).containsExactly(true);
  }

  @Test
  void theLastServerToStopWaitsForNobody() {
    start("a1", "a2");
    var unused = server("a2").pool.handOver();
    time.pass(SECOND);
    server("a2").host.kill();
    server("a1").placeAmong(List.of("a1"));

    writeAndDrop();
    var unusedToo = server("a1").pool.passDropsOn(() -> true).thenAccept(this::stopDropper);

    assertThat(confirmed).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void aJobThatStopsBeforeItHasMetItsPeersWaitsForThem(int secondsAlone) {
    start("a2", "a3");
    Server job = fleet.start("a1", UnaryOperator.identity());
    time.pass(secondsAlone * SECOND);
    List<String> all = List.of("a1", "a2", "a3");
    time.after(SECOND, () -> all.forEach(name -> server(name).placeAmong(all)));

    writeAndDrop();
    var unused = job.pool.passDropsOn(() -> true).thenAccept(this::stopDropper);
    time.pass(SECOND);

    assertEndedInTimeAt("a2", "a3");
  }

  @Test
  void aDropCostsEachServerNoMoreFramesInALargerFleet() {
    assertThat(framesEachForADropAmong(24)).isLessThan(2 * framesEachForADropAmong(6));
  }

  private static int framesEachForADropAmong(int servers) {
    Cell cell = new Cell(1);
    Origin prices = cell.addOrigin("prices");
    IntStream.range(0, servers).forEach(nth -> cell.start("s" + nth, UnaryOperator.identity()));
    cell.join();
    cell.time.pass(3 * SECOND);
    List<byte[]> frames = new ArrayList<>();
    cell.servers.values().forEach(server -> server.tap = frames::add);
    cell.servers.get("s0").drop(prices, "k");
    cell.time.pass(2 * SECOND);
    return frames.size() / servers;
  }

  private void stopDropper(boolean heard) {
    confirmed.add(heard);
    server("a1").host.kill();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsThroughABackendThatHasBeenRemovedStillCount(boolean addedAgain) {
    start("a1", "a2");
    Backend removed = server("a1").backend(origin);
    server("a1").engine.removeBackend(origin.name);
    if (addedAgain) {
      server("a1").add(origin, UnaryOperator.identity());
      fill();
    }

    for (String key : KEYS) {
      origin.writeUnannounced(key);
      removed.drop(Key.of(key));
    }

    assertEndedInTimeAt(addedAgain ? "a1" : "a2");
  }

  @Test
  void dropsThatAreMadeAsAServerStopsAreToldAfterItsRestart() {
    start("a1", "a2");
    server("a2").read(origin, "unchanged");
    server("a1").engine.leaveCell();
    writeAndDrop();

    fleet.start("a1", 1, server("a1").stop(), UnaryOperator.identity()).placeAmong(names);

    assertEndedInTimeAt("a2");
    assertThat(server("a2").peek(origin, "unchanged")).hasSize(1);
  }

  @Test
  void aZoneThatReturnsAfterTenMinutesIsToldByAServerThatNeverKnewIt() {
    start("a1", "b1", "b2");
    List<Wire> wires = List.of(fleet.peerWire("a1", "b1"), fleet.peerWire("a1", "b2"));
    wires.forEach(wire -> wire.lose(1));
    fleet.start("a1", UnaryOperator.identity()).placeAmong(List.of("a1"));
    writeAndDrop();
    time.pass(700 * SECOND);

    wires.forEach(Wire::heal);
    server("a1").placeAmong(names);

    assertEndedInTimeAt("a1", "b1", "b2");
  }

  private Server server(String name) {
    return fleet.servers.get(name);
  }

  private void start(String... all) {
    names = List.of(all);
    names.forEach(name -> fleet.start(name, UnaryOperator.identity()).placeAmong(names));
    fill();
  }

  private void fill() {
    time.pass(3 * SECOND);
    fleet.servers.values().forEach(server -> server.send(origin, KEYS));
    time.pass(3 * SECOND);
    fleet.servers.values().forEach(server -> assertThat(server.peek(origin, KEYS)).contains("v0"));
  }

  private void writeAndDrop() {
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      server("a1").drop(origin, key);
    }
  }

  /** A lookup that is sent then may be answered as the 2 s end. */
  private void assertEndedInTimeAt(String... servers) {
    time.pass(1500 * MS);
    for (String name : servers) {
      assertThat(server(name).peek(origin, KEYS)).as(name).doesNotContain("v0");
    }
  }
}
