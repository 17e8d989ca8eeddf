package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Round;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Note;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Keys are written with no word to the feed, and dropped on one server of seven. */
class DropNewsTest {
  private static final String[] KEYS =
      IntStream.range(0, 50).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private static final String[] OTHERS =
      IntStream.range(0, 200).mapToObj(rank -> "o" + rank).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");
  private final Server dropper = cell.start("a", settings -> settings);

  @BeforeEach
  void fillEveryServer() {
    List.of("b", "c", "d", "e", "f", "g").forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    cell.servers.values().forEach(this::read);
  }

  @Test
  void noServerKeepsItsCopy() {
    writeAndDrop();
    time.pass(SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void theCellStillFetchesEachKeyOnce() {
    int before = fetches();
    writeAndDrop();
    time.pass(100 * MS);

    cell.servers.values().stream().filter(server -> server != dropper).forEach(this::read);

    assertThat(fetches() - before).isLessThan(KEYS.length * 3 / 2);
  }

  @Test
  void aHotKeyThatIsDroppedOftenStaysAHitElsewhere() {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(350 * MS, 0));
    assertStaysAHitWhileDropped(cell.servers.get("b"));
  }

  @Test
  @ExpectedToFail(
      value = "A server refreshes too late until it has timed a slow answer",
      withExceptions = AssertionError.class)
  void aHotKeyThatOnlyTheFeedNamesStaysAHitWhenItsBackendSlows() {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(350 * MS, 0));
    assertStaysAHit(cell.servers.get("b"), () -> {});
  }

  @Test
  void aHotKeyStaysAHitWithNoControllerOnceItsBackendIsSeenToHaveSlowed() {
    IntStream.range(0, 2000).forEach(i -> dropper.read(origin, "quick" + i));
    slowDownAndAssertStaysAHit(cell.servers.get("b"));
  }

  @Test
  void aHotKeyStaysAHitUnderAGrantOnceItsBackendIsSeenToHaveSlowed() {
    cell.servers.values().forEach(server -> server.grant(origin, 0));
    slowDownAndAssertStaysAHit(cell.servers.get("b"));
  }

