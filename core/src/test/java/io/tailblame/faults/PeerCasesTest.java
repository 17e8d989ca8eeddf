package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.stats.Counter;
import io.tailblame.source.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What can go wrong between the servers of a cell. */
class PeerCasesTest {
  /** What befalls server b. */
  enum Mishap {
    KILLED(cell -> cell.servers.get("b").host.kill()),
    PAUSED(cell -> cell.servers.get("b").host.pause()),
    DEAF(cell -> cell.peerWire("a", "b").lose(1)),
    MUTE(cell -> cell.peerWire("b", "a").lose(1)),
    SLOW(cell -> cell.peerWire("b", "a").delay(130 * MS, 0)),
    REFUSED_BY_THE_BACKEND(cell -> cell.servers.get("b").refused = 1);

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold no state.
    private final Consumer<Cell> strike;

    Mishap(Consumer<Cell> strike) {
      this.strike = strike;
    }
  }

  private static final String KEY = keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  /** Returns a key whose home, in a cell of these members, is the given one. */
  static String keyWithHome(String home, String... members) {
    Cell cell = new Cell(1);
    Origin origin = cell.addOrigin("stock");
    Stream.of(members).forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    for (int i = 0; ; i++) {
      cell.servers.get(members[0]).read(origin, "key" + i);
      if (cell.servers.get(home).fetches > 0) {
        return "key" + i;
      }
    }
  }

  @Test
  void aFetchedValueThatOvertakesItsReplyIsBlamedOnTheBackend() {
    Server asker = start("a");
    start("b");
    cell.join();
    answerFetchesAfter(4 * MS);
    List<Runnable> frames = cell.peerWire("b", "a").hold();
    Read read = asker.send(origin, KEY).get(0);
    time.pass(6 * MS);

    frames.get(frames.size() - 1).run();

    assertThat(read.content).isEqualTo("v0");
    var counts = asker.engine.measure().backends().get("stock");
    assertThat(counts.count(Counter.PEER_HITS)).isZero();
    assertThat(counts.count(Counter.HOPS)).isZero();
  }

