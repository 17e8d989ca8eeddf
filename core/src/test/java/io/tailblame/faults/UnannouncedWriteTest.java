package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.store.ArenaStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fresh read, a drop and a server with no feed all see a write that the feed does not name. */
class UnannouncedWriteTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");
  private final Server server = start("a");

  @Test
  void aFreshReadDoesNotTakeAFetchThatBeganBeforeIt() {
    beginSlowFetchAndWrite();

    Read fresh = server.sendFresh(origin, KEY);
    time.pass(SECOND);

    assertThat(fresh.content).isEqualTo("v1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 4000})
  void aDropIsNotUndoneByAFetchThatBeganBeforeIt(int laterMs) {
    beginSlowFetchAndWrite();

    server.drop(origin, KEY);
    time.pass(laterMs * MS);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  /** In some of these, the peer's feed is asked between the read and the peer's answer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void aPeerMakesARealFetchForAFreshRead(int laterMs) {
    Server home = start("b");
    cell.join();
    home.read(origin, KEY);
    time.pass(laterMs * MS);

    Read fresh = readFreshBehindAHungFetch();

    assertThat(fresh.content).isEqualTo("v1");
  }

  @Test
  void anOlderFetchThatEndsLaterDoesNotReplaceANewerValue() {
    start("b");
    cell.join();
    readFreshBehindAHungFetch();

    server.fetchReplies.heal();
    time.pass(10 * MS);

    assertThat(server.read(origin, KEY)).matches(read -> read.hit && read.content.equals("v1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1700, 2100, 4000})
  void aHomeDoesNotHandBackWhatWasDropped(int laterMs) {
    start("b");
    cell.join();
    server.read(origin, KEY);
    origin.writeUnannounced(KEY);

    server.drop(origin, KEY);
    time.pass(laterMs * MS);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aHomeThatWasPausedDoesNotHandBackWhatWasDropped() {
    Server home = start("b");
    cell.join();
    server.read(origin, KEY);
    home.host.pause();
    IntStream.range(0, 20).forEach(key -> server.read(origin, "other" + key));

    writeAndDrop();
    home.host.resume(cell.random);
    time.pass(4 * SECOND);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aHomeWhoseLinkBrokeDoesNotHandBackWhatWasDropped() {
    start("b");
    cell.join();
    server.read(origin, KEY);
    cell.peerWire("a", "b").lose(1);

    writeAndDrop();
    server.pool.setMembers(List.of());
    cell.peerWire("a", "b").heal();
    cell.join();
    time.pass(4 * SECOND);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aHomeThatReturnsWithItsMemoryDoesNotHandBackWhatWasDropped() {
    Server home = start("b");
    cell.join();
    server.read(origin, KEY);
    ArenaStore kept = home.stop();
    server.pool.setMembers(List.of());
    time.pass(60 * SECOND);

    writeAndDrop();
    time.pass(60 * SECOND);
    cell.start("b", 1, kept, settings -> settings);
    cell.join();
    time.pass(4 * SECOND);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aNewHomeDoesNotHandBackWhatWasDroppedWhenAllTheOldHomesDie() {
    List<String> names = List.of("b", "c", "d", "e", "f", "g");
    names.forEach(this::start);
    cell.join();
    cell.servers.values().forEach(each -> each.read(origin, KEY));
    writeAndDrop();
    time.pass(4 * SECOND);

    for (String name : names) {
      Server peer = cell.servers.get(name);
      Round round = peer.engine.openPage().round();
      if (round.lookup(peer.backend(origin), Key.of(KEY), new HeapSink()) != null) {
        peer.host.kill();
      }
    }

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  private void writeAndDrop() {
    origin.writeUnannounced(KEY);
    server.drop(origin, KEY);
  }

  @Test
  void aServerWithNoFeedTakesNothingOnItsPeersFeedsWord() {
    Server wary = cell.start("a", settings -> settings.withFeed(null));
    Server home = start("b");
    cell.join();
    home.read(origin, KEY);

    origin.writeUnannounced(KEY);
    time.pass(3 * SECOND);

    assertThat(wary.read(origin, KEY).content).isEqualTo("v1");
  }

  private Server start(String name) {
    return cell.start(name, settings -> settings);
  }

  /** The feed is asked again before the fetch ends, and so vouches for its old value. */
  private void beginSlowFetchAndWrite() {
    time.pass(SECOND);
    server.fetchReplies.delay(300 * MS, 0);
    server.send(origin, KEY);
    time.pass(MS);
    server.fetchReplies.heal();
    origin.writeUnannounced(KEY);
  }

  private Read readFreshBehindAHungFetch() {
    server.fetchReplies.hold();
    server.sendFresh(origin, KEY);
    time.pass(MS);
    origin.writeUnannounced(KEY);
    Read fresh = server.sendFresh(origin, KEY);
    time.pass(800 * MS);
    return fresh;
  }
}