  private void slowDownAndAssertStaysAHit(Server other) {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(350 * MS, 0));
    other.send(origin, IntStream.range(0, 60).mapToObj(i -> "timed" + i).toArray(String[]::new));
    time.pass(SECOND); // Each server now knows how slow the backend is.
    assertStaysAHitWhileDropped(other);
  }

  private void assertStaysAHitWhileDropped(Server other) {
    assertStaysAHit(other, () -> dropper.drop(origin, "k1"));
  }

  private void assertStaysAHit(Server other, Runnable afterEachWrite) {
    for (int step = 0; step < 400; step++) {
      if (step % 10 == 0) {
        origin.write("k1");
        afterEachWrite.run();
      }
      assertThat(other.read(origin, "k1").hit).isTrue();
      time.pass(25 * MS);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "1,true", "2,true", "3,true"})
  void dropsThatAreLostOrReorderedAreSentAgain(int tenthsLost, boolean othersHelp) {
    if (!othersHelp) {
      leaveItToTheDropper();
    }
    for (String name : cell.servers.keySet()) {
      for (Wire wire : List.of(cell.peerWire("a", name), cell.peerWire(name, "a"))) {
        wire.lose(tenthsLost / 10.0);
        wire.delay(0, 30 * MS);
      }
    }
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      dropper.drop(origin, key);
      time.pass(20 * MS);
    }
    time.pass(20 * SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeThatHearsLateHandsNoOldValueToAServerThatHasHeard(boolean othersHelp) {
    if (!othersHelp) {
      leaveItToTheDropper();
    }
    cell.peerWire("a", "b").lose(1);
    writeAndDrop();
    time.pass(1400 * MS);
    assertThat(read(cell.servers.get("c"))).containsOnly("v1");
    cell.peerWire("a", "b").heal();
    time.pass(SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeWhoseLinkOnlyStalledHandsOutNoOldValue(boolean othersHelp) {
    if (!othersHelp) {
      leaveItToTheDropper();
    }
    Wire stalled = cell.peerWire("a", "b");
    stalled.hold();
    writeAndDrop();
    time.pass(1400 * MS);
    assertThat(read(cell.servers.get("c"))).containsOnly("v1");
    stalled.heal();
    time.pass(2 * SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void aHomeThatIsAlwaysLateDoesNotKeepADropGoingRound() {
    cell.peerWire("a", "b").delay(700 * MS, 0);
    writeAndDrop();
    time.pass(4 * SECOND);
    cell.servers.values().forEach(this::read);
    time.pass(4 * SECOND);

    assertThat(cell.servers.get("c").peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void onceAllHaveHeardTheDropperReadsFromItsPeersAgain() {
    assertTheDropperFetchesNothingThatAPeerReadAfter(SECOND);
  }

  @Test
  void theDropperFetchesNothingThatAPeerReadAfterTheOldValuesEnded() {
    assertTheDropperFetchesNothingThatAPeerReadAfter(2 * SECOND);
  }

  private void assertTheDropperFetchesNothingThatAPeerReadAfter(long nanos) {
    writeAndDrop();
    time.pass(nanos);
    read(cell.servers.get("c"));
    time.pass(4 * SECOND);
    int before = dropper.fetches;

    assertThat(read(dropper)).containsOnly("v1");
    assertThat(dropper.fetches).isEqualTo(before);
  }

  @Test
  void theDropperTakesNoOldValueBackJustAfterAStalledHomeHears() {
    Wire stalled = cell.peerWire("a", "b");
    stalled.hold();
    writeAndDrop();
    time.pass(1400 * MS);
    List.of("c", "d", "e", "f", "g").forEach(name -> cell.servers.get(name).send(origin, KEYS));
    time.pass(3 * SECOND);
    stalled.heal();
    time.pass(200 * MS);

    assertThat(read(dropper)).containsOnly("v1");
  }

  @Test
  void theDropperTakesNoOldValueBackMeanwhile() {
    cell.peerWire("a", "b").hold();
    writeAndDrop();
    time.pass(1400 * MS);
    List.of("c", "d", "e", "f", "g").forEach(name -> cell.servers.get(name).send(origin, KEYS));
    time.pass(3 * SECOND);

    assertThat(read(dropper)).containsOnly("v1");
  }

  @Test
  void theDropperTakesNoOldValueBackWhenTwoMoreServersCannotReachTheHome() {
    List.of("c", "d").forEach(name -> cell.peerWire(name, "b").lose(1));

    theDropperTakesNoOldValueBackOnceItsLinkToTheHomeHasClosed();
  }

  @Test
  void theDropperTakesNoOldValueBackOnceItsLinkToTheHomeHasClosed() {
    cell.peerWire("a", "b").lose(1);
    dropper.pool.setMembers(List.of("c", "d", "e", "f", "g"));
    writeAndDrop();
    time.pass(5 * SECOND);
    List.of("c", "d", "e", "f", "g").forEach(name -> cell.servers.get(name).send(origin, KEYS));
    time.pass(6 * SECOND);

    assertThat(read(dropper)).containsOnly("v1");
  }

  @Test
  void theDropperTakesNoOldValueFromAHomeThatAnswersBeforeItHasHeard() {
    dropper.lostFrames.add(MessageKind.DROP);
    writeAndDrop();
    time.pass(70 * SECOND);

    assertThat(read(dropper)).containsOnly("v1");
  }

  @Test
  void aLateHomeThatHoldsOnlyCopiesHandsOutNoOldValue() {
    leaveItToTheDropper();
    for (int round = 0; round < 20; round++) {
      read(cell.servers.get("b"));
    }
    List.of("d", "e", "f", "g").forEach(name -> cell.servers.remove(name).host.kill());
    cell.join();
    Wire stalled = cell.peerWire("a", "b");
    stalled.hold();
    writeAndDrop();
    time.pass(1400 * MS);
    assertThat(read(cell.servers.get("c"))).containsOnly("v1");
    stalled.heal();
    time.pass(2 * SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void aLateServerTakesBackNoCopiesOfKeysWhoseHomesAreWell() {
    Wire stalled = cell.peerWire("a", "b");
    leaveItToTheDropper();
    stalled.hold();
    for (String key : KEYS) {
      origin.write(key);
      dropper.drop(origin, key);
    }
    for (int round = 0; round < 2; round++) {
      cell.servers.values().stream().filter(server -> server != dropper).forEach(this::read);
    }
    int before = fetches();

    stalled.heal();
    time.pass(2 * SECOND);
    read(cell.servers.get("c"));

    assertThat(fetches() - before).isLessThan(KEYS.length * 3 / 4);
  }

  @Test
  void aHomeThatHasYetToHearIsStillBelievedOnWhatItFetches() {
    dropper.lostFrames.add(MessageKind.DROP);
    writeAndDrop();
    time.pass(SECOND);
    int before = fetches();

    dropper.send(
        origin, IntStream.range(0, 50).mapToObj(rank -> "n" + rank).toArray(String[]::new));
    time.pass(100 * MS);

    assertThat(fetches() - before).isEqualTo(50);
  }

  @Test
  void aServerThatMissedTooManyDropsIsFilledAgain() {
    Server leaver = cell.servers.get("b");
    leaver.pool.handOver();
    time.pass(SECOND);
    ArenaStore kept = leaver.stop();
    dropManyOthers();
    time.pass(SECOND);
    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(5 * SECOND);
    int before = fetches();

    read(back);

    assertThat(fetches() - before).isLessThan(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatWasAwayForLongerThanTheLogReachesGivesUpItsEntries(boolean othersHelp) {
    if (!othersHelp) {
      leaveItToTheDropper();
    }
    cell.peerWire("a", "b").lose(1);
    writeAndDrop();
    dropManyOthers();
    time.pass(SECOND);
    cell.peerWire("a", "b").heal();
    time.pass(3 * SECOND);

    assertThat(read(cell.servers.get("b"))).containsOnly("v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatLeftBeforeTheFirstOfTooManyDropsGivesUpItsEntries(boolean othersHelp) {
    if (!othersHelp) {
      leaveItToTheDropper();
    }
    ArenaStore kept = cell.servers.remove("b").stop();
    cell.join();
    writeAndDrop();
    dropManyOthers();
    time.pass(SECOND);

    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(read(back)).containsOnly("v1");
  }

  @Test
  void aServerThatIsOnlyHeldUpThroughABurstKeepsItsEntries() {
    Server held = cell.servers.get("b");
    cell.peerWire("a", "b").hold();
    dropper.drop(origin, "first");
    time.pass(SECOND);
    dropManyOthers();
    time.pass(SECOND);
    cell.peerWire("a", "b").heal();
    time.pass(3 * SECOND);

    assertThat(held.send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void aBulkOfDropsLeavesOtherKeysToThePool() {
    String[] others = IntStream.range(0, 200).mapToObj(rank -> "o" + rank).toArray(String[]::new);
    cell.servers.get("b").send(origin, others);
    time.pass(SECOND);
    int before = fetches();
    writeAndDrop();
    IntStream.range(0, 80_000).forEach(key -> dropper.drop(origin, "bulk" + key));
    time.pass(100 * MS);

    List.of("a", "c").forEach(name -> cell.servers.get(name).send(origin, others));
    time.pass(100 * MS);

    assertThat(fetches() - before).isLessThan(KEYS.length + 10);
    assertThat(read(dropper)).containsOnly("v1");
  }

  @Test
  void aSteadyFlowOfDropsWhileARoundIsGatheredLeavesOtherKeysToThePool() {
    String[] others = IntStream.range(0, 200).mapToObj(rank -> "o" + rank).toArray(String[]::new);
    cell.servers.get("b").send(origin, others);
    dropSteadily(5000);
    int before = dropper.fetches;
    Round round = dropper.engine.openPage().round();
    dropSteadily(5);

    for (String key : others) {
      round.lookup(dropper.backend(origin), Key.of(key), new HeapSink());
    }
    round.send(() -> {});
    time.pass(100 * MS);

    assertThat(dropper.fetches).isEqualTo(before);
  }

  private void dropSteadily(int millis) {
    for (int step = 0; step < millis; step++) {
      dropper.drop(origin, "steady" + time.now());
      time.pass(MS);
    }
  }

  @Test
  void oldDropsDoNotKeepANewServerFromBeingFilled() {
    for (String name : List.of("a", "b", "c")) {
      IntStream.range(0, 30_000).forEach(key -> cell.servers.get(name).drop(origin, name + key));
    }
    time.pass(10 * SECOND);
    cell.start("h", settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    int before = fetches();

    read(cell.servers.get("h"));

    assertThat(fetches()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aNewServerThatIsReadBeforeItHearsOldDropsIsStillFilled(boolean readEarly, boolean wrapped) {
    if (wrapped) {
      dropManyOthers();
    }
    writeAndDrop();
    time.pass(2 * SECOND);
    cell.servers.values().forEach(this::read);
    cell.servers.get("b").send(origin, OTHERS);
    time.pass(10 * SECOND);
    dropper.lostFrames.add(MessageKind.DROP);
    Server newcomer = cell.start("h", settings -> settings);
    cell.servers.values().forEach(server -> server.pool.setMembers(cell.servers.keySet()));
    time.pass(300 * MS);
    if (readEarly) {
      newcomer.send(origin, OTHERS);
    }
    dropper.lostFrames.clear();
    time.pass(5 * SECOND);
    int before = fetches();

    assertThat(read(newcomer)).containsOnly("v1");
    assertThat(fetches()).isEqualTo(before);
  }

  @Test
  void aNewServerKeepsItsFillOnHearingOfAWrappedLog() {
    dropManyOthers();
    time.pass(10 * SECOND);
    dropper.lostFrames.add(MessageKind.DROP);
    Server newcomer = cell.start("h", settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    read(newcomer);
    dropper.lostFrames.clear();
    time.pass(4 * SECOND);

    assertThat(newcomer.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void aNewServerKeepsItsFillThoughOldDropsLeaveTheLogMeanwhile() {
    dropManyOthers();
    time.pass(10 * SECOND);
    dropper.lostFrames.add(MessageKind.DROP);
    Server newcomer = cell.start("h", settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    read(newcomer);
    dropper.drop(origin, "one more");
    dropper.lostFrames.clear();
    time.pass(4 * SECOND);

    assertThat(newcomer.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void aNewServerThatWasFilledBeforeItHeardHeedsTheDrops() {
    dropper.lostFrames.add(MessageKind.DROP);
    writeAndDrop();
    time.pass(3 * SECOND);
    Server newcomer = cell.start("h", settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    List.of("b", "c", "d", "e", "f", "g").forEach(name -> cell.servers.remove(name).host.kill());
    cell.join();
    assertThat(newcomer.peek(origin, KEYS)).contains("v0");

    dropper.lostFrames.clear();
    time.pass(SECOND);

    assertThat(read(newcomer)).containsOnly("v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackendThatIsAddedLateToAKeptCacheIsToldToo(boolean othersHelp) {
    if (!othersHelp) {
      leaveItToTheDropper();
    }
    ArenaStore kept = cell.servers.get("b").stop();
    writeAndDrop();
    cell.origins.clear();
    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(20 * SECOND);

    back.add(origin, settings -> settings);
    time.pass(SECOND);

    assertThat(read(back)).containsOnly("v1");
  }

  @Test
  void dropsReachEveryServerThoughThePolicyDoesNotPoolTheBackend() {
    var share = new Share(0, 0, false, false, Terms.guaranteeing(0, Share.WHOLE));
    var allocation = new Allocation(Allocation.Mode.LENDING, Map.of(origin.name, share));
    var policy = new Policy(new PolicyVersion(1, "c", 0), allocation);
    cell.servers.values().forEach(server -> server.engine.apply(policy));
    writeAndDrop();
    time.pass(SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void aServerThatIsCutOffFromTheDropperIsTold() {
    cell.peerWire("a", "b").lose(1);
    writeAndDrop();
    time.pass(1500 * MS);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void aServerThatReturnsAfterTheDropperRestartedIsTold() {
    ArenaStore kept = cell.servers.get("b").stop();
    writeAndDrop();
    time.pass(SECOND);
    cell.start("a", 1, dropper.stop(), settings -> settings);

    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(back.peek(origin, KEYS)).doesNotContain("v0");
  }

  @Test
  void aServerThatReturnsAfterTheDropperCrashedForGoodIsTold() {
    ArenaStore kept = cell.servers.remove("b").stop();
    cell.join();
    writeAndDrop();
    time.pass(300 * MS);
    cell.servers.remove("a").host.kill();

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void aServerThatReturnsIsToldThoughTheDropperStoppedJustAfterTheDrop() {
    ArenaStore kept = cell.servers.get("b").stop();
    writeAndDrop();
    cell.start("a", 1, dropper.stop(), settings -> settings);

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void aServerThatReturnsAfterAllOthersRestartedInTurnIsTold() {
    ArenaStore kept = cell.servers.remove("b").stop();
    cell.join();
    writeAndDrop();
    for (String name : List.of("a", "c", "d", "e", "f", "g", "a", "c")) {
      time.pass(2 * SECOND);
      cell.start(name, 1, cell.servers.get(name).stop(), settings -> settings);
      cell.join();
    }

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void aServerThatReturnsAfterAllOthersRestartedAtOnceIsTold() {
    ArenaStore kept = cell.servers.remove("b").stop();
    writeAndDrop();
    time.pass(SECOND);
    Map<String, ArenaStore> stores = new TreeMap<>();
    cell.servers.forEach((name, server) -> stores.put(name, server.stop()));
    time.pass(SECOND);
    stores.forEach((name, store) -> cell.start(name, 1, store, settings -> settings));

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void aServerThatReturnsAfterTheDeputiesRestartedWithTheDropperGoneIsTold() {
    ArenaStore kept = cell.servers.remove("b").stop();
    writeAndDrop();
    time.pass(SECOND);
    cell.servers.remove("a").host.kill();
    restartAll();

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void aServerThatReturnsAfterTwoRestartsWithAWrappedLogIsTold() {
    dropper.send(origin, OTHERS); // A server with no entry keeps nothing.
    time.pass(SECOND);
    ArenaStore kept = cell.servers.remove("b").stop();
    writeAndDrop();
    dropManyOthers();
    time.pass(SECOND);
    restartAll();
    restartAll();

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void whatItHandsOutUntilTheDropperIsBackIsTakenBack() {
    dropper.send(origin, OTHERS);
    time.pass(SECOND);
    leaveItToTheDropper();
    ArenaStore kept = cell.servers.remove("b").stop();
    writeAndDrop();
    time.pass(10 * MS);
    ArenaStore droppers = cell.servers.remove("a").stop();
    cell.start("b", 1, kept, settings -> settings);
    cell.join();
    assertThat(read(cell.servers.get("c"))).contains("v0");

    cell.start("a", 1, droppers, settings -> settings);
    cell.join();
    time.pass(2 * SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void serversThatHadHeardKeepTheirEntriesThroughRestarts() {
    dropper.send(origin, OTHERS);
    dropManyOthers();
    writeAndDrop();
    time.pass(4 * SECOND);
    cell.servers.values().forEach(this::read);

    restartAll();
    time.pass(4 * SECOND);
    cell.servers.values().forEach(this::read);

    assertThat(fetches()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void aServerThatRanElsewhereHearsAgainForItsOlderCache(boolean wrapped, boolean dropperRestarts) {
    dropper.send(origin, OTHERS);
    time.pass(SECOND);
    ArenaStore older = cell.servers.get("b").stop();
    Server elsewhere = cell.start("b", settings -> settings);
    cell.join();
    writeAndDrop();
    if (wrapped) {
      dropManyOthers();
    }
    time.pass(3 * SECOND);
    elsewhere.stop();
    if (dropperRestarts) {
      cell.start("a", 1, dropper.stop(), settings -> settings);
    }

    assertThat(readOnReturn(older)).containsOnly("v1");
  }

  @Test
  void aServerThatRanElsewhereHearsAgainThoughTheDropperHasCrashed() {
    ArenaStore older = cell.servers.get("b").stop();
    Server elsewhere = cell.start("b", settings -> settings);
    cell.join();
    writeAndDrop();
    time.pass(3 * SECOND);
    elsewhere.stop();
    cell.servers.remove("a").host.kill();

    assertThat(readOnReturn(older)).containsOnly("v1");
  }

  @Test
  void aCacheThatBeganAfterACrashLosesNothingToOlderDrops() {
    dropManyOthers();
    time.pass(SECOND);
    Server second = cell.start("b", settings -> settings);
    cell.join();
    time.pass(4 * SECOND);
    read(second);
    Server third = cell.start("b", 1, second.stop(), settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(third.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void aBackendThatWasRemovedAndAddedAgainLosesNothingToOlderDrops() {
    dropManyOthers();
    time.pass(SECOND);
    Server second = cell.start("b", 1, cell.servers.get("b").stop(), settings -> settings);
    cell.join();
    time.pass(301 * SECOND); // Until then it would ask to be filled again, and so be probed.
    second.engine.removeBackend(origin.name);
    second.add(origin, settings -> settings);
    time.pass(4 * SECOND);
    read(second);

    Server third = cell.start("b", 1, second.stop(), settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(third.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void othersTellAServerThatTheDropperHasNeverMet(boolean droppedBefore) {
    cell.peerWire("a", "b").lose(1);
    cell.peerWire("b", "a").lose(1);
    Server restarted = cell.start("a", settings -> settings);
    restarted.pool.setMembers(List.of("c", "d", "e", "f", "g"));
    if (droppedBefore) {
      restarted.drop(origin, "first");
    }
    time.pass(3 * SECOND);
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      restarted.drop(origin, key);
    }
    time.pass(1500 * MS);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void othersTellAServerThatOnlyTheDroppersKeptCacheNames() {
    dropper.drop(origin, "earlier");
    time.pass(SECOND);

    assertThat(readAfterOverlappingRestarts()).containsOnly("v1");
  }

  @Test
  void aKeptCacheNamesItsPeersThoughItHasMadeNoDrop() {
    assertThat(readAfterOverlappingRestarts()).containsOnly("v1");
  }

  /** Servers a and b stop together. Then a runs, drops the keys and stops, all before b is back. */
  private List<String> readAfterOverlappingRestarts() {
    ArenaStore droppers = dropper.stop();
    ArenaStore kept = cell.servers.remove("b").stop();
    Server restarted = cell.start("a", 1, droppers, settings -> settings);
    cell.join();
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      restarted.drop(origin, key);
    }
    time.pass(SECOND);
    cell.servers.remove("a").stop();
    return readOnReturn(kept);
  }

  @Test
  void aServerThatWasAwayForTheDroppersWholeLifeIsTold() {
    ArenaStore kept = cell.servers.remove("b").stop();
    Server restarted = cell.start("a", settings -> settings);
    cell.join();
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      restarted.drop(origin, key);
    }
    time.pass(SECOND);
    cell.servers.remove("a").stop();

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void theDropsThatAreKeptFitTheRoomThatIsReservedForThem() {
    dropper.send(origin, OTHERS);
    cell.servers.remove("b").stop();
    cell.join();
    for (String name : List.of("a", "g")) {
      IntStream.range(0, 20_000)
          .forEach(key -> cell.servers.get(name).drop(origin, "x".repeat(120) + key));
    }
    time.pass(2 * SECOND);

    Note kept = dropper.stop().reopen(origin.name).note(Note.Topic.DROPS);

    assertThat(kept.length()).isBetween(200 << 10, 600 << 10);
  }

  @Test
  void aServerThatRanAloneIsToldOfDropsThatTheDroppersStopLeftOut() {
    Server alone = cell.start("h", settings -> settings);
    time.pass(10 * SECOND);
    assertThat(read(alone)).containsOnly("v0");
    dropper.send(origin, OTHERS);
    writeAndDrop();
    IntStream.range(0, 20_000).forEach(key -> dropper.drop(origin, "other" + key));
    time.pass(SECOND);
    cell.start("a", 1, dropper.stop(), settings -> settings);

    cell.join();
    time.pass(5 * SECOND);

    assertThat(alone.peek(origin, KEYS)).doesNotContain("v0");
  }

  @Test
  void aServerIsToldThoughTheDropperStoppedWithNoEntry() {
    Server alone = cell.start("h", settings -> settings);
    time.pass(10 * SECOND);
    assertThat(read(alone)).containsOnly("v0");
    writeAndDrop();
    time.pass(SECOND);
    cell.start("a", 1, dropper.stop(), settings -> settings);

    cell.join();
    time.pass(5 * SECOND);

    assertThat(alone.peek(origin, KEYS)).doesNotContain("v0");
  }

  @Test
  void whatAServerHandedOutBeforeItHeardOfLostDropsIsTakenBack() {
    Server alone = cell.start("h", settings -> settings);
    time.pass(10 * SECOND);
    assertThat(read(alone)).containsOnly("v0");
    dropper.send(origin, OTHERS);
    writeAndDrop();
    IntStream.range(0, 20_000).forEach(key -> dropper.drop(origin, "other" + key));
    time.pass(300 * MS);
    ArenaStore kept = cell.servers.remove("a").stop();
    cell.join();
    read(cell.servers.get("c"));

    cell.start("a", 1, kept, settings -> settings);
    cell.join();
    time.pass(10 * SECOND);

    assertThat(alone.peek(origin, KEYS)).doesNotContain("v0");
    assertThat(cell.servers.get("c").peek(origin, KEYS)).doesNotContain("v0");
  }

  @Test
  void aServerThatJoinedWhileTheDropperWasDownKeepsItsEntries() {
    dropper.send(origin, OTHERS);
    dropManyOthers();
    time.pass(SECOND);
    ArenaStore kept = cell.servers.remove("a").stop();
    time.pass(10 * SECOND);
    Server newcomer = cell.start("h", settings -> settings);
    cell.join();
    time.pass(10 * SECOND);
    read(newcomer);

    cell.start("a", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(newcomer.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void aServerThatJoinedAndRestartedWhileTheDropperWasDownKeepsItsEntries() {
    dropper.send(origin, OTHERS);
    dropManyOthers();
    time.pass(SECOND);
    ArenaStore kept = cell.servers.remove("a").stop();
    time.pass(10 * SECOND);
    Server newcomer = cell.start("h", settings -> settings);
    cell.join();
    time.pass(10 * SECOND);
    read(newcomer);
    newcomer = cell.start("h", 1, newcomer.stop(), settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    assertThat(newcomer.peek(origin, KEYS)).hasSize(KEYS.length);

    cell.start("a", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(newcomer.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void aServerThatWasAwayThroughTwoOfTheDroppersStartsServesNoDroppedValue() {
    ArenaStore kept = cell.servers.remove("b").stop();
    Server restarted = cell.start("a", settings -> settings);
    cell.join();
    restarted.send(origin, OTHERS);
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      restarted.drop(origin, key);
    }
    IntStream.range(0, 20_000).forEach(key -> restarted.drop(origin, "other" + key));
    time.pass(SECOND);
    cell.start("a", 1, restarted.stop(), settings -> settings);

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  private void restartAll() {
    Map<String, ArenaStore> stores = new TreeMap<>();
    cell.servers.forEach((name, server) -> stores.put(name, server.stop()));
    time.pass(SECOND);
    stores.forEach((name, store) -> cell.start(name, 1, store, settings -> settings));
    cell.join();
  }

  @Test
  @ExpectedToFail(
      value = "A server that no peer can reach keeps a dropped key that the feed omits",
      withExceptions = AssertionError.class)
  void aServerThatIsCutOffFromAllItsPeersKeepsNoDroppedValue() {
    cell.servers.keySet().forEach(name -> cell.peerWire(name, "b").lose(1));
    writeAndDrop();
    time.pass(3 * SECOND);

    assertThat(cell.servers.get("b").peek(origin, KEYS)).doesNotContain("v0");
  }

  @Test
  void aServerThatMissedTooManyDropsOfANewDropperServesNoDroppedValue() {
    ArenaStore kept = cell.servers.remove("b").stop();
    Server restarted = cell.start("a", 1, dropper.stop(), settings -> settings);
    cell.join();
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      restarted.drop(origin, key);
    }
    IntStream.range(0, 50_000).forEach(key -> restarted.drop(origin, "other" + key));
    time.pass(SECOND);

    assertThat(readOnReturn(kept)).containsOnly("v1");
  }

  @Test
  void whatALateHomeHandedOutIsTakenBackThoughItRestarts() {
    leaveItToTheDropper();
    cell.peerWire("a", "b").lose(1);
    writeAndDrop();
    time.pass(1400 * MS);
    read(cell.servers.get("c"));
    cell.servers.get("b").host.kill();
    cell.start("b", settings -> settings);
    cell.peerWire("a", "b").heal();
    cell.join();
    time.pass(3 * SECOND);

    assertThat(read(cell.servers.get("c"))).containsOnly("v1");
  }

  @Test
  void whatALateHomeHandedOutIsTakenBackThoughItReturnsWithItsMemory() {
    handOutOldValuesToC();
    Server late = cell.servers.get("b");
    late.pool.handOver();
    time.pass(SECOND);
    cell.start("b", 1, late.stop(), settings -> settings);
    cell.peerWire("a", "b").heal();
    cell.join();
    time.pass(3 * SECOND);

    cell.servers.values().forEach(server -> assertThat(read(server)).containsOnly("v1"));
  }

  @Test
  void whatALateHomeHandedOutIsTakenBackThoughItNeverReturns() {
    handOutOldValuesToC();
    cell.servers.remove("b").host.kill();
    cell.join();
    time.pass(3 * SECOND);

    assertThat(read(cell.servers.get("c"))).containsOnly("v1");
  }

  private void handOutOldValuesToC() {
    leaveItToTheDropper();
    cell.peerWire("a", "b").lose(1);
    writeAndDrop();
    time.pass(1400 * MS);
    read(cell.servers.get("c"));
  }

  @ParameterizedTest
  @CsvSource({"true,0", "false,25"})
  void aRestartRepeatsNoDropOrAfterACrashOnlyThoseOfItsOwnKeys(boolean clean, int mostLost) {
    Server leaver = cell.servers.get("b");
    if (clean) {
      leaver.pool.handOver();
      time.pass(SECOND);
    }
    cell.servers.remove("b");
    ArenaStore store = clean ? leaver.stop() : Server.emptyStore();
    leaver.host.kill();
    cell.join();
    writeAndDrop();
    time.pass(4 * SECOND);
    cell.servers.values().forEach(this::read);
    cell.start("b", 1, store, settings -> settings);
    cell.join();
    time.pass(5 * SECOND);

    assertThat(cell.servers.get("c").peek(origin, KEYS))
        .hasSizeGreaterThanOrEqualTo(KEYS.length - mostLost);
  }

  private List<String> readOnReturn(ArenaStore kept) {
    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    return read(back);
  }

  /** Leaves the dropping server as the only one that can tell the others. */
  private void leaveItToTheDropper() {
    cell.servers.values().forEach(server -> server.passesNoDropsOn = server != dropper);
  }

  private void writeAndDrop() {
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      dropper.drop(origin, key);
    }
  }

  private void dropManyOthers() {
    IntStream.range(0, 50_000).forEach(key -> dropper.drop(origin, "other" + key));
  }

  private int fetches() {
    return cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }

  private List<String> read(Server server) {
    List<Server.Read> reads = server.send(origin, KEYS);
    time.pass(500 * MS);
    return reads.stream().map(read -> read.content).toList();
  }
}