  @Test
  void withNoFeedAgeAddsUpAcrossPeers() {
    Server asker = cell.start("a", settings -> settings.withFeed(null).withRefresh(false));
    Server home = cell.start("b", settings -> settings.withFeed(null).withRefresh(false));
    cell.join();
    home.read(origin, KEY);
    origin.write(KEY);
    time.pass(1400 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v0");
    time.pass(100 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aValueFromBeforeAChangeThatTheAskerHasPassedIsNotRenewed() {
    Server asker = cell.start("a", settings -> settings.withRefresh(false));
    Server home = start("b");
    cell.join();
    home.read(origin, KEY);
    home.feedReplies.hold();
    origin.write(KEY);
    time.pass(600 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v0");
    home.feedReplies.heal();
    time.pass(1400 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aValueFromAnEpochThatTheAskerHasLeftIsNotRenewed() {
    Server asker = cell.start("a", settings -> settings.withRefresh(false));
    Server home = start("b");
    cell.join();
    home.read(origin, KEY);
    home.feedReplies.hold();
    origin.write(KEY);
    origin.restart();
    time.pass(600 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v0");
    time.pass(1400 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void offsetsOfTwoEpochsAreNotCompared() {
    Server asker = cell.start("a", settings -> settings.withRefresh(false));
    Server home = start("b");
    cell.join();
    IntStream.range(0, 10).forEach(unused -> origin.write("other"));
    time.pass(SECOND);
    home.feedReplies.hold();
    origin.restart();
    time.pass(300 * MS);
    home.read(origin, KEY);
    origin.write(KEY);
    time.pass(300 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v0");
    time.pass(1700 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aPeersValueAgesWhileTheAskerIsPaused() {
    Server asker = cell.start("a", settings -> settings.withFeed(null));
    cell.start("b", settings -> settings.withFeed(null));
    cell.join();
    asker.send(origin, KEY);
    asker.host.pause();
    time.pass(5 * MS);
    origin.write(KEY);
    time.pass(SECOND);
    asker.host.resume(cell.random);
    time.pass(SECOND);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aPeersSlowClockDoesNotUndoADrop() {
    Server asker = cell.start("a", settings -> settings.withFeed(null));
    Server home = cell.start("b", 0.996, settings -> settings.withFeed(null).withRefresh(false));
    cell.join();
    home.read(origin, KEY);
    origin.write(KEY);
    asker.drop(origin, KEY);
    time.pass(1493 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  /**
   * Homes are ranked alike everywhere, so opposite views take a server that answers to two names.
   */
  @Test
  void twoServersEachThinkTheOtherIsHome() {
    String key = keyWithHome("z", "a", "b", "z");
    Server a = start("a");
    Server b = start("b");
    a.knowAs("z", b);
    b.knowAs("z", a);
    time.pass(SECOND);
    List<Read> reads = List.of(a.send(origin, key).get(0), b.send(origin, key).get(0));
    time.pass(5 * MS);
    assertThat(List.of(a.asksSent, b.asksSent)).containsOnly(1);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @ParameterizedTest
  @EnumSource
  void aSickHomeCostsMillisecondsAndNoErrors(Mishap mishap) {
    Server asker = start("a");
    start("b");
    cell.join();
    mishap.strike.accept(cell);
    List<Read> reads = missFor(asker, "k", 10 * SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0") && read.tookNanos < 30 * MS);
    assertThat(reads.stream().filter(read -> read.tookNanos > 5 * MS).count()).isLessThan(10);
  }

  @Test
  void everyMissThatGoesPastASilentHomeCountsAsABypass() {
    Server asker = start("a");
    Server home = start("b");
    start("c");
    cell.join();
    missFor(asker, "k", SECOND);
    long homesKeys =
        home.engine.measure().backends().get("stock").count(Counter.FIRST_SIGHTING_FETCHES);
    origin.restart();
    missFor(asker, "other", 2 * SECOND);
    home.host.pause();

    missFor(asker, "k", SECOND);

    assertThat(asker.engine.measure().backends().get("stock").count(Counter.PEER_BYPASSES))
        .isPositive()
        .isEqualTo(homesKeys);
  }

  @Test
  void aServerSoonTakesItsKeysThoughOneFeedVouchesForNothing() {
    start("a");
    cell.join();
    time.pass(5 * SECOND);
    Server newcomer = start("b");
    newcomer.feeds =
        of ->
            since ->
                since == null
                    ? of.log().changesSince(null)
                    : completedFuture(
                        new Changes(since, since, List.of(), Changes.NO_EVIDENCE, false));

    cell.join();
    time.pass(SECOND);

    assertThat(newcomer.pool.serving()).isCompleted();
  }

  @Test
  void aHomeThatOnlyAHubCanReachIsSoonPassedOver() {
    Server asker = start("a");
    Server home = start("b");
    cell.join();
    home.lostFrames.add(MessageKind.FETCHED);
    asker.lostFrames.add(MessageKind.PING);
    asker.losesRepeats = true;
    List<Read> reads = new ArrayList<>();

    for (int key = 0; key < 3000; key++) {
      reads.addAll(asker.send(origin, "k" + key));
      time.pass(MS);
    }
    time.pass(SECOND);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(reads.stream().skip(400).filter(read -> read.tookNanos > 5 * MS).count()).isZero();
  }

  @Test
  void aMissDoesNotGoBackToAHomeThatAnswersOnlyPings() {
    Server asker = start("a");
    Stream.of("b", "c", "d").forEach(this::start);
    cell.join();
    answerFetchesAfter(200 * MS);
    asker.lostFrames.add(MessageKind.ASK);

    assertThat(missFor(asker, "k", 2 * SECOND)).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aHomeThatIsCutOffFromTheBackendCostsNoErrors() {
    Server asker = start("a");
    Server home = start("b");
    cell.join();
    home.fetchRequests.lose(1);
    List<Read> reads = missFor(asker, "k", 10 * SECOND);
    assertThat(reads.stream().filter(read -> !read.content.equals("v0")).count()).isZero();
    assertThat(reads.stream().filter(read -> read.tookNanos > 30 * MS).count())
        .isLessThan(reads.size() / 20);
  }

  @Test
  void aHomeThatDiesWhileFetchingIsBypassed() {
    Server asker = start("a");
    Server home = start("b");
    cell.join();
    home.fetchReplies.hold();
    Read read = asker.send(origin, KEY).get(0);
    time.pass(5 * MS);
    home.host.kill();
    time.pass(40 * MS);
    assertThat(read.content).isEqualTo("v0");
  }

  @Test
  void anAskerThatKeepsStallingStillLeavesADeadHomeInTime() {
    Server asker = start("a");
    Server home = start("b");
    cell.join();
    answerFetchesAfter(80 * MS);
    Read read = asker.send(origin, KEY).get(0);
    time.pass(5 * MS);
    home.host.pause();
    for (int stall = 0; stall < 40; stall++) {
      asker.host.pause();
      time.pass(15 * MS);
      asker.host.resume(cell.random);
      time.pass(MS);
    }
    assertThat(read.content).isEqualTo("v0");
  }

  @Test
  void aSlowBackendIsNotAskedTwice() {
    List<Server> servers = List.of(start("a"), start("b"), start("c"));
    cell.join();
    servers.forEach(server -> server.fetchReplies.delay(100 * MS, 200 * MS));
    List<Read> reads = new ArrayList<>();
    for (int key = 0; key < 1000; key++) {
      for (Server server : servers) {
        reads.addAll(server.send(origin, "k" + key));
      }
      time.pass(3 * MS);
    }
    time.pass(SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(servers.stream().mapToInt(server -> server.fetches).sum()).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({"100, 25, 50", "200, 45, 100", "500, 50, 300"})
  void aSlowBackendIsNotAskedTwiceWhenEveryHopIsLong(int deadlineMs, int hopMs, int answerMs) {
    Server asker = cell.start("a", settings -> settings.withDeadlineNanos(deadlineMs * MS));
    Server home = cell.start("b", settings -> settings.withDeadlineNanos(deadlineMs * MS));
    cell.peerWire("b", "a").delay(hopMs * MS, 0);
    cell.join();
    answerFetchesAfter(answerMs * MS);
    missFor(asker, "warm", SECOND);

    int fetchesBefore = asker.fetches + home.fetches;
    int asksBefore = asker.asksSent;
    List<Read> reads = missFor(asker, "k", 5 * SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(asker.asksSent - asksBefore).isGreaterThan(reads.size() / 2);
    assertThat(asker.fetches + home.fetches - fetchesBefore).isEqualTo(reads.size());
  }

  @ParameterizedTest
  @CsvSource({"500, 300", "1200, 1000", "1500, 700", "1500, 1300"})
  void aBackendThatAnswersInTimeDoesSoThroughAHome(int deadlineMs, int answerMs) {
    UnaryOperator<BackendSettings> noFeed =
        settings -> settings.withFeed(null).withDeadlineNanos(deadlineMs * MS);
    Server asker = cell.start("a", noFeed);
    Server home = cell.start("b", noFeed);
    cell.join();
    answerFetchesAfter(answerMs * MS);
    List<Read> firstReads = missFor(asker, "k", SECOND);
    time.pass(2 * SECOND);
    assertThat(firstReads).allMatch(read -> read.content.equals("v0"));

    // Both now know that the backend is slow, so neither has a reason to fetch a key again.
    int fetchesBefore = asker.fetches + home.fetches;
    Read read = asker.send(origin, KEY).get(0);
    time.pass(3 * SECOND);
    assertThat(read.content).isEqualTo("v0");
    assertThat(asker.fetches + home.fetches - fetchesBefore).isOne();
  }

  @Test
  void aHomeThatIsBypassedWhileFetchingMayStillAnswerFirst() {
    Server asker = start("a");
    Server home = start("b");
    cell.join();
    answerFetchesAfter(350 * MS);
    Read read = asker.send(origin, KEY).get(0);
    time.pass(110 * MS);
    home.host.pause();
    time.pass(60 * MS);
    home.host.resume(cell.random);
    time.pass(SECOND);
    assertThat(asker.fetches).isOne();
    assertThat(read.content).isEqualTo("v0");
  }

  private Server start(String name) {
    return cell.start(name, settings -> settings);
  }

  private void answerFetchesAfter(long nanos) {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(nanos, 0));
  }

  /** Looks up a new key every 5 ms. */
  private List<Read> missFor(Server server, String prefix, long nanos) {
    List<Read> reads = new ArrayList<>();
    IntStream.range(0, (int) (nanos / (5 * MS)))
        .forEach(
            key -> {
              reads.addAll(server.send(origin, prefix + key));
              time.pass(5 * MS);
            });
    time.pass(SECOND);
    return reads;
  }
}
