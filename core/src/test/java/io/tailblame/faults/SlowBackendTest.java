package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backend that is slow, but has no queue and answers within the deadline. */
class SlowBackendTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @ParameterizedTest(name = "pooled: {0}, feed: {1}, {2} ms")
  @CsvSource({
    "false, true, 1100",
    "true, true, 1100",
    "false, false, 900",
    "true, false, 900",
    "true, false, 1100"
  })
  void aLookupThatJoinsAFetchLateIsServedIfTheFeedVouchesOrASecondFetchFits(
      boolean pooled, boolean feed, int fetchMillis) {
    UnaryOperator<BackendSettings> patient =
        settings -> patient(settings).withFeed(feed ? settings.feed() : null);
    Server server = cell.start("a", patient);
    if (pooled) {
      cell.start("b", patient);
    }
    cell.join();
    cell.servers.values().forEach(each -> each.fetchReplies.delay(fetchMillis * MS, 0));
    List<Read> reads = new ArrayList<>();

    for (int step = 0; step < 300; step++) {
      reads.addAll(server.send(origin, KEY));
      time.pass(50 * MS);
    }
    time.pass(2 * SECOND);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @ParameterizedTest(name = "pooled: {0}")
  @ValueSource(booleans = {false, true})
  void aLateJoinerTakesNoValueThatEndsBeforeItsDeadline(boolean pooled) {
    Server server = cell.start("a", SlowBackendTest::patient);
    Server fetcher = pooled ? cell.start("b", SlowBackendTest::patient) : server;
    cell.join();
    cell.servers.values().forEach(each -> each.fetchReplies.delay(1100 * MS, 0));
    fetcher.read(origin, KEY); // It now knows the backend to be slow, and not lost.
    server.read(origin, PeerCasesTest.keyWithHome("a", "a", "b"));
    time.pass(2 * SECOND);
    fetcher.send(origin, KEY);
    time.pass(10 * MS);
    origin.write(KEY);
    time.pass(590 * MS);

    Read joined = server.send(origin, KEY).get(0);
    time.pass(1500 * MS);

    // Its reply may reach the client as late as now, which is over 2 s after the write.
    assertThat(joined.content).isEqualTo(pooled ? "v1" : Read.FAILED);
  }

  @Test
  void aLateJoinerTakesNoValueThatWouldGrowStaleWhileItsPageWaitsForAnother() {
    Server server = cell.start("a", SlowBackendTest::patient);
    server.fetchReplies.delay(1100 * MS, 0);
    server.send(origin, KEY);
    time.pass(800 * MS);

    Round round = server.engine.openPage().round();
    Miss joined = round.lookup(server.backend(origin), Key.of(KEY), new HeapSink());
    round.lookup(server.backend(origin), Key.of("other"), new HeapSink());
    round.send(() -> {});
    time.pass(1200 * MS);

    assertThat(joined.value()).isNull();
  }

  @Test
  void aLateJoinerTakesNoValueThatWouldGrowStaleWhileALaterRoundWaits() {
    Server server = cell.start("a", SlowBackendTest::patient);
    server.fetchReplies.delay(1100 * MS, 0);
    server.send(origin, KEY);
    time.pass(800 * MS);
    Page page = server.engine.openPage();
    Miss joined = send(page.round(), server, KEY);
    time.pass(100 * MS);
    send(page.round(), server, "other");

    time.pass(1200 * MS);

    assertThat(joined.value()).isNull();
  }

  @ParameterizedTest(name = "pooled: {0}")
  @ValueSource(booleans = {false, true})
  void aValueThatAgedWhileItsPageWaitedIsFetchedAgain(boolean pooled) {
    Server server = cell.start("a", SlowBackendTest::patient);
    Server fetcher = pooled ? cell.start("b", SlowBackendTest::patient) : server;
    cell.join();
    fetcher.fetchReplies.delay(950 * MS, 0);
    fetcher.read(origin, KEY); // It now knows the backend to be slow, and not lost.
    time.pass(2 * SECOND);
    fetcher.send(origin, KEY);
    time.pass(700 * MS);
    Page page = server.engine.openPage();
    Miss joined = send(page.round(), server, KEY);
    server.fetchReplies.delay(1200 * MS, 0);
    send(page.round(), server, PeerCasesTest.keyWithHome("a", "a", "b"));
    fetcher.fetchReplies.delay(900 * MS, 0);
    origin.write(KEY);

    time.pass(1300 * MS);

    assertThat(origin.contentOf(KEY, joined.valueOrThrow())).isEqualTo("v1");
  }

  /** With no peer it cannot be: promise 5 lets no second fetch end before the lookup's deadline. */
  @Test
  void aLateJoinerOfAVerySlowFetchWithNoFeedIsServedByAPeer() {
    aLookupThatJoinsAFetchLateIsServedIfTheFeedVouchesOrASecondFetchFits(
        /* pooled= */ true, /* feed= */ false, 1100);
  }

  @Test
  void lateJoinersAreServedThoughAFetchTakesNearlyTheDeadline() {
    lateJoinersOnEveryServerAreServedByTheKeysHomes(3, 1300);
  }

  @Test
  @ExpectedToFail(
      value = "Two servers' fetches are not spaced evenly",
      withExceptions = AssertionError.class)
  void lateJoinersInACellOfTwoAreServedThoughAFetchTakesNearlyTheDeadline() {
    lateJoinersOnEveryServerAreServedByTheKeysHomes(2, 1200);
  }

  @Test
  @ExpectedToFail(
      value = "One fetch is too old for them, and the next too late",
      withExceptions = AssertionError.class)
  void lateJoinersAreServedWithNoPeer() {
    lateJoinersOnEveryServerAreServedByTheKeysHomes(1, 1100);
  }

  @ParameterizedTest(name = "{0} servers, {1} ms")
  @CsvSource({"3, 950", "3, 1100", "8, 1100", "2, 1000", "2, 1100", "3, 1200", "8, 1300"})
  void lateJoinersOnEveryServerAreServedByTheKeysHomes(int servers, int fetchMillis) {
    IntStream.range(0, servers).forEach(nth -> cell.start("s" + nth, SlowBackendTest::patient));
    cell.join();
    cell.servers.values().forEach(each -> each.fetchReplies.delay(fetchMillis * MS, 0));
    List<Read> reads = new ArrayList<>();

    for (int step = 0; step < 300; step++) {
      cell.servers.values().forEach(each -> reads.addAll(each.send(origin, KEY)));
      time.pass(50 * MS);
    }
    time.pass(2 * SECOND);
    assertThat(reads.stream().filter(read -> !read.content.equals("v0")).count()).isZero();
  }

  private Miss send(Round round, Server server, String key) {
    Miss miss = round.lookup(server.backend(origin), Key.of(key), new HeapSink());
    round.send(() -> {});
    return miss;
  }

  @Test
  void anotherBackendsLongDeadlineDoesNotStopRefreshes() {
    Origin patient = cell.addOrigin("reports");
    Server server =
        cell.start(
            "a",
            settings ->
                settings.name().equals(patient.name)
                    ? settings.withDeadlineNanos(SECOND)
                    : settings.withFeed(null));
    server.fetchReplies.delay(200 * MS, 0);
    server.read(origin, "hot");

    for (int step = 0; step < 500; step++) {
      assertThat(server.read(origin, "hot").hit).isTrue();
      time.pass(10 * MS);
    }
  }

  @ParameterizedTest(name = "{0} keys a page")
  @ValueSource(ints = {1, 10})
  void aLatencyTailIsNotTakenForAQueueWhenTheFeedIsSilent(int keysAPage) {
    Source tailed =
        batch -> {
          long nanos = cell.random.nextDouble() < 0.15 ? 300 * MS : 5 * MS;
          for (int i = 0; i < batch.keys().size(); i++) {
            int index = i;
            Value value = origin.value(batch.keys().get(i).toString());
            time.after(nanos, () -> batch.answer(index, value));
          }
        };
    Server server = cell.start("a", settings -> settings.withSource(tailed));
    List<Read> reads = new ArrayList<>();

    for (int spell = 0; spell < 5; spell++) {
      server.feedReplies.heal();
      missFor(server, 2 * SECOND, keysAPage, reads);
      server.feedReplies.hold();
      missFor(server, 8 * SECOND, keysAPage, reads);
    }
    time.pass(SECOND);

    assertThat(reads.stream().filter(read -> !read.content.equals("v0")).count()).isZero();
  }

  @Test
  @ExpectedToFail("With no peer, a fresh read waits for the key's fetch and then for its own")
  void aFreshReadBehindAnotherFetchIsServedWithNoPeer() {
    Server server = cell.start("a", settings -> settings);
    server.fetchReplies.delay(300 * MS, 0);
    server.send(origin, KEY);
    time.pass(10 * MS);

    Read fresh = server.sendFresh(origin, KEY);
    time.pass(SECOND);

    assertThat(fresh.content).isEqualTo("v0");
  }

  @Test
  @ExpectedToFail("A fresh read waits for two fetches if every peer has just begun one too")
  void aFreshReadBehindAnotherFetchIsServedWithNoFreePeer() {
    List.of("a", "b", "c").forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    for (Server server : cell.servers.values()) {
      server.fetchReplies.delay(300 * MS, 0);
      server.sendFresh(origin, KEY);
    }
    time.pass(10 * MS);

    Read fresh = cell.servers.get("a").sendFresh(origin, KEY);
    time.pass(SECOND);

    assertThat(fresh.content).isEqualTo("v0");
  }

  @Test
  void aFreshReadWhosePeerGetsAnErrorWaitsForItsOwnFetch() {
    UnaryOperator<BackendSettings> longer = settings -> settings.withDeadlineNanos(1500 * MS);
    Server server = cell.start("a", longer);
    cell.start("b", longer).refused = 1;
    cell.join();
    server.fetchReplies.delay(600 * MS, 0);
    server.sendFresh(origin, KEY);
    time.pass(10 * MS);
    origin.writeUnannounced(KEY);
    time.pass(MS);

    Read fresh = server.sendFresh(origin, KEY);
    time.pass(1500 * MS);

    assertThat(fresh.content).isEqualTo("v1");
  }

  /** Each server is always fetching the key, and one of them starts anew every 70 ms. */
  @Test
  void freshReadsOfAHotKeyTakeWhicheverServersFetchBeginsNext() {
    List.of("a", "b", "c", "d").forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    List<Read> reads = new ArrayList<>();
    for (Server server : cell.servers.values()) {
      server.fetchReplies.delay(280 * MS, 0);
    }

    for (int step = 0; step < 1000; step++) {
      for (Server server :
          List.copyOf(cell.servers.values()).subList(0, Math.min(4, 1 + step / 7))) {
        reads.add(server.sendFresh(origin, KEY));
      }
      time.pass(10 * MS);
    }
    time.pass(SECOND);

    assertThat(reads.stream().skip(400).filter(read -> !read.content.equals("v0")).count())
        .isZero();
  }

  @Test
  void aLateJoinerThatHasTimeForAnotherFetchWaitsForIt() {
    Server server = cell.start("a", SlowBackendTest::patient);
    server.fetchReplies.delay(700 * MS, 0);
    server.send(origin, KEY);
    time.pass(10 * MS);
    origin.write(KEY);
    time.pass(590 * MS);

    Read joined = server.send(origin, KEY).get(0);
    time.pass(1500 * MS);

    assertThat(joined.content).isEqualTo("v1");
  }

  private static BackendSettings patient(BackendSettings settings) {
    return settings.withFeed(null).withDeadlineNanos(1500 * MS);
  }

  /** Makes 500 misses a second. */
  private void missFor(Server server, long nanos, int keysAPage, List<Read> reads) {
    for (long spent = 0; spent < nanos; spent += 2 * MS * keysAPage) {
      String[] keys = new String[keysAPage];
      Arrays.setAll(keys, i -> "k" + (reads.size() + i));
      reads.addAll(server.send(origin, keys));
      time.pass(2 * MS * keysAPage);
    }
  }
}
