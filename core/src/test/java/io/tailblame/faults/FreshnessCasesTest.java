package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ways in which other caches have served old values, each on every path that a value can take. */
class FreshnessCasesTest {
  /** How the key comes to be fetched. */
  enum Path {
    LOOKUP,
    BATCH,
    REFRESH,
    /** The feed names a key that is held, and no lookup asks for it. */
    REFETCH,
    /** The feed names a key that is not held. */
    PREFETCH,

    /** Its home fetches it, and the reader keeps a copy. */
    PEER,

    /** The reader refreshes its copy, which makes the home refresh its own. */
    PEER_REFRESH
  }

  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private Server reader;
  private Server fetcher;

  @ParameterizedTest
  @EnumSource
  void aChangeOvertakesAFetch(Path path) {
    holdAFetchOfV1(path);
    origin.write(KEY);
    time.pass(300 * MS);
    fetcher.fetchReplies.heal();
    assertSettlesOn("v2");
  }

  @ParameterizedTest
  @EnumSource
  void aFeedResetOvertakesAFetch(Path path) {
    holdAFetchOfV1(path);
    origin.write(KEY);
    origin.restart();
    time.pass(300 * MS);
    fetcher.fetchReplies.heal();
    assertSettlesOn("v2");
  }

  @ParameterizedTest
  @EnumSource
  void aGapInTheFeedOvertakesAFetch(Path path) {
    holdAFetchOfV1(path);
    origin.write(KEY);
    IntStream.range(0, 30_000).forEach(other -> origin.write("other" + other));
    time.pass(300 * MS);
    fetcher.fetchReplies.heal();
    assertSettlesOn("v2");
  }

  @ParameterizedTest
  @EnumSource
  void aDeleteOvertakesAFetch(Path path) {
    holdAFetchOfV1(path);
    origin.delete(KEY);
    time.pass(300 * MS);
    fetcher.fetchReplies.heal();
    assertSettlesOn(Origin.NOT_FOUND);
  }

