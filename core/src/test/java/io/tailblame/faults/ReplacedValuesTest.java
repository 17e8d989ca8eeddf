package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Wildcards;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No longer bound brings back a value that was dropped or named as changed. */
class ReplacedValuesTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");
  private Server asker;
  private Server home;

  private static UnaryOperator<BackendSettings> bound(long seconds, boolean feed) {
    return each -> each.withFeed(feed ? each.feed() : null).withMaxStalenessNanos(seconds * SECOND);
  }

  private void start(UnaryOperator<BackendSettings> settings) {
    asker = cell.start("a", settings);
    home = cell.start("b", settings);
    cell.join();
    home.read(origin, KEY);
    time.pass(2 * SECOND);
  }

  private void writeAndDropAt(Server server) {
    origin.writeUnannounced(KEY);
    server.drop(origin, KEY);
  }

  private void raiseBound(Server server) {
    server.engine.changeBackend(
        server.backend(origin).settings().withMaxStalenessNanos(600 * SECOND));
  }

  @ParameterizedTest(name = "dropped: {0}")
  @ValueSource(booleans = {false, true})
  void aServerWhoseFeedFallsSilentGetsNoReplacedValueFromItsHome(boolean dropped) {
    start(bound(60, true));
    Server third = cell.start("c", bound(60, true));
    cell.join();
    String key = PeerCasesTest.keyWithHome("b", "a", "b", "c");
    home.read(origin, key);
    origin.writeUnannounced(key);
    if (dropped) {
      third.drop(origin, key);
    } else {
      origin.announce(key);
    }
    time.pass(10 * SECOND);
    asker.feedReplies.hold();
    time.pass(2 * SECOND);

    assertThat(asker.read(origin, key).content).isEqualTo("v1");
  }

  @Test
  void aServerThatNeverHearsItsFeedIsNotGivenAValueInItsLastTwoSeconds() {
    asker =
        cell.start(
            "a", each -> bound(60, true).apply(each.withFeed(since -> new CompletableFuture<>())));
    home = cell.start("b", bound(60, true));
    cell.join();
    time.pass(20 * SECOND);
    home.read(origin, KEY);
    origin.write(KEY);
    time.pass(500 * MS);
    asker.read(origin, KEY);
    time.pass(2 * SECOND);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @ParameterizedTest(name = "from {0} s, heard after {1} s, at the home too: {2}")
  @CsvSource({"60,0,true", "60,0,false", "2,0,true", "2,0,false", "2,5,true"})
  void aRaisedBoundRevivesNoDroppedValue(int seconds, int heardAfter, boolean atHome) {
    start(bound(seconds, false));
    cell.peerWire("a", "b").lose(heardAfter > 0 ? 1 : 0);
    writeAndDropAt(asker);
    time.pass(heardAfter * SECOND);
    cell.peerWire("a", "b").heal();
    time.pass(10 * SECOND);
    Server reader = atHome ? home : cell.start("a", bound(seconds, false));
    cell.join();
    raiseBound(reader);

    assertThat(reader.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aPeersDropIsNotUndoneByALaggingReplica() {
    start(each -> bound(60, false).apply(each.withSource(origin.replica(() -> 20 * SECOND))));
    writeAndDropAt(asker);
    time.pass(10 * SECOND);

    assertThat(home.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void whileTheFeedIsSilentAReplicaServesOnlyKeysThatWereNotNamedSince() {
    start(each -> bound(60, true).apply(each.withSource(origin.replica(() -> 20 * SECOND))));
    time.pass(30 * SECOND);
    origin.write("named");
    time.pass(SECOND);
    cell.servers.values().forEach(server -> server.feedReplies.hold());
    origin.write("unheard");
    time.pass(5 * SECOND);

    assertThat(home.read(origin, "named").content).isEqualTo("v1");
    assertThat(home.read(origin, "unheard").content).isEqualTo("v0");
  }

  @Test
  void aSlowFetchFromBeforeAPeersDropServesNoLaterLookup() {
    start(each -> bound(60, false).apply(each.withFetchLifetimeNanos(10 * SECOND)));
    home.fetchReplies.hold();
    home.sendFresh(origin, KEY);
    time.pass(100 * MS);
    writeAndDropAt(asker);
    time.pass(5 * SECOND);

    Server.Read late = home.send(origin, KEY).get(0);
    home.fetchReplies.heal();
    time.pass(SECOND);

    assertThat(late.content).isEqualTo("v1");
  }

  @Test
  void aCaughtFeedsEntriesLastUnderTwoSeconds() {
    AtomicBoolean caught = new AtomicBoolean();
    start(
        each ->
            bound(60, true)
                .apply(each)
                .withSource(
                    new ForwardingSource(each.source()) {
                      @Override
                      public boolean distrustsFeed() {
                        return caught.get();
                      }
                    }));
    origin.writeUnannounced(KEY);
    caught.set(true);
    time.pass(2 * SECOND);

    assertThat(home.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void withNoFeedAPeerThatMissedMoreDropsThanAreRememberedGivesUpItsEntries() {
    start(bound(60, false));
    cell.peerWire("a", "b").lose(1);
    writeAndDropAt(asker);
    IntStream.range(0, 50_000).forEach(key -> asker.drop(origin, "other" + key));
    time.pass(SECOND);
    cell.peerWire("a", "b").heal();
    time.pass(2 * SECOND);

    assertThat(home.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void whileTheFeedIsSilentAReplicaUndoesNoDropThatWasMissed() {
    start(each -> bound(60, true).apply(each.withSource(origin.replica(() -> 20 * SECOND))));
    time.pass(30 * SECOND);
    cell.peerWire("a", "b").lose(1);
    origin.writeUnannounced("unread");
    asker.drop(origin, "unread");
    IntStream.range(0, 50_000).forEach(key -> asker.drop(origin, "other" + key));
    time.pass(5 * SECOND);
    cell.peerWire("a", "b").heal();
    time.pass(SECOND);
    asker.host.kill();
    home.feedReplies.hold();
    time.pass(5 * SECOND);

    assertThat(home.read(origin, "unread").content).isEqualTo("v1");
  }

  @Test
  void withNoFeedDropsOutlastACleanStop() {
    start(bound(60, false));
    cell.peerWire("a", "b").lose(1);
    writeAndDropAt(asker);
    cell.start("a", 1, asker.stop(), bound(60, false));
    cell.peerWire("a", "b").heal();
    cell.join();
    time.pass(2 * SECOND);

    assertThat(home.read(origin, KEY).content).isEqualTo("v1");
  }

  @ParameterizedTest(name = "feed: {0}")
  @ValueSource(booleans = {false, true})
  void aServerThatDroppedEverythingSoonAsksItsPeersAgain(boolean feed) {
    start(bound(3600, feed));
    asker.drop(origin, "{}*");
    time.pass(4 * SECOND);
    home.read(origin, KEY);

    asker.read(origin, KEY);

    assertThat(asker.fetches).isZero();
  }

  @Test
  void aDroppedSliceEndsAtOnceOnTheServerThatTookTheDrop() {
    start(bound(2, true));
    asker.read(origin, KEY);
    origin.writeUnannounced(KEY);

    asker.drop(origin, Wildcards.slice(Wildcards.sliceOf(Key.of(KEY))).toString());

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }
}
