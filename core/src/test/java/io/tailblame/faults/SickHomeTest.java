package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What befalls one server's way to a backend fails no lookup on the others. */
class SickHomeTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server asker = start("a");
  private final Server other = start("c");

  @ParameterizedTest
  @ValueSource(ints = {0, 1900})
  void lookupsAreServedWhenTheHomesConnectionsFail(int afterMs) {
    Source cutOff =
        new Source() {
          @Override
          public void fetch(Batch batch) {
            time.after(afterMs * MS, () -> batch.failAll(Fault.UNREACHED, "cannot connect"));
          }

          @Override
          public String dataset() {
            return origin.name;
          }
        };
    cell.start("b", settings -> settings.withSource(cutOff));
    cell.join();

    assertThat(readFor(20 * SECOND, step -> "k" + step)).allMatch(this::served);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goodKeysAreServedWhenTheHomeIsRefusedAndSomeKeysFailEverywhere(boolean oneHotKey) {
    start("b").refused = 1;
    cell.servers.values().forEach(server -> server.badKeys = key -> key.startsWith("bad"));
    cell.join();

    List<Read> reads =
        readFor(
            20 * SECOND,
            step -> oneHotKey && step % 4 > 0 ? "bad" : (step % 50 == 0 ? "bad" : "k") + step);

    assertThat(reads).allMatch(read -> served(read) || read.key.startsWith("bad"));
  }

  @Test
  void aLargePageIsServedWhenTheHomeIsFirstRefused() {
    start("b").refused = 1;
    cell.join();
    asker.fetchReplies.delay(60 * MS, 0);

    List<Read> reads =
        asker.send(
            origin, IntStream.range(0, 600).mapToObj(rank -> "k" + rank).toArray(String[]::new));
    time.pass(SECOND);

    assertThat(reads).allMatch(this::served);
  }

  @Test
  void aLargePageIsServedWhenTheHomesRouteIsFirstCut() {
    start("b").fetchReplies.hold();
    cell.join();
    asker.fetchReplies.delay(20 * MS, 0);

    List<Read> reads =
        asker.send(
            origin, IntStream.range(0, 600).mapToObj(rank -> "k" + rank).toArray(String[]::new));
    time.pass(SECOND);

    assertThat(reads).allMatch(this::served);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 40})
  void aRetryWaitsForAConnectionThatIsBusyForAMoment(int backendMs) {
    Server reader =
        cell.start("d", settings -> settings.withSource(onFourConnections(settings.source())));
    Server home = start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(backendMs * MS, 0));
    time.after(2 * SECOND, home.fetchReplies::hold);

    List<Read> reads = new ArrayList<>();
    for (int key = 0; key < 1500; key++) {
      reads.addAll(reader.send(origin, "k" + key));
      time.pass(2 * MS);
    }
    time.pass(SECOND);

    assertThat(reads.stream().filter(read -> !served(read)).count()).isZero();
  }

  private static Source onFourConnections(Source source) {
    return new ForwardingSource(source) {
      @Override
      public Concurrency concurrency() {
        return new Concurrency(4, 64);
      }
    };
  }

  @Test
  void aLargePageCostsABackendThatFailsForEveryoneFewRetries() {
    start("b").refused = 1;
    asker.refused = 1;
    other.refused = 1;
    cell.join();
    asker.fetchReplies.delay(60 * MS, 0);

    List<Read> reads =
        asker.send(
            origin, IntStream.range(0, 600).mapToObj(rank -> "k" + rank).toArray(String[]::new));
    time.pass(400 * MS);

    assertThat(reads).allMatch(read -> read.content.equals(Read.FAILED));
    assertThat(fetches()).isLessThanOrEqualTo(600 + 64);
  }

  @Test
  void aFewSuccessesAtAFailingBackendFreeOnlyTheirOwnRetries() {
    start("b").refused = 1;
    other.refused = 1;
    asker.refused = 0.5;
    cell.join();
    asker.fetchReplies.delay(60 * MS, 0);

    List<Read> reads =
        asker.send(
            origin, IntStream.range(0, 600).mapToObj(rank -> "k" + rank).toArray(String[]::new));
    time.pass(SECOND);

    assertThat(reads).anyMatch(this::served);
    assertThat(fetches()).isLessThanOrEqualTo(600 + 2 * 64);
  }

  @Test
  void lookupsAreServedWhenTheHomeIsRefusedLongAfterManyKeysFailed() {
    Server home = start("b");
    cell.servers.values().forEach(server -> server.badKeys = key -> key.startsWith("bad"));
    cell.join();
    readFor(SECOND, step -> "bad" + step);
    time.pass(100 * SECOND);

    home.refused = 1;
    List<Read> reads =
        asker.send(
            origin, IntStream.range(0, 50).mapToObj(rank -> "k" + rank).toArray(String[]::new));
    time.pass(SECOND);

    assertThat(reads).allMatch(this::served);
  }

  @Test
  void lookupsAreServedWhenTheHomesAnswersComeTooLateAndThenRecover() {
    Server home = start("b");
    cell.join();
    home.fetchReplies.delay(600 * MS, 0);
    readFor(SECOND, step -> "first" + step);

    assertThat(readFor(10 * SECOND, step -> "k" + step)).allMatch(this::served);

    home.fetchReplies.heal();
    readFor(SECOND, step -> "healing" + step);
    int before = fetches();
    List<Read> reads = readFor(2 * SECOND, step -> "healed" + step);
    assertThat(fetches() - before).isLessThan(reads.size() * 102 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 80})
  void lookupsAreServedWhenSomeOfTheHomesAnswersAreLost(int backendMs) {
    Server home = start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(backendMs * MS, 0));
    home.fetchReplies.lose(0.2);
    readFor(SECOND, step -> "first" + step);
    int before = fetches();

    List<Read> reads = readFor(30 * SECOND, step -> "k" + step);

    assertThat(reads.stream().filter(read -> !served(read)).count()).isZero();
    assertThat(fetches() - before).as("one in 15 is lost").isLessThan(reads.size() * 110 / 100);
  }

  @Test
  void lookupsAreServedWhenTheHomesRouteIsCutLongAfterAStallNarrowedTheFetchWindows() {
    Server home = start("b");
    cell.join();
    readFor(SECOND, step -> "calm" + step);
    cell.servers.values().forEach(server -> server.feedReplies.hold());
    readFor(2 * SECOND, step -> "unrenewed" + step);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(150 * MS, 0));
    readFor(300 * MS, step -> "stalled" + step);
    cell.servers.values().forEach(server -> server.fetchReplies.heal());
    readFor(5 * SECOND, step -> "healed" + step);

    home.fetchReplies.hold();

    assertThat(readFor(SECOND, step -> "k" + step)).allMatch(this::served);
  }

  @Test
  void lookupsAreServedWhenAnswersAreLostAtABackendThatIsSometimesSlow() {
    Server home = start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(390 * MS, 0));
    readFor(100 * MS, step -> "slow" + step);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(60 * MS, 0));
    home.fetchReplies.lose(0.2);
    readFor(SECOND, step -> "first" + step);

    List<Read> reads = readFor(10 * SECOND, step -> "k" + step);

    assertThat(reads.stream().filter(read -> !served(read)).count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatHasNeverAskedASickHomeLosesNoLookupToIt(boolean late) {
    Server newcomer = start("d");
    Server home = start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(280 * MS, 0));
    home.fetchReplies.delay((late ? 600 : 280) * MS, 0);
    home.refused = late ? 0 : 1;
    readFor(SECOND, step -> "first" + step);

    List<Read> reads =
        newcomer.send(
            origin, IntStream.range(0, 50).mapToObj(rank -> "k" + rank).toArray(String[]::new));
    time.pass(SECOND);

    assertThat(reads).allMatch(this::served);
  }

  @Test
  void aBackendWithALongTailIsSeldomAskedTwice() {
    start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(100 * MS, 330 * MS));
    int before = fetches();

    List<Read> reads = readFor(30 * SECOND, step -> "k" + step);

    assertThat(fetches() - before).isLessThan(reads.size() * 103 / 100);
  }

  @Test
  void aBackendThatIsTooSlowForEveryServerIsNotAskedTwice() {
    start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(600 * MS, 0));
    readFor(2 * SECOND, step -> "first" + step);
    int before = fetches();

    List<Read> reads = readFor(5 * SECOND, step -> "k" + step);

    assertThat(fetches() - before).isLessThan(reads.size() * 102 / 100);
  }

  @Test
  void theCellStillFetchesEachKeyOnceWhileItsRouteIsCut() {
    List<Server> healthy = List.of(asker, other, start("d"));
    Server home = start("b");
    cell.join();
    home.fetchReplies.hold();
    readFor(SECOND, step -> "first" + step);
    int before = fetches() - home.fetches;

    for (int key = 0; key < 200; key++) {
      for (Server server : healthy) {
        server.read(origin, "k" + key);
      }
    }

    assertThat(fetches() - home.fetches - before).isLessThan(210);
  }

  @Test
  void theCellStillFetchesEachKeyOfAHerdOnceAtASlowBackend() {
    List<Server> healthy = List.of(asker, other, start("d"));
    Server home = start("b");
    cell.join();
    healthy.forEach(server -> server.fetchReplies.delay(250 * MS, 0));
    home.fetchReplies.hold();
    readFor(2 * SECOND, step -> "first" + step);
    int before = fetches() - home.fetches;

    for (int key = 0; key < 200; key++) {
      for (Server server : healthy) {
        server.send(origin, "k" + key);
      }
      time.pass(10 * MS);
    }
    time.pass(SECOND);

    assertThat(fetches() - home.fetches - before).isLessThan(210);
  }

  @Test
  void aBackendThatHangsIsAskedForAKeyByTwoServersAtMost() {
    List.of("b", "d").forEach(this::start);
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.hold());
    List<Integer> fetchesOfEach = new ArrayList<>();

    for (int key = 0; key < 8; key++) {
      int before = fetches();
      for (int tries = 0; tries < 3; tries++) {
        asker.read(origin, "k" + key);
      }
      fetchesOfEach.add(fetches() - before);
    }

    assertThat(fetchesOfEach).allMatch(fetches -> fetches <= 2);
  }

  @Test
  @ExpectedToFail("At a slow backend, a fetch that dies with its home leaves no time for another")
  void lookupsAreServedWhenTheHomeCrashesDuringSlowFetches() {
    assertServedThrough(home -> home.host.kill());
  }

  @Test
  @ExpectedToFail("At a slow backend, a home's lost route is noticed too late for another fetch")
  void lookupsAreServedWhenTheHomesRouteIsCutDuringSlowFetches() {
    assertServedThrough(home -> home.fetchReplies.hold());
  }

  private void assertServedThrough(Consumer<Server> fault) {
    Server home = start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(280 * MS, 0));
    readFor(SECOND, step -> "first" + step);
    time.after(SECOND, () -> fault.accept(home));

    assertThat(readFor(3 * SECOND, step -> "k" + step)).allMatch(this::served);
  }

  @Test
  void lookupsAreServedWhenTheHomeStopsCleanlyDuringSlowFetches() {
    Server leaver = start("b");
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(300 * MS, 0));
    time.after(2 * SECOND, () -> leaver.pool.handOver().thenRun(leaver.host::kill));

    assertThat(readFor(5 * SECOND, step -> "k" + step)).allMatch(this::served);
    assertThat(leaver.host.stoppedSince(time.now())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHerdOnASlowKeyIsNotTakenForALostBackend(boolean afterNearlyLateKeys) {
    List.of("b", "d").forEach(this::start);
    cell.join();
    for (int key = 0; afterNearlyLateKeys && key < 12; key++) {
      cell.servers.values().forEach(server -> server.fetchReplies.delay(430 * MS, 0));
      for (Server server : cell.servers.values()) {
        server.send(origin, "nearly late" + key);
      }
      time.pass(500 * MS);
    }
    List<Integer> fetchesOfEach = new ArrayList<>();

    for (int herd = 0; herd < 40; herd++) {
      cell.servers.values().forEach(server -> server.fetchReplies.heal());
      String prefix = "quick" + herd + "-";
      readFor(200 * MS, step -> prefix + step);
      cell.servers.values().forEach(server -> server.fetchReplies.delay(300 * MS, 0));
      int before = fetches();
      for (Server server : cell.servers.values()) {
        server.send(origin, "slow" + herd);
      }
      time.pass(240 * MS);
      fetchesOfEach.add(fetches() - before);
      time.pass(400 * MS);
    }

    assertThat(fetchesOfEach.stream().filter(fetches -> fetches == 1).count())
        .isGreaterThanOrEqualTo(36);
  }

  private Server start(String name) {
    return cell.start(name, settings -> settings);
  }

  /** Reads on the two healthy servers in turn, 200 times a second. */
  private List<Read> readFor(long nanos, IntFunction<String> keyAt) {
    List<Read> reads = new ArrayList<>();
    for (int step = 0; step < nanos / (5 * MS); step++) {
      reads.addAll((step % 3 == 0 ? other : asker).send(origin, keyAt.apply(step)));
      time.pass(5 * MS);
    }
    time.pass(500 * MS);
    return reads;
  }

  private boolean served(Read read) {
    return read.content.equals("v0");
  }

  private int fetches() {
    return cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }
}
