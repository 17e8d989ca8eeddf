package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one slow server costs the pages of the others. A name's first letter is its cell. */
class LimpingServerTest {
  private static final long PAGE_EVERY_NANOS = 2 * MS;

  private final Cell fleet = new Cell(1);
  private final Origin origin = fleet.addOrigin("stock");
  private boolean limping = true;
  private int nextKey;

  @Test
  void aHomeThatKeepsStallingHoldsUpFewPagesAndAddsFewFetches() {
    List<Server> all = start("a1", "a2", "a3", "a4", "a5", "a6");
    limp(all.get(0));
    readNewKeys(all.get(1), 8 * SECOND);
    all.forEach(server -> server.fetches = 0);

    List<Read> reads = readNewKeys(all.get(1), 10 * SECOND);

    assertThat(heldUp(reads)).isLessThan(reads.size() / 500);
    assertThat(all.stream().mapToInt(server -> server.fetches).sum())
        .isLessThan(reads.size() * 105 / 100);
  }

  @Test
  void aHomeThatHasStoppedStallingIsSoonAskedAgain() {
    List<Server> all = start("a1", "a2", "a3", "a4", "a5", "a6");
    limp(all.get(0));
    readNewKeys(all.get(1), 20 * SECOND);
    limping = false;
    fleet.time.pass(5 * SECOND);
    all.get(0).fetches = 0;

    List<Read> reads = readNewKeys(all.get(1), SECOND);

    assertThat(all.get(0).fetches).isGreaterThan(reads.size() / 8);
  }

  @Test
  void whenAllHomesKeepStallingMostAreStillAsked() {
    List<Server> all = start("a1", "a2", "a3", "a4", "a5", "a6");
    Server asker = all.get(0);
    all.subList(1, all.size()).forEach(this::limp);
    for (int second = 0; second < 10; second++) {
      asker.peersAsked.clear();
      readNewKeys(asker, SECOND);
      assertThat(asker.peersAsked).hasSizeGreaterThanOrEqualTo(4);
    }
  }

  @Test
  void aFleetHomeThatKeepsStallingHoldsUpFewOfAnotherCellsPagesAndAddsFewFetches() {
    List<Server> all = start("b1", "a1", "b2", "b3", "c1", "c2");
    limp(all.get(0));
    readNewKeys(all.get(1), 8 * SECOND);
    all.forEach(server -> server.fetches = 0);

    List<Read> reads = readNewKeys(all.get(1), 10 * SECOND);

    assertThat(heldUp(reads)).isLessThan(reads.size() / 500);
    assertThat(all.stream().mapToInt(server -> server.fetches).sum())
        .isLessThan(reads.size() * 105 / 100);
  }

  @Test
  void onePauseMovesNoKeysOnceItIsOver() {
    List<Server> all = start("a1", "a2", "a3", "a4", "a5", "a6");
    readNewKeys(all.get(1), SECOND);
    all.get(0).host.pause();
    fleet.time.after(400 * MS, () -> all.get(0).host.resume(fleet.random));
    readNewKeys(all.get(1), 500 * MS);
    all.get(0).fetches = 0;

    List<Read> reads = readNewKeys(all.get(1), 500 * MS);

    assertThat(all.get(0).fetches).isGreaterThan(reads.size() / 8);
  }

