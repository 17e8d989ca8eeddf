package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.store.ArenaStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that are killed together, and come back with their memory one by one. */
class FleetCrashTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final String KEY = "{g}dropped";
  private static final String[] OTHERS =
      IntStream.range(0, 30).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Map<String, ArenaStore> memories = new HashMap<>();

  @BeforeEach
  void fillEveryServer() {
    NAMES.forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    time.pass(5 * SECOND);
    for (Server server : cell.servers.values()) {
      server.send(origin, OTHERS);
      server.read(origin, KEY);
      time.pass(SECOND);
    }
  }

  private Server server(String name) {
    return cell.servers.get(name);
  }

  private void crash(List<String> names) {
    names.forEach(name -> memories.put(name, cell.servers.remove(name).crash()));
  }

  /** Every server is killed as the drop is confirmed, with its frames still on the wire. */
  private void dropAndCrashAll(String dropped) {
    origin.writeUnannounced(KEY);
    server("a").drop(origin, dropped);
    server("a").engine.confirmDrops(safe -> crash(NAMES));
    time.pass(3 * SECOND);
  }

  private void restart(String... names) {
    for (String name : names) {
      cell.start(name, 1, memories.remove(name), settings -> settings).pool.setMembers(NAMES);
    }
  }

  /** Any old value would also break the cell's invariants. */
  private void assertNobodyServesTheOldValueFor(long nanos) {
    for (long end = time.now() + nanos; time.now() < end; time.pass(100 * MS)) {
      cell.servers.values().forEach(it -> assertThat(it.peek(origin, KEY)).doesNotContain("v0"));
    }
  }

  private int hitsAt(String name) {
    return server(name).peek(origin, OTHERS).size();
  }

  @ParameterizedTest
  @ValueSource(strings = {KEY, "{g}*"})
  void aConfirmedDropOutlivesACrashOfEveryServer(String dropped) {
    dropAndCrashAll(dropped);

    restart("a", "b", "c");

    assertNobodyServesTheOldValueFor(1500 * MS);
    assertThat(NAMES).allMatch(name -> hitsAt(name) == OTHERS.length);
    assertThat(server("c").read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void theOthersWithholdTheirEntriesUntilTheDroppingServerIsBack() {
    dropAndCrashAll(KEY);
    restart("b", "c");
    assertNobodyServesTheOldValueFor(20 * SECOND);
    assertThat(server("b").pool.isStarting()).as("it takes pages meanwhile").isFalse();

    restart("a");

    assertNobodyServesTheOldValueFor(2 * SECOND);
    assertThat(NAMES).allMatch(name -> hitsAt(name) == OTHERS.length);
  }

  @Test
  void aServerThatStoppedCleanlyWaitsForItsPeersToo() {
    memories.put("c", cell.servers.remove("c").stop());
    origin.writeUnannounced(KEY);
    server("a").drop(origin, KEY);
    time.pass(3 * SECOND);
    crash(List.of("a", "b"));

    restart("c");
    assertNobodyServesTheOldValueFor(20 * SECOND);
    restart("a", "b");

    assertNobodyServesTheOldValueFor(2 * SECOND);
    assertThat(hitsAt("c")).isEqualTo(OTHERS.length);
  }

  @Test
  void aFleetThatStopsCleanlyKeepsItsEntries() {
    origin.writeUnannounced(KEY);
    server("a").drop(origin, KEY);
    for (String name : NAMES) {
      time.pass(3 * SECOND);
      memories.put(name, cell.servers.remove(name).stop());
    }

    restart("a", "b", "c");

    assertNobodyServesTheOldValueFor(1500 * MS);
    assertThat(NAMES).allMatch(name -> hitsAt(name) == OTHERS.length);
  }

  /** An offer that is not answered within a turn is followed by a probe. */
  @Test
  void anOfferThatWasAnsweredLateHoldsUpNoEntries() {
    dropAndCrashAll(KEY);
    cell.peerWire("b", "a").delay(600 * MS, 0);
    restart("a", "b", "c");
    time.pass(3 * SECOND);
    cell.peerWire("b", "a").heal();

    assertNobodyServesTheOldValueFor(15 * SECOND);
    assertThat(NAMES).allMatch(name -> hitsAt(name) == OTHERS.length);
  }

  @Test
  void aServerTellsItsKeptDropsBeforeItsAppHasAddedTheirBackend() {
    dropAndCrashAll(KEY);
    restart("b", "c");
    cell.origins.clear();
    restart("a");

    for (int step = 0; step < 30; step++) {
      time.pass(100 * MS);
      assertThat(server("c").peek(origin, KEY)).doesNotContain("v0");
    }
    assertThat(hitsAt("c")).isEqualTo(OTHERS.length);
  }

  @Test
  void aChangeThatTheFeedNamesGivesAWithheldEntryNoLease() {
    dropAndCrashAll(KEY);
    restart("b", "c");
    time.pass(2 * SECOND);

    origin.write(KEY);

    assertNobodyServesTheOldValueFor(2 * SECOND);
  }

  @Test
  void theWaitGoesOnThroughAnotherRestart() {
    dropAndCrashAll(KEY);
    restart("b", "c");
    time.pass(2 * SECOND);

    crash(List.of("b"));
    memories.put("c", cell.servers.remove("c").stop());
    restart("b", "c");

    assertNobodyServesTheOldValueFor(10 * SECOND);
  }

  @Test
  void aServerThatNeverReturnsCostsTheOthersTheirEntriesOnlyOnce() {
    dropAndCrashAll(KEY);
    restart("b", "c");
    assertNobodyServesTheOldValueFor(70 * SECOND);
    server("b").send(origin, OTHERS);
    time.pass(SECOND);

    crash(List.of("b", "c"));
    restart("b", "c");

    assertNobodyServesTheOldValueFor(2 * SECOND);
    assertThat(hitsAt("b")).isEqualTo(OTHERS.length);
  }

  @Test
  void aServerThatIsBackWithoutItsMemoryEndsTheOthersEntries() {
    dropAndCrashAll(KEY);
    memories.put("a", Server.emptyStore());
    restart("a", "b", "c");

    assertNobodyServesTheOldValueFor(5 * SECOND);
  }

  @Test
  void soDoesItForABackendThatOnlyTheirNextProcessesOpen() {
    dropAndCrashAll(KEY);
    memories.put("a", Server.emptyStore());
    cell.origins.clear();
    restart("a", "b", "c");
    time.pass(3 * SECOND);
    crash(NAMES);
    cell.origins.put(origin.name, origin);
    restart("a", "b", "c");

    assertNobodyServesTheOldValueFor(5 * SECOND);
  }

  @Test
  void soDoesAServerThatHasRemovedTheBackendSince() {
    dropAndCrashAll(KEY);
    restart("a");
    server("a").engine.removeBackend(origin.name);
    time.pass(2 * SECOND);
    crash(List.of("a"));
    restart("a", "b", "c");

    assertNobodyServesTheOldValueFor(5 * SECOND);
  }

  @Test
  void onePeerThatLivedOnIsEnough() {
    crash(List.of("a", "b"));
    origin.writeUnannounced(KEY);
    server("c").drop(origin, KEY);
    time.pass(3 * SECOND);

    restart("b");

    assertNobodyServesTheOldValueFor(1500 * MS);
    assertThat(hitsAt("b")).isEqualTo(OTHERS.length);
  }

  @Test
  void aVerdictThatOneServerHeardOutlivesTheCrash() {
    origin.writeUnannounced(KEY);
    server("a").tellsNoVerdicts = true;
    server("a").accusesFeeds = true;
    time.pass(300 * MS);
    crash(NAMES);
    time.pass(3 * SECOND);

    restart("a", "b", "c");

    assertNobodyServesTheOldValueFor(20 * SECOND);
  }
}
