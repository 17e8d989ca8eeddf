package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import io.tailblame.source.Source;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When values are packed, and what must not notice. Every reply is checked byte for byte. */
class PackingTest {
  private static final int CAPACITY_BYTES = 8 << 20;
  private static final int VALUE_BYTES = 10_000;
  private static final int SMALL_BYTES = 3000;

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("reviews");
  private final Map<String, ByteBuffer> memories = new HashMap<>();

  @BeforeEach
  void padValues() {
    origin.paddingBytes = key -> VALUE_BYTES;
  }

  private Server start(String name) {
    ByteBuffer memory = ByteBuffer.allocateDirect(CAPACITY_BYTES + 64).alignedSlice(64);
    memories.put(name, memory);
    ByteBuffer annex = ByteBuffer.allocateDirect((int) ArenaStore.annexBytes(CAPACITY_BYTES));
    ArenaStore store = ArenaStore.over(List.of(memory), List.of(annex), CAPACITY_BYTES, false);
    Server server = cell.start(name, 1, store, each -> each);
    cell.join();
    return server;
  }

  private Server startTight(String name) {
    Server server = start(name);
    tighten(server);
    return server;
  }

  private static void tighten(Server server) {
    Partition ballast = server.engine.store().open("ballast");
    for (int key = 0; key < 220; key++) {
      ballast.write(Key.of("k" + key), Value.wrap(new byte[33_000]), 1, Tier.HOME);
    }
    assertThat(ballast.isTight()).isTrue();
  }

  private void readKeys(Server server, int from, int to) {
    for (int key = from; key < to; key++) {
      assertThat(server.read(origin, "k" + key).content).startsWith("v");
    }
  }

  private long count(Server server, Counter counter) {
    return server.engine.measure().backends().get(origin.name).count(counter);
  }

  private Usage usage(Server server) {
    return server.engine.store().usage().get(origin.name);
  }

  private long bytesAnEntry(Server server) {
    return usage(server).liveBytes() / usage(server).entries();
  }

  @Test
  void aStoreWithRoomToSparePacksNothing() {
    Server server = start("a");

    readKeys(server, 0, 600);
    time.pass(SECOND);

    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isZero();
  }