  @Test
  void aStallingHomesKeysAreStillFetchedOnceForTheWholeFleet() {
    List<Server> all = start("b1", "a1", "a2", "b2", "b3", "c1", "c2");
    limp(all.get(0));
    List<Server> others = all.subList(1, all.size());
    others.forEach(server -> readNewKeys(server, SECOND));
    others.forEach(server -> readNewKeys(server, 500 * MS));
    all.forEach(server -> server.fetches = 0);

    for (int key = 0; key < 500; key++) {
      for (Server server : others) {
        server.send(origin, "shared" + key);
      }
      fleet.time.pass(PAGE_EVERY_NANOS);
    }

    assertThat(all.get(0).fetches).isLessThan(20);
    assertThat(all.stream().mapToInt(server -> server.fetches).sum()).isBetween(495, 510);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1 a2 a3 a4 a5 a6 a7", "a1 a2 b1 b2 c1 c2 c3"})
  void keysThatLateHomesHoldAreNotFetchedAgain(String names) {
    assertThat(fetchesWithLateHomes(names, /* newKeysInFour= */ 0)).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1 a2 a3 a4 a5 a6 a7", "a1 a2 b1 b2 c1 c2 c3"})
  void aBackendThatHasNewKeysTooGetsFewMoreFetchesForLateHomes(String names) {
    assertThat(fetchesWithLateHomes(names, /* newKeysInFour= */ 1)).isBetween(1000, 1300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1 a2 a3 a4 a5 a6", "b1 a1 b2 b3 c1 c2"})
  void aPathThatKeepsStallingHoldsUpFewPagesAndAddsFewFetches(String names) {
    List<Server> all = start(names.split(" "));
    int stored = readNewKeys(all.get(2), 6 * SECOND).size();
    limp(fleet.peerWire(all.get(0).name, all.get(1).name));
    readNewKeys(all.get(1), SECOND);
    all.forEach(server -> server.fetches = 0);
    nextKey = 0;

    List<Read> reads = readNewKeys(all.get(1), stored * PAGE_EVERY_NANOS);

    assertThat(heldUp(reads)).isLessThan(reads.size() / 500);
    assertThat(all.stream().mapToInt(server -> server.fetches).sum()).isLessThan(stored / 50);
  }

  @Test
  void aPathThatHasStoppedStallingIsSoonUsedAgain() {
    List<Server> all = start("a1", "a2", "a3", "a4", "a5", "a6");
    limp(fleet.peerWire("a1", "a2"));
    readNewKeys(all.get(1), SECOND);
    limping = false;
    fleet.time.pass(5 * SECOND);
    all.get(0).fetches = 0;

    List<Read> reads = readNewKeys(all.get(1), SECOND);

    assertThat(all.get(0).fetches).isGreaterThan(reads.size() / 8);
  }

  @Test
  void aServerWhosePathsAllKeepStallingAvoidsOnlyOnePeerInSix() {
    List<Server> all = start("a1", "a2", "a3", "a4", "a5", "a6");
    List<Server> homes = all.subList(1, all.size());
    homes.forEach(home -> limp(fleet.peerWire(home.name, "a1")));
    readNewKeys(all.get(0), SECOND);
    homes.forEach(home -> home.fetches = 0);

    List<Read> reads = readNewKeys(all.get(0), 2 * SECOND);

    assertThat(homes).filteredOn(home -> home.fetches > reads.size() / 12).hasSizeGreaterThan(3);
  }

  /** Counts the fetches for 4,000 pages. Each has a key that is stored once, and some a new one. */
  private int fetchesWithLateHomes(String names, int newKeysInFour) {
    List<Server> all = start(names.split(" "));
    List<Server> prompt = Stream.of(1, 3, 5, 6).map(all::get).toList();
    int stored = readNewKeys(all.get(0), 12 * SECOND).size();
    Stream.of(0, 2, 4).map(all::get).forEach(server -> limp(server, 15 * MS, 55 * MS));
    List<Read> reads = new ArrayList<>();
    for (int page = 0; page < stored; page++) {
      if (page == stored - 4000) {
        all.forEach(server -> server.fetches = 0);
      }
      Server asker = prompt.get(fleet.random.nextInt(prompt.size()));
      reads.addAll(asker.send(origin, "k" + page));
      if (page % 4 < newKeysInFour) {
        reads.addAll(asker.send(origin, "new" + page));
      }
      fleet.time.pass(PAGE_EVERY_NANOS);
    }
    fleet.time.pass(100 * MS);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    return all.stream().mapToInt(server -> server.fetches).sum();
  }

  private List<Server> start(String... names) {
    List<Server> all = Stream.of(names).map(name -> fleet.start(name, same -> same)).toList();
    all.forEach(server -> server.placeAmong(List.of(names)));
    fleet.time.pass(3 * SECOND);
    return all;
  }

  /** Stalls a server for 30 ms in every 70. */
  private void limp(Server server) {
    limp(server, 30 * MS, 70 * MS);
  }

  private void limp(Server server, long stallNanos, long everyNanos) {
    if (limping) {
      server.host.pause();
      fleet.time.after(stallNanos, () -> server.host.resume(fleet.random));
      fleet.time.after(everyNanos, () -> limp(server, stallNanos, everyNanos));
    }
  }

  /** Holds a wire's frames for 30 ms in every 70. */
  private void limp(Wire wire) {
    if (limping) {
      wire.hold();
      fleet.time.after(30 * MS, wire::heal);
      fleet.time.after(70 * MS, () -> limp(wire));
    }
  }

  private List<Read> readNewKeys(Server server, long nanos) {
    List<Read> reads = new ArrayList<>();
    for (int page = 0; page < nanos / PAGE_EVERY_NANOS; page++) {
      reads.addAll(server.send(origin, "k" + nextKey++));
      fleet.time.pass(PAGE_EVERY_NANOS);
    }
    fleet.time.pass(100 * MS);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    return reads;
  }

  private static long heldUp(List<Read> reads) {
    return reads.stream().filter(read -> read.tookNanos > 5 * MS).count();
  }
}
