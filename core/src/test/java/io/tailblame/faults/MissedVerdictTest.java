package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.ArenaStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server is away for the whole time in which its cell does not believe a feed. */
class MissedVerdictTest {
  private static final List<String> MENDED =
      IntStream.range(0, 30).mapToObj(key -> "mended" + key).toList();

  private final Cell cell = new Cell(Long.getLong("seed", 1));
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private int verdicts;

  @BeforeEach
  void cacheTheKeysOnOneServer() {
    List.of("finder", "other", "away").forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    MENDED.forEach(key -> server("away").read(origin, key));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1200})
  void aServerThatKeptItsCacheGivesUpItsOldEntries(int secondsLater) {
    ArenaStore kept = server("away").stop();
    mendByHandAndPassAVerdict();
    time.pass(secondsLater * SECOND);

    start("away", kept);

    assertSoonMended();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1200})
  void aServerThatWasCutOffGivesUpItsOldEntries(int secondsLater) {
    withWiresOfAway(wire -> wire.lose(1));
    mendByHandAndPassAVerdict();
    time.pass(secondsLater * SECOND);

    withWiresOfAway(Wire::heal);

    assertSoonMended();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVerdictReachesAServerThoughTheOthersRestartInTurnMeanwhile(boolean keepingCaches) {
    withWiresOfAway(wire -> wire.lose(1));
    mendByHandAndPassAVerdict();
    for (String name : List.of("finder", "other")) {
      restart(name, keepingCaches);
    }

    withWiresOfAway(Wire::heal);

    assertSoonMended();
  }

  @ParameterizedTest
  @ValueSource(ints = {1200, 1202, 1204})
  void aServerThatReturnsHearsOfAnOldVerdictWithinASecond(int secondsLater) {
    ArenaStore kept = server("away").stop();
    mendByHandAndPassAVerdict();
    time.pass(secondsLater * SECOND);

    start("away", kept);

    assertThat(server("away").peek(origin, MENDED.toArray(String[]::new))).isEmpty();
  }

  @Test
  void aServerThatWasSuspendedForLongerThanItHadRunGivesUpItsOldEntries() {
    withWiresOfAway(wire -> wire.lose(1));
    mendByHandAndPassAVerdict();
    server("away").host.suspendFor(300 * SECOND);
    server("away").host.resume(cell.random);

    withWiresOfAway(Wire::heal);

    assertSoonMended();
  }

  @Test
  void aVerdictReachesServersThatDoNotPoolTheBackend() {
    for (Server server : cell.servers.values()) {
      server.engine.changeBackend(server.backend(origin).settings().withPooled(false));
    }

    mendByHandAndPassAVerdict();

    assertThat(server("away").peek(origin, MENDED.toArray(String[]::new))).isEmpty();
  }

  @Test
  void aVerdictReachesACellWhoseOtherServersLackTheBackend() {
    List<String> lacking = List.of("a1", "a2");
    lacking.forEach(name -> cell.start(name, each -> each).engine.removeBackend(origin.name));
    cell.servers.remove("other").host.kill();
    cell.servers.values().forEach(it -> it.placeAmong(List.of("a1", "a2", "away", "finder")));
    time.pass(6 * SECOND);

    mendByHandAndPassAVerdict();

    assertThat(server("away").peek(origin, MENDED.toArray(String[]::new))).isEmpty();
  }

  @Test
  void aVerdictReachesAServerThoughAllThatHeardItCrashTogether() {
    ArenaStore kept = server("away").stop();
    mendByHandAndPassAVerdict();
    List.of("finder", "other").forEach(name -> cell.start(name, settings -> settings));
    cell.join();

    start("away", kept);

    assertSoonMended();
  }

  @Test
  void aVerdictReachesAServerThatHeardAnEarlierVerdict() {
    passAVerdict();
    MENDED.forEach(key -> server("away").read(origin, key));

    aServerThatKeptItsCacheGivesUpItsOldEntries(3);
  }

  @Test
  void aKeptEntryIsNotServedBeforeTheVerdictIsHeard() {
    ArenaStore kept = server("away").stop();
    mendByHandAndPassAVerdict();
    List.of("finder", "other").forEach(name -> server(name).tellsNoVerdicts = true);

    start("away", kept);
    time.pass(3 * SECOND);

    assertThat(server("away").peek(origin, MENDED.toArray(String[]::new))).isEmpty();
  }

  @Test
  void whatItHandsOutBeforeItHearsIsGivenUpToo() {
    withWiresOfAway(wire -> wire.lose(1));
    mendByHandAndPassAVerdict();
    List<Server> present = List.of(server("finder"), server("other"));
    present.forEach(server -> server.lostFrames.add(MessageKind.SPOT_CHECK));
    withWiresOfAway(Wire::heal);
    time.pass(3 * SECOND);
    present.forEach(server -> MENDED.forEach(key -> lookUp(server, key)));
    assertThat(server("other").peek(origin, MENDED.toArray(String[]::new))).contains("v0");

    present.forEach(server -> server.lostFrames.clear());

    assertSoonMended();
  }

  @Test
  void whatItHandsOutIsGivenUpThoughItCrashesBeforeItHears() {
    withWiresOfAway(wire -> wire.lose(1));
    mendByHandAndPassAVerdict();
    List<Server> present = List.of(server("finder"), server("other"));
    present.forEach(server -> server.tellsNoVerdicts = true);
    withWiresOfAway(Wire::heal);
    time.pass(3 * SECOND);
    MENDED.forEach(key -> lookUp(server("other"), key));
    assertThat(server("other").peek(origin, MENDED.toArray(String[]::new))).contains("v0");

    cell.servers.remove("away").host.kill();
    present.forEach(server -> server.tellsNoVerdicts = false);
    cell.join();

    assertSoonMended();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeployUnderLoadAfterAVerdictStartsNoOther(boolean keepingCaches) {
    passAVerdict();
    time.pass(1200 * SECOND);

    for (String name : List.of("finder", "away", "other", "finder")) {
      cell.servers.values().forEach(server -> MENDED.forEach(key -> lookUp(server, name + key)));
      restart(name, keepingCaches);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeployAfterAVerdictThatAllHeardStartsNoOther(boolean keepingCaches) {
    passAVerdict();
    server("other").read(origin, "hot");

    for (String name : List.of("finder", "away", "other", "finder")) {
      restart(name, keepingCaches);
    }

    assertThat(server("other").read(origin, "hot").hit).isEqualTo(keepingCaches);
  }

  @Test
  void aServerThatHasCaughtTheFeedTakesNoValueOnItsWordFromAPeer() {
    cell.servers.values().forEach(server -> server.lostFrames.add(MessageKind.SPOT_CHECK));
    MENDED.forEach(origin::writeUnannounced);
    reachAVerdict();
    time.pass(3 * SECOND);

    MENDED.forEach(key -> assertThat(server("finder").read(origin, key).content).isEqualTo("v1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSuccessorOfAServerThatMissedAVerdictGivesUpWhatItWasHanded(boolean nameIsUsedAgain) {
    withWiresOf("away", wire -> wire.lose(1));
    withWiresOf("successor", wire -> wire.lose(1));
    mendByHandAndPassAVerdict();
    start("successor", Server.emptyStore());
    time.pass(2 * SECOND);
    MENDED.forEach(key -> lookUp(server("successor"), key));
    cell.servers.remove("away").stop();
    if (nameIsUsedAgain) {
      cell.start("away", settings -> settings);
    }
    cell.join();
    assertThat(server("successor").peek(origin, MENDED.toArray(String[]::new))).contains("v0");

    withWiresOf("away", Wire::heal);
    withWiresOf("successor", Wire::heal);
    time.pass(SECOND);

    assertThat(server("successor").peek(origin, MENDED.toArray(String[]::new))).isEmpty();
    assertSoonMended();
  }

  @Test
  void newServersThatTakeValuesBeforeTheyHearOfAnOldVerdictStartNoOther() {
    passAVerdict();
    List<Server> old = List.copyOf(cell.servers.values());
    old.forEach(server -> server.lostFrames.add(MessageKind.SPOT_CHECK));
    for (String name : List.of("first", "second")) {
      start(name, Server.emptyStore());
      MENDED.forEach(key -> lookUp(server(name), key));
    }

    old.forEach(server -> server.lostFrames.clear());

    assertBelievedFor(20);
  }

  @Test
  void aDifferenceThatWasSeenDuringAVerdictStartsNoOtherAsThatEnds() {
    Server finder = server("finder");
    finder.read(origin, "seen");
    reachAVerdict();
    origin.writeUnannounced("seen");
    finder.sendFresh(origin, "seen");

    time.pass(32 * SECOND);

    assertBelievedFor(10);
  }

  @Test
  void aMissedVerdictIsMadeUpForOnce() {
    aServerThatWasCutOffGivesUpItsOldEntries(3);

    withWiresOfAway(wire -> wire.lose(1));
    assertBelievedFor(40);
    withWiresOfAway(Wire::heal);

    assertBelievedFor(40);
  }

  private void mendByHandAndPassAVerdict() {
    MENDED.forEach(origin::writeUnannounced);
    passAVerdict();
  }

  private void passAVerdict() {
    reachAVerdict();
    time.pass(32 * SECOND);
    assertThat(disbelieves(server("finder"))).isFalse();
  }

  private void reachAVerdict() {
    Server finder = server("finder");
    String key = "checked" + verdicts++;
    lookUp(finder, key);
    time.pass(SECOND);
    origin.writeUnannounced(key);
    for (int step = 0; step < 2000 && !disbelieves(finder); step++) {
      lookUp(finder, key);
    }
    assertThat(disbelieves(finder)).isTrue();
  }

  private void assertSoonMended() {
    time.pass(8 * SECOND);
    for (int times = 0; times < 2; times++) {
      for (Server server : cell.servers.values()) {
        MENDED.forEach(key -> assertThat(server.read(origin, key).content).isEqualTo("v1"));
      }
      time.pass(10 * SECOND);
    }
    assertBelievedFor(1);
  }

  private void assertBelievedFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      time.pass(SECOND);
      assertThat(cell.servers.values()).noneMatch(this::disbelieves);
    }
  }

  private void restart(String name, boolean keepingCache) {
    ArenaStore kept = server(name).stop();
    start(name, keepingCache ? kept : Server.emptyStore());
    assertBelievedFor(10);
  }

  private void start(String name, ArenaStore store) {
    cell.start(name, 1, store, settings -> settings);
    cell.join();
  }

  private void withWiresOfAway(Consumer<Wire> action) {
    withWiresOf("away", action);
  }

  private void withWiresOf(String name, Consumer<Wire> action) {
    for (String peer : List.of("finder", "other")) {
      action.accept(cell.peerWire(name, peer));
      action.accept(cell.peerWire(peer, name));
    }
  }

  /** Goes round the cell's judge, since stale values are expected until the feed is caught. */
  private void lookUp(Server server, String key) {
    Page page = server.engine.openPage();
    Round round = page.round();
    round.lookup(server.backend(origin), Key.of(key), new HeapSink());
    round.send(page::close);
    time.pass(50 * MS);
  }

  private boolean disbelieves(Server server) {
    var conditions = server.engine.measure().backends().get(origin.name).conditions();
    return conditions.containsKey(Condition.FEED_NOT_BELIEVED);
  }

  private Server server(String name) {
    return cell.servers.get(name);
  }
}