  @Test
  void aBatchDoesNotOverwriteANewerValueNorLoseItsOtherKeys() {
    holdAFetchOfV1(Path.BATCH);
    origin.write(KEY);
    time.pass(300 * MS);
    fetcher.fetchReplies.heal();
    assertSettlesOn("v2");
    assertThat(reader.read(origin, "before").hit).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aLateCallerDoesNotTakeAnOldFetch(Path path) {
    holdAFetchOfV1(path);
    origin.write(KEY);
    time.pass(2 * SECOND);
    Read late = reader.send(origin, KEY).get(0);
    time.pass(10 * MS);
    fetcher.fetchReplies.heal();
    time.pass(SECOND);
    assertThat(late.content).isEqualTo("v2");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "PEER"})
  void notFoundDoesNotOutliveAnInsert(Path path) {
    start(path);
    origin.delete(KEY);
    assertSettlesOn(Origin.NOT_FOUND);
    origin.write(KEY);
    assertSettlesOn("v2");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "PEER"})
  void hitsEndWhenTheFeedIsCutOff(Path path) {
    start(path);
    assertSettlesOn("v0");
    cell.servers.values().forEach(server -> server.feedReplies.lose(1));
    origin.write(KEY);
    time.pass(2 * SECOND);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aHomeWithNoFeedCannotKeepACopyAlive() {
    start(Path.PEER);
    assertThat(fetcher.read(origin, KEY).content).isEqualTo("v0");
    fetcher.feedRequests.lose(1);
    origin.write(KEY);
    time.pass(300 * MS);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v0");
    time.pass(1700 * MS);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void twentyFeedsComeBackAndReviveWhatDidNotChange() {
    List<Origin> origins = IntStream.range(0, 20).mapToObj(i -> cell.addOrigin("b" + i)).toList();
    start(Path.LOOKUP);
    origins.forEach(each -> reader.send(each, "during", "after", "unchanged"));
    time.pass(SECOND);
    reader.feedRequests.lose(1);
    origins.forEach(each -> each.write("during"));
    time.pass(30 * SECOND);
    reader.feedRequests.heal();
    time.pass(SECOND);
    origins.forEach(each -> each.write("after"));
    time.pass(2 * SECOND);
    for (Origin each : origins) {
      assertThat(reader.read(each, "during").content).isEqualTo("v1");
      assertThat(reader.read(each, "after").content).isEqualTo("v1");
      assertThat(reader.read(each, "unchanged").hit).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "PEER"})
  void theLastChangeIsLost(Path path) {
    start(path);
    assertSettlesOn("v0");
    origin.write(KEY);
    cell.servers.values().forEach(server -> server.feedReplies.lose(1));
    time.pass(260 * MS);
    cell.servers.values().forEach(server -> server.feedReplies.heal());
    assertSettlesOn("v1");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "PEER"})
  void batchesOfChangesArriveOutOfOrder(Path path) {
    start(path);
    assertSettlesOn("v0");
    List<Runnable> held = fetcher.feedReplies.hold();
    origin.write("other");
    time.pass(600 * MS);
    origin.write(KEY);
    time.pass(600 * MS);
    assertThat(held).hasSizeGreaterThan(1);
    Collections.reverse(held);
    fetcher.feedReplies.heal();
    time.pass(1400 * MS);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
    assertSettlesOn("v1");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "PEER"})
  void aCutOffRelaySaysNoChanges(Path path) {
    start(path);
    assertSettlesOn("v0");
    ChangeLog relay = ChangeLog.mirror(time::now, 1 << 20);
    relay.restartAt(origin.log().head());
    relay.confirm(time.now());
    cell.servers.values().forEach(server -> server.feeds = unused -> relay);
    origin.write(KEY);
    time.pass(2 * SECOND);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aFetchBegunBeforeTheFeedsFirstPositionIsNotRenewed() {
    reader = cell.start("a", settings -> settings);
    reader.feedReplies.lose(1);
    reader.fetchReplies.hold();
    reader.send(origin, KEY);
    time.pass(MS);
    origin.write(KEY);
    reader.feedReplies.heal();
    time.pass(800 * MS);
    reader.fetchReplies.heal();
    assertSettlesOn("v1");
  }

  @Test
  void aFeedThatNamesAKeyOverTheLimitGoesOn() {
    start(Path.LOOKUP);
    origin.write("k".repeat(100_000));
    assertSettlesOn("v0");
  }

  @Test
  void aFeedThatGoesBackWithinItsEpochRenewsNothingOld() {
    start(Path.LOOKUP);
    origin.write("other");
    assertSettlesOn("v0");
    origin.write(KEY);
    origin.log().restartAt(new Position(origin.log().head().epoch(), 0));
    assertSettlesOn("v1");
  }

  @ParameterizedTest
  @EnumSource
  void aPauseOutlastsTheLease(Path path) {
    holdAFetchOfV1(path);
    reader.host.pause();
    fetcher.fetchReplies.heal();
    time.pass(MS);
    origin.write(KEY);
    time.pass(2 * SECOND);
    Read sentWhilePaused = reader.send(origin, KEY).get(0);
    reader.host.resume(cell.random);
    time.pass(SECOND);
    assertThat(sentWhilePaused.content).isEqualTo("v2");
  }

  @Test
  void aSlowClockDoesNotStretchTheLease() {
    reader = cell.start("a", 0.996, settings -> settings.withFeed(null));
    reader.read(origin, KEY);
    origin.write(KEY);
    time.pass(1502 * MS);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aFeedsAnswerIsAsOldAsItsRequest() {
    start(Path.LOOKUP);
    assertSettlesOn("v0");
    reader.feedReplies.hold();
    time.pass(300 * MS);
    reader.feedRequests.lose(1);
    origin.write(KEY);
    time.pass(SECOND);
    reader.feedReplies.heal();
    time.pass(SECOND);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
  }

  private void start(Path path) {
    reader = cell.start("a", settings -> settings);
    boolean pooled = path == Path.PEER || path == Path.PEER_REFRESH;
    fetcher = pooled ? cell.start("b", settings -> settings) : reader;
    cell.join();
  }

  /** Leaves the fetcher with a fetch that has read v1, whose answer is held. */
  private void holdAFetchOfV1(Path path) {
    start(path);
    if (path == Path.REFETCH || path == Path.PREFETCH) {
      holdAnUnaskedFetchOfV1(path == Path.REFETCH ? KEY : "neighbour");
      return;
    }
    if (path == Path.REFRESH || path == Path.PEER_REFRESH) {
      holdARefreshOfV1();
      return;
    }
    origin.write(KEY);
    time.pass(600 * MS);
    List<Runnable> held = fetcher.fetchReplies.hold();
    List<Read> reads =
        path == Path.BATCH ? reader.send(origin, "before", KEY, "after") : reader.send(origin, KEY);
    time.pass(2 * MS);
    assertThat(reads.get(0).hit).isFalse();
    assertThat(held).hasSameSizeAs(reads);
  }

  /** The key is read until a hit late in its lease has started a fetch. */
  private void holdARefreshOfV1() {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(50 * MS, 0));
    reader.read(origin, PeerCasesTest.keyWithHome("a", "a", "b"));
    reader.read(origin, KEY);
    origin.write(KEY);
    List<Runnable> held = fetcher.fetchReplies.hold();
    while (held.isEmpty()) {
      assertThat(reader.send(origin, KEY).get(0).hit).isTrue();
      time.pass(10 * MS);
    }
    assertThat(held).hasSize(1);
  }

  /** Such fetches need a grant, and a prefetch also a change to a held key. */
  private void holdAnUnaskedFetchOfV1(String heldKey) {
    reader.prefetch(origin);
    reader.grant(origin, 100);
    reader.read(origin, heldKey);
    if (!heldKey.equals(KEY)) {
      origin.write(heldKey);
      time.pass(1200 * MS);
      assertThat(reader.fetches).isEqualTo(2);
    }
    List<Runnable> held = fetcher.fetchReplies.hold();
    origin.write(KEY);
    time.pass(1200 * MS);
    assertThat(held).hasSize(1);
  }

  /** After 2 s of quiet every server gives this content, and it is then a hit for good. */
  private void assertSettlesOn(String content) {
    time.pass(2 * SECOND);
    for (Server server : cell.servers.values()) {
      assertThat(server.read(origin, KEY).content).isEqualTo(content);
    }
    time.pass(3 * SECOND);
    for (Server server : cell.servers.values()) {
      Read again = server.read(origin, KEY);
      assertThat(again.content).isEqualTo(content);
      assertThat(again.hit).isTrue();
    }
  }
}