  @Test
  void valuesThatNoFeedRenewsAndNoPeerGetsAreNotPacked() {
    Server server = cell.start("a", each -> each.withFeed(null).withPooled(false));
    tighten(server);

    readKeys(server, 0, 100);
    time.pass(SECOND);

    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_BYTES, VALUE_BYTES})
  void valuesThatNoPeerGetsArePackedOnlyOnceEvictedKeysComeBack(int valueBytes) {
    origin.paddingBytes = key -> valueBytes;
    Server server = cell.start("a", each -> each.withPooled(false));
    int keys = 2 * CAPACITY_BYTES / valueBytes;

    readKeys(server, 0, keys);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isZero();

    IntStream.range(0, 3).forEach(pass -> readKeys(server, 0, keys));
    assertThat(usage(server).entries()).isEqualTo(keys);
  }

  @Test
  void evictedKeysThatComeBackFromTheDiskShowAShortageToo() {
    origin.paddingBytes = key -> SMALL_BYTES;
    Box box = new Box(cell, "a");
    box.start(1, each -> each.withPooled(false), server -> {});
    time.pass(6 * SECOND);
    int keys = 3 * CAPACITY_BYTES / SMALL_BYTES / 2;

    for (int read = 0; read < 4 * keys; read++) {
      box.server.read(origin, "k" + read % keys);
      time.pass(4 * MS); // Slowly enough for the disk's budget to take every value.
    }

    assertThat(count(box.server, Counter.EVICTION_FETCHES)).isLessThan(keys / 20);
    assertThat(usage(box.server).entries()).isEqualTo(keys);
  }

  private Server startShortOfSpace() {
    origin.paddingBytes = key -> SMALL_BYTES;
    Server server = cell.start("a", each -> each.withPooled(false));
    server.engine.chores().shareWith(server.host);
    IntStream.range(0, 3).forEach(pass -> readKeys(server, 0, 2 * CAPACITY_BYTES / SMALL_BYTES));
    time.pass(SECOND);
    return server;
  }

  private static void runLoop(Server server, double ran, double waited) {
    IntStream.range(0, 30).forEach(period -> server.engine.chores().loopTook(ran, waited));
  }

  @Test
  void packingForSpacePausesWhileAPromptLoopWaitsForCores() {
    Server server = startShortOfSpace();
    runLoop(server, 0.5, 0.3);
    long packedBytes = count(server, Counter.BYTES_BEFORE_PACKING);

    readKeys(server, -5, 0);
    time.pass(SECOND);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isEqualTo(packedBytes);

    runLoop(server, 0.2, 0);
    readKeys(server, -10, -5);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isGreaterThan(packedBytes);
  }

  @Test
  void aPeersHitsLeaveAnEntryPlainOnlyWhileCoresAreShort() {
    origin.paddingBytes = key -> SMALL_BYTES;
    Server home = start("a");
    IntStream.range(0, 3).forEach(pass -> readKeys(home, 0, 2 * CAPACITY_BYTES / SMALL_BYTES));
    Server asker = start("b");
    time.pass(10 * SECOND);
    String key =
        IntStream.range(5000, 5100)
            .mapToObj(rank -> "k" + rank)
            .filter(each -> home.pool.isHome(Key.of(each)))
            .findFirst()
            .orElseThrow();
    asker.engine.chores().shareWith(new Host(time, 1e-9)); // It never gets round to storing a copy.
    runLoop(asker, 0.7, 0);
    long liveBytes = usage(home).liveBytes();

    IntStream.range(0, 100).forEach(read -> asker.read(origin, key));
    assertThat(usage(home).liveBytes()).isEqualTo(liveBytes);

    runLoop(home, 0.5, 0.3);
    IntStream.range(0, 30).forEach(read -> asker.read(origin, key));
    assertThat(usage(home).liveBytes()).isGreaterThan(liveBytes + SMALL_BYTES / 2);
  }

  @Test
  void aBusyLoopLeavesPackingToTheBackground() {
    Server server = startShortOfSpace();
    runLoop(server, 0.7, 0);
    long packedBytes = count(server, Counter.BYTES_BEFORE_PACKING);

    readKeys(server, -1, 0);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isEqualTo(packedBytes);

    time.pass(SECOND);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isGreaterThan(packedBytes);
  }

  @Test
  void packingForSpacePausesWhilePagesMeetALateLoop() {
    origin.paddingBytes = key -> SMALL_BYTES;
    Server server = cell.start("a", each -> each.withPooled(false));
    int keys = 2 * CAPACITY_BYTES / SMALL_BYTES;
    IntStream.range(0, 3).forEach(pass -> readKeys(server, 0, keys));
    for (int stall = 0; stall < 20; stall++) {
      var unused = server.engine.gate().isOpen(server.host.nanos());
      server.host.pause();
      time.pass(40 * MS);
      server.host.resume(cell.random);
      time.pass(MS);
    }
    long packedBytes = count(server, Counter.BYTES_BEFORE_PACKING);

    readKeys(server, keys, keys + 5);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isEqualTo(packedBytes);

    time.pass(SECOND);
    readKeys(server, keys + 5, keys + 10);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isGreaterThan(packedBytes);
  }

  @Test
  void valuesThatAreQuickerToFetchThanToPackAreEvictedInstead() {
    Source free = batch -> batch.answer(0, origin.value(batch.keys().get(0).toString()));
    Server server =
        cell.start(
            "a",
            each -> BackendSettings.of(origin.name, free).withFeed(each.feed()).withPooled(false));

    for (int page = 0; page < 15_000; page++) {
      server.read(origin, "k" + page % 1200);
      time.pass(MS);
    }

    assertThat(count(server, Counter.EVICTION_FETCHES)).isGreaterThan(1000);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING)).isZero();
  }

  /** Returns a server whose entries k0 to k99 need its dictionary. */
  private Server startWithADictionary(String name) {
    origin.paddingBytes = key -> SMALL_BYTES;
    Server server = start(name);
    readKeys(server, 100, 280);
    tighten(server);
    showShortage(server);
    readKeys(server, 400, 500);
    time.pass(SECOND);
    int bytesAlone = ZstdCompressor.INSTANCE.pack(origin.value("k0")).sizeBytes();
    long before = count(server, Counter.BYTES_AFTER_PACKING);
    IntStream.range(0, 3).forEach(pass -> readKeys(server, 0, 100));
    assertThat(count(server, Counter.BYTES_AFTER_PACKING) - before).isBetween(1L, 80L * bytesAlone);
    return server;
  }

  @Test
  void aPeerGetsEntriesThatNeedTheHomesDictionary() {
    Server home = startWithADictionary("b");
    int fetches = home.fetches;
    Server asker = start("a");

    readKeys(asker, 0, 100);

    assertThat(count(asker, Counter.PEER_HITS)).isGreaterThan(30);
    assertThat(home.fetches).isEqualTo(fetches);
    assertThat(count(asker, Counter.UNREADABLE_VALUES)).isZero();
  }

  @Test
  void aPeerGetsValuesThatTheHomeFetchesAndPacksWithItsDictionary() {
    Server home = startWithADictionary("b");
    int fetches = home.fetches;
    Server asker = start("a");

    readKeys(asker, 1000, 1100);

    assertThat(home.fetches - fetches).isGreaterThan(30).isEqualTo(100 - asker.fetches);
  }

  @Test
  void aKeptCacheKeepsItsDictionary() {
    Server next = cell.start("a", 1, startWithADictionary("a").stop(), each -> each);
    cell.join();

    readKeys(next, 0, 100);

    assertThat(next.fetches).isZero();
  }

  @Test
  void entriesThatPagesKeepReadingBecomePlain() {
    Server server = startTight("a");
    readKeys(server, 0, 10);
    assertThat(bytesAnEntry(server)).isLessThan(VALUE_BYTES / 2);

    IntStream.range(0, 200).forEach(page -> readKeys(server, 0, 10));

    assertThat(bytesAnEntry(server)).isGreaterThan(VALUE_BYTES);
    assertThat(server.fetches).isEqualTo(10);
  }

  @Test
  void keysThatFitOnlyWhenPackedAllStayThoughAllAreHot() {
    origin.paddingBytes = key -> 30_000;
    Server server = start("a");
    int keys = 2 * CAPACITY_BYTES / 30_000;

    for (int pass = 0; pass < 60; pass++) {
      readKeys(server, 0, keys);
      time.pass(250 * MS);
    }

    assertThat(usage(server).entries()).isEqualTo(keys);
  }

  @Test
  void aHomePacksThePlainEntriesThatPeersAskFor() {
    Server asker = start("a");
    Server home = start("b");
    readKeys(home, 0, 100);
    tighten(home);
    asker = start(asker.name);

    readKeys(asker, 0, 100);
    time.pass(SECOND);

    assertThat(count(home, Counter.BYTES_BEFORE_PACKING) / VALUE_BYTES).isEqualTo(home.fetches);
  }

  @Test
  void largeValuesArePackedOneAtATimeAfterTheyAreServed() {
    origin.paddingBytes = key -> 270_000;
    Server server = startTight("a");

    List<Server.Read> reads = server.send(origin, "k1", "k2");
    for (int ms = 0; ms < 500 && count(server, Counter.BYTES_BEFORE_PACKING) == 0; ms++) {
      time.pass(MS);
    }

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING) / 270_000).isOne();
    time.pass(10 * MS);
    assertThat(bytesAnEntry(server)).isLessThan(270_000 / 2);
  }

  @Test
  void backgroundPackingRestsAfterASliceThatStartedLate() {
    origin.paddingBytes = key -> 270_000;
    Server server = startTight("a");
    server.send(origin, "k1", "k2", "k3");
    for (int ms = 0; ms < 500 && count(server, Counter.BYTES_BEFORE_PACKING) == 0; ms++) {
      time.pass(MS);
    }

    server.host.pause();
    time.pass(30 * MS);
    server.host.resume(cell.random);
    time.pass(300 * MS);

    assertThat(count(server, Counter.BYTES_BEFORE_PACKING) / 270_000).isEqualTo(2);
    time.pass(SECOND);
    assertThat(count(server, Counter.BYTES_BEFORE_PACKING) / 270_000).isEqualTo(3);
  }

  @Test
  void aDamagedEntryIsAMissAndIsReplaced() {
    Server server = startTight("a");
    readKeys(server, 0, 1);
    damage(server, "k0");

    readKeys(server, 0, 1);

    assertThat(count(server, Counter.UNREADABLE_VALUES)).isOne();
    assertThat(server.fetches).isEqualTo(2);
    assertThat(server.read(origin, "k0").hit).isTrue();
  }

  @Test
  void aDamagedValueFromAPeerIsFetchedInstead() {
    Server home = startTight("b");
    readKeys(home, 0, 20);
    IntStream.range(0, 20).forEach(key -> damage(home, "k" + key));
    Server asker = start("a");

    readKeys(asker, 0, 20);

    assertThat(count(asker, Counter.PEER_HITS)).isPositive();
    assertThat(asker.fetches).isEqualTo(20);
  }

  private void damage(Server server, String key) {
    ByteBuffer packed = ByteBuffer.wrap(ZstdCompressor.INSTANCE.pack(origin.value(key)).bytes());
    ByteBuffer memory = memories.get(server.name);
    ByteBuffer part = packed.slice(0, 8);
    for (int at = 0; at < CAPACITY_BYTES - 8; at++) {
      if (memory.get(at + 7) == part.get(7) && memory.slice(at, 8).equals(part)) {
        memory.put(at + 7, (byte) ~part.get(7));
      }
    }
  }

  @Test
  void aCarriedValueTakesAPackedEntrysPlaceAndARepeatOfItsOwnLeavesIt() {
    origin.carriesValues = true;
    Server server = startWithADictionary("a");
    int fetches = server.fetches;
    long heldBytes = usage(server).liveBytes();
    readKeys(server, 900, 902);
    assertThat((usage(server).liveBytes() - heldBytes) / 2).isBetween(1L, SMALL_BYTES / 2L);
    time.pass(SECOND);

    origin.write("k900");
    origin.announce("k901", origin.value("k901"));
    time.pass(3 * SECOND);

    assertThat(server.peek(origin, "k900", "k901")).containsExactly("v1", "v0");
    assertThat(server.fetches - fetches).isEqualTo(2);
  }

  /** The store remembers a dropped key as it does an evicted one. */
  private void showShortage(Server server) {
    for (int fetch = 0; fetch < 520; fetch++) {
      server.read(origin, "gone" + fetch % 8);
      server.drop(origin, "gone" + fetch % 8);
      time.pass(SECOND);
    }
  }

  @Test
  void spotChecksSeeThroughAChangeOfFormAndStillCatchAnOmittedChange() {
    Server server = startTight("a");
    readKeys(server, 0, 1);

    peekFor(server, 120);
    assertThat(count(server, Counter.SPOT_CHECKS)).isGreaterThan(1);
    assertThat(count(server, Counter.OMITTED_CHANGES)).isZero();

    origin.writeUnannounced("k0");
    peekFor(server, 60);
    assertThat(count(server, Counter.OMITTED_CHANGES)).isOne();
  }

  private void peekFor(Server server, int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      server.peek(origin, "k0");
      time.pass(10 * MS);
    }
  }

  @Test
  void shortValuesArePackedOnDiskThoughMemoryHasRoom() {
    origin.paddingBytes = key -> SMALL_BYTES;
    cell.pools = false;
    Box box = new Box(cell, "a");
    box.start(1, each -> each, server -> {});
    time.pass(5 * SECOND);
    readKeys(box.server, 0, 100);
    time.pass(5 * SECOND);
    assertThat(box.heldDiskBytes()).isBetween(1L, 100L * SMALL_BYTES / 2);

    box.cutPower();
    box.start(1, each -> each, server -> {});
    time.pass(5 * SECOND);
    readKeys(box.server, 0, 100);

    assertThat(box.count(Counter.DISK_HITS)).isEqualTo(100);
  }
}
