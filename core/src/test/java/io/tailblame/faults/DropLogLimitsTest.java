package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.ArenaStore;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More drops than a server's log holds, and drops that stay in the log for long. */
class DropLogLimitsTest {
  private static final String[] KEYS =
      IntStream.range(0, 50).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");
  private final Server dropper = cell.start("a", settings -> settings);

  @BeforeEach
  void fillEveryServer() {
    List.of("b", "c", "d").forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    cell.servers.values().forEach(this::read);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void anAbsentServerHearsOfLostDropsThoughTheDropperHasGone(int millisPerThousand) {
    ArenaStore kept = cell.servers.remove("b").stop();
    cell.join();
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      dropper.drop(origin, key);
    }
    dropOthers(50, millisPerThousand);
    time.pass(SECOND);
    cell.servers.remove("a").stop();
    cell.join();

    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(SECOND);

    assertThat(read(back)).containsOnly("v1");
  }

  @Test
  void aBulkOfDropsWhoseFramesOvertakeEachOtherCostsNoOtherEntry() {
    cell.peerWire("a", "b").delay(0, 5 * MS);

    dropOthers(200, 4);
    time.pass(3 * SECOND);

    assertThat(cell.servers.get("b").send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void aBulkWhoseFirstFramesComeLastEndsItsKeysAndNoOthers() {
    Server peer = cell.servers.get("b");
    cell.servers.values().forEach(server -> server.passesNoDropsOn = server != dropper);
    List<Runnable> frames = cell.peerWire("a", "b").hold();
    dropOthers(10, 0);
    origin.writeUnannounced(KEYS[0]);
    dropper.drop(origin, KEYS[0]);
    dropOthers(45, 0);
    time.pass(20 * MS);

    Collections.reverse(frames);
    cell.peerWire("a", "b").heal();
    time.pass(3 * SECOND);

    assertThat(peer.peek(origin, KEYS)).hasSize(KEYS.length - 1);
  }

  @Test
  void anOldFlushIsNotRepeatedForAServerThatJoinsWhileTheDropperIsHeldUp() {
    dropper.drop(origin, "{}*");
    time.pass(60 * SECOND);
    cell.servers.values().forEach(this::read);
    cell.peerWire("a", "e").lose(1);
    Server newcomer = cell.start("e", settings -> settings);
    cell.join();
    time.pass(30 * SECOND);
    read(newcomer);
    assertThat(cell.servers.get("b").peek(origin, KEYS)).hasSameSizeAs(KEYS);

    cell.peerWire("a", "e").heal();
    time.pass(4 * SECOND);

    assertThat(cell.servers.get("b").send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void aReturningServerKeepsItsEntriesThoughOnePeerKeptTooFewDrops() {
    dropper.drop(origin, "first");
    time.pass(SECOND);
    ArenaStore kept = cell.servers.remove("b").stop();
    dropOthers(20, 10);
    time.pass(SECOND);
    cell.start("a", 1, dropper.stop(), settings -> settings);
    cell.join();

    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(back.peek(origin, KEYS)).hasSameSizeAs(KEYS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void withNoFeedANewServerTakesItsPeersValuesFromAfterOldDrops(int thousandsOfOthers) {
    UnaryOperator<BackendSettings> longer =
        it -> it.withFeed(null).withMaxStalenessNanos(3600 * SECOND);
    List.of("b", "c", "d").forEach(name -> cell.start(name, longer));
    cell.join();
    dropper.drop(origin, "{}*");
    dropOthers(thousandsOfOthers, 10);
    time.pass(5 * SECOND);
    cell.servers.remove("a").stop();
    cell.join();
    read(cell.servers.get("b"));
    Server newcomer = cell.start("e", longer);
    cell.join();
    time.pass(3 * SECOND);
    cell.servers.values().forEach(server -> server.fetches = 0);

    read(newcomer);

    assertThat(cell.servers.values()).allMatch(server -> server.fetches == 0);
  }

  @Test
  void aReturningServerKeepsItsEntriesThoughEachOfItsPeersDroppedManyKeys() {
    ArenaStore kept = cell.servers.remove("b").stop();
    for (int key = 1; key <= 15_000; key++) {
      for (Server server : cell.servers.values()) {
        server.drop(origin, server.name + key);
      }
      time.pass(key % 1000 == 0 ? 10 * MS : 0);
    }
    time.pass(2 * SECOND);

    Server back = cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(3 * SECOND);

    assertThat(back.peek(origin, KEYS)).hasSameSizeAs(KEYS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void aNewServerCountsNoResetForDropsFromBeforeItHeldAnything(int thousandsOfOthers) {
    dropper.drop(origin, "{}*");
    dropOthers(thousandsOfOthers, 10);
    time.pass(5 * SECOND);

    Server newcomer = cell.start("e", it -> it.withMaxStalenessNanos(600 * SECOND));
    time.pass(SECOND);
    cell.join();

    assertThat(newcomer.engine.measure().backends().get(origin.name).count(Counter.FEED_RESETS))
        .isZero();
  }

  @Test
  void withNoFeedANewServerTakesItsPeersValuesFromBeforeLostDrops() {
    UnaryOperator<BackendSettings> longer =
        it -> it.withFeed(null).withMaxStalenessNanos(3600 * SECOND);
    List.of("b", "c", "d").forEach(name -> cell.start(name, longer));
    cell.join();
    read(cell.servers.get("b"));
    origin.writeUnannounced(KEYS[0]);
    dropper.drop(origin, KEYS[0]);
    dropOthers(40, 10);
    time.pass(5 * SECOND);
    cell.servers.remove("a").stop();
    Server newcomer = cell.start("e", longer);
    cell.join();
    time.pass(3 * SECOND);
    cell.servers.values().forEach(server -> server.fetches = 0);

    assertThat(read(newcomer)).startsWith("v1", "v0");
    assertThat(cell.servers.values().stream().mapToInt(server -> server.fetches).sum()).isOne();
  }

  private void dropOthers(int thousands, int millisPerThousand) {
    for (int key = 1; key <= 1000 * thousands; key++) {
      dropper.drop(origin, "other" + key);
      if (key % 1000 == 0) {
        time.pass(millisPerThousand * MS);
      }
    }
  }

  private List<String> read(Server server) {
    List<Server.Read> reads = server.send(origin, KEYS);
    time.pass(500 * MS);
    return reads.stream().map(read -> read.content).toList();
  }
}
