package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.source.Changes;
import io.tailblame.source.Source;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Feeds that omit changes are caught, and honest ones are left alone. */
class SpotCheckTest {
  private static final int KEYS = 1000;
  private static final long STEP_NANOS = 50 * MS;

  private final Cell cell = new Cell(Long.getLong("seed", 1));
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final List<Server> servers = new ArrayList<>();

  /** Whether the feed leaves out a key's latest change. */
  private final Map<Key, Boolean> omitted = new HashMap<>();

  private double omittedShare;
  private int writesAStep = 5;
  private int missesAStep;
  private int uniqueKeys;

  @Test
  void aFeedThatOmitsEveryChangeIsCaughtThoughEveryLookupHits() {
    Server server = start(1, settings -> settings);
    omittedShare = 1;

    runUntil(() -> disbelieves(server) && isCaughtThrice(), 60);

    assertEveryKeyIsFreshFromNowOn();
    run(60);
    assertThat(count(Counter.OMITTED_CHANGES)).isGreaterThanOrEqualTo(3);
    assertEveryKeyIsFreshFromNowOn();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteIsNoOmissionIfItsDropWasOnItsWay(boolean dropped) {
    Server server = start(1, settings -> settings);
    run(10);
    server.read(origin, "told");
    run(2);

    origin.writeUnannounced("told");
    server.sendFresh(origin, "told");
    time.pass(400 * MS);
    if (dropped) {
      server.drop(origin, "told");
    }
    run(60);

    assertThat(count(Counter.OMITTED_CHANGES)).isEqualTo(dropped ? 0 : 1);
  }

  @Test
  void aSilentFeedIsCaughtThoughItsBackendAlwaysHasFetchesInFlight() {
    Server server = start(1, settings -> settings);
    server.fetchReplies.delay(300 * MS, 0);
    omittedShare = 1;
    missesAStep = 1;

    runUntil(() -> disbelieves(server) && isCaughtThrice(), 60);
  }

  @Test
  void aSilentFeedIsCaughtThoughItsQuickBackendAnswersChecksLessQuickly() {
    Server server = start(1, settings -> settings);
    run(3);
    server.fetchReplies.delay(5 * MS, 0);
    missesAStep = 1;
    run(1);
    missesAStep = 0;
    omittedShare = 1;

    runUntil(() -> disbelieves(server) && isCaughtThrice(), 40);
  }

  @Test
  void aFeedThatOmitsOneChangeInAHundredIsCaught() {
    Server server = start(1, settings -> settings);
    omittedShare = 0.01;
    missesAStep = 10;

    runUntil(() -> disbelieves(server) && isCaughtThrice(), 1200);

    assertEveryKeyIsFreshFromNowOn();
  }

  /** As when a service has committed its writes, and Kafka is slow to take their records. */
  @Test
  @ExpectedToFail("a check cannot tell a write that is not yet acknowledged from an omitted one")
  void aFeedIsNotAccusedOfWritesThatAreAnnouncedAndAcknowledgedLongAfterTheirCommit() {
    start(1, settings -> settings);
    writesAStep = 0;
    missesAStep = 10;
    for (int round = 0; round < 3; round++) {
      run(10);
      IntStream.range(0, KEYS).forEach(key -> origin.writeUnannounced("key" + key));
      run(5);
      IntStream.range(0, KEYS).forEach(key -> origin.announce("key" + key));
    }

    assertThat(count(Counter.OMITTED_CHANGES)).isZero();
  }

  /** The feed's own probes get through first, while the service's producer is still backing off. */
  @Test
  void aFeedThatStalledIsNotAccusedOfTheWritesThatTheStallHeldUp() {
    Server server = start(1, settings -> settings);
    writesAStep = 0;
    missesAStep = 10;
    for (int round = 0; round < 3; round++) {
      run(20);
      server.feedReplies.hold();
      IntStream.range(0, KEYS).forEach(key -> origin.writeUnannounced("key" + key));
      time.pass(3 * SECOND);
      server.feedReplies.heal();
      run(8);
      IntStream.range(0, KEYS).forEach(key -> origin.announce("key" + key));
    }

    assertThat(count(Counter.OMITTED_CHANGES)).isZero();
  }

  @Test
  void aFeedThatOmitsChangesIsCaughtThoughItKeepsStalling() {
    Server server = start(1, settings -> settings);
    writesAStep = 0;
    missesAStep = 10;
    run(20);
    IntStream.range(0, KEYS).forEach(key -> origin.writeUnannounced("key" + key));
    for (int stall = 0; stall < 5; stall++) {
      server.feedReplies.hold();
      time.pass(3 * SECOND);
      server.feedReplies.heal();
      run(5);
    }

    assertThat(count(Counter.OMITTED_CHANGES)).isPositive();
  }

  @Test
  void aFeedThatOmitsChangesIsCaughtThoughItAlwaysLagsUnderALongerBound() {
    Server server = start(1, settings -> settings.withMaxStalenessNanos(10 * SECOND));
    writesAStep = 0;
    missesAStep = 10;
    server.feedReplies.delay(1600 * MS, 1601 * MS);
    run(20);
    IntStream.range(0, KEYS).forEach(key -> origin.writeUnannounced("key" + key));

    runUntil(() -> count(Counter.OMITTED_CHANGES) > 0, 40);
  }

  /** Every key is stale and stays as it is, so the first check must find it. */
  @Test
  void aCellWhoseLookupsAllHitCatchesItTogetherAtItsNextCheck() {
    start(8, settings -> settings);
    writesAStep = 0;
    run(100);
    for (int key = 0; key < KEYS; key++) {
      omitted.put(Key.of("key" + key), true);
      origin.write("key" + key);
    }

    runUntil(() -> servers.stream().allMatch(this::disbelieves) && isCaughtThrice(), 45 + 8);

    assertEveryKeyIsFreshFromNowOn();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oneServersVerdictEndsItsPeersCopies(int misses) {
    Server checking = start(1, settings -> settings);
    start(3, settings -> settings.withRefresh(false));
    omittedShare = 1;
    missesAStep = misses;
    runUntil(() -> disbelieves(checking) && isCaughtThrice(), 60);

    run(2);

    assertThat(servers).allMatch(this::disbelieves);
    assertEveryKeyIsFreshFromNowOn();
  }

  @Test
  void aCellBelievesAMendedFeedAgainButNotABrokenOne() {
    start(2, settings -> settings);
    omittedShare = 1;
    writesAStep = 1;
    runUntil(() -> servers.stream().allMatch(this::disbelieves), 120);
    for (int minute = 0; minute < 12; minute++) {
      run(60);
      assertThat(servers).allMatch(this::disbelieves);
    }

    omittedShare = 0;
    runUntil(() -> servers.stream().noneMatch(this::disbelieves), 12 * 60);

    assertEveryKeyIsFreshFromNowOn();
    writesAStep = 0;
    run(30);
    long fetches = count(Counter.FETCHES);
    run(10);
    assertThat(count(Counter.FETCHES) - fetches).isLessThan(20);
  }

  @Test
  void oneOmissionEndsEveryServersOldEntriesAndTheFeedIsSoonBelievedAgain() {
    Server server = start(3, settings -> settings);
    for (Server each : servers) {
      each.read(origin, "k");
      each.read(origin, "unchecked");
    }
    origin.writeUnannounced("unchecked");
    omitted.put(Key.of("k"), true);
    origin.write("k");

    for (int step = 0; step < 400; step++) {
      lookUp(server, List.of("k"));
      time.pass(STEP_NANOS);
    }

    assertThat(measure(server).count(Counter.OMITTED_CHANGES)).isOne();
    assertThat(servers).allMatch(this::disbelieves);
    time.pass(30 * SECOND);

    assertThat(servers).noneMatch(this::disbelieves);
    for (Server each : servers) {
      assertThat(each.read(origin, "k").content).isEqualTo("v1");
      assertThat(each.read(origin, "unchecked").content).isEqualTo("v1");
    }
    time.pass(3 * SECOND);
    assertThat(server.read(origin, "k").hit).isTrue();
  }

  @Test
  void aCellStaysWaryWhenTheOneServerThatFoundAnOmissionCrashes() {
    Server finder = start(3, settings -> settings);
    writesAStep = 0;
    finder.read(origin, "k");
    origin.writeUnannounced("k");
    while (!disbelieves(finder)) {
      lookUp(finder, List.of("k"));
      time.pass(STEP_NANOS);
    }
    time.pass(SECOND);
    finder.host.kill();
    servers.remove(finder);
    run(100);
    long checks = count(Counter.SPOT_CHECKS);

    run(30);

    assertThat(count(Counter.SPOT_CHECKS) - checks).isBetween(20L, 31L);
  }

  @Test
  void aServerThatRefreshesNothingStillCatchesItsFeed() {
    Server server = start(1, settings -> settings.withRefresh(false));
    omittedShare = 1;

    runUntil(() -> disbelieves(server), 60);
  }

  @Test
  void aCleanRestartKeepsTheVerdict() {
    Server caught = catchTheFeed(1);

    Server restarted = cell.start(caught.name, 1, caught.stop(), settings -> settings);

    assertSeesAnUnannouncedWrite(restarted);
  }

  @Test
  void removingTheBackendAndAddingItAgainKeepsTheVerdict() {
    Server server = catchTheFeed(1);
    BackendSettings settings = server.backend(origin).settings();

    server.engine.removeBackend(origin.name);
    server.engine.addBackend(settings);

    assertSeesAnUnannouncedWrite(server);
  }

  @Test
  void aCellKeepsTheVerdictWhileEachServerCrashesInTurn() {
    catchTheFeed(2);

    for (Server old : servers) {
      cell.start(old.name, settings -> settings);
      cell.join();
      time.pass(70 * SECOND);
    }

    assertSeesAnUnannouncedWrite(cell.servers.get("server0"));
  }

  @Test
  @ExpectedToFail("A change that a feed omits is served stale until a spot check finds one")
  void aChangeThatTheFeedOmitsIsSeenWithinTwoSeconds() {
    assertSeesAnUnannouncedWrite(start(1, settings -> settings));
  }

  private Server catchTheFeed(int serverCount) {
    Server first = start(serverCount, settings -> settings);
    omittedShare = 1;
    runUntil(() -> count(Counter.OMITTED_CHANGES) >= 3L * serverCount, 120);
    run(2);
    return first;
  }

  private void assertSeesAnUnannouncedWrite(Server server) {
    time.pass(SECOND);
    server.read(origin, "quiet");
    origin.writeUnannounced("quiet");
    time.pass(2 * SECOND + MS);
    assertThat(server.read(origin, "quiet").content).isEqualTo("v1");
  }

  @Test
  void serversThatEncodeAMapInDifferentOrdersDoNotAccuseItsFeed() {
    writesAStep = 0;
    for (String json : List.of("{a:1,b:2,c:3}", "{c:3,a:1,b:2}", "{b:2,c:3,a:1}")) {
      Value encoded = Value.wrap(json.getBytes(StandardCharsets.UTF_8));
      Source source =
          batch -> IntStream.range(0, batch.keys().size()).forEach(i -> batch.answer(i, encoded));
      start(1, settings -> settings.withSource(source.withDatasetPart("1")));
    }
    run(400);

    assertThat(count(Counter.SPOT_CHECKS)).isGreaterThan(5);
    assertThat(count(Counter.OMITTED_CHANGES)).isZero();
  }

  @Test
  void anHonestFeedCostsUnderOnePercentHoweverLateItsChangesCome() {
    start(3, settings -> settings);
    missesAStep = 5;
    servers.forEach(server -> server.feedReplies.delay(100 * MS, 900 * MS));
    for (int round = 0; round < 6; round++) {
      run(20);
      servers.get(round % 3).feedReplies.hold();
      run(5);
      servers.get(round % 3).feedReplies.heal();
      run(5);
      origin.restart();
    }

    assertThat(count(Counter.SPOT_CHECKS)).isBetween(100L, count(Counter.FETCHES) / 100);
    assertThat(count(Counter.OMITTED_CHANGES)).isZero();
  }

  @Test
  void aCellThatNeverFetchesMakesAboutOneCheckIn30Seconds() {
    start(8, settings -> settings);
    writesAStep = 0;
    run(120);
    long whileYoung = count(Counter.SPOT_CHECKS);
    run(600);

    assertThat(count(Counter.SPOT_CHECKS) - whileYoung).isBetween(600L / 45, 600L / 30);
  }

  @Test
  void aYoungCacheChecksSoonerOnlyWithinOnePercentOfItsFetches() {
    start(1, settings -> settings);
    writesAStep = 0;
    run(60);

    assertThat(count(Counter.SPOT_CHECKS)).isBetween(5L, KEYS / 100L);
  }

  @Test
  void serversThatStartTogetherAndDoNotPoolCheckAtDifferentTimes() {
    start(20, settings -> settings.withPooled(false));
    writesAStep = 0;
    run(60);

    for (int second = 0; second < 90; second++) {
      long before = count(Counter.SPOT_CHECKS);
      run(1);
      assertThat(count(Counter.SPOT_CHECKS) - before).isLessThanOrEqualTo(5);
    }
  }

  @Test
  void aValueThatHoldsTheTimeToTheSecondIsNoOmission() {
    assertNoOmissionWith(now -> "at " + now / SECOND, Long.MAX_VALUE);
  }

  @Test
  void aValueThatEndsWhenItSaidIsNoOmission() {
    assertNoOmissionWith(now -> "period " + now / (20 * SECOND), 20 * SECOND);
  }

  @Test
  void aBackendThatFailsOrHasSlowedIsNotChecked() {
    Server server = start(1, settings -> settings);
    missesAStep = 5;
    run(60);
    assertThat(count(Counter.SPOT_CHECKS)).isPositive();

    server.refused = 0.1;
    assertNoChecksOnceNoticed();
    server.refused = 0;
    server.fetchReplies.delay(10 * MS, 0);
    assertNoChecksOnceNoticed();
  }

  private void assertNoChecksOnceNoticed() {
    run(1);
    long checks = count(Counter.SPOT_CHECKS);
    run(40);
    assertThat(count(Counter.SPOT_CHECKS)).isEqualTo(checks);
  }

  private void assertNoOmissionWith(LongFunction<String> valueAt, long periodNanos) {
    start(
        3,
        settings ->
            settings.withSource(
                batch -> {
                  Value value = Value.wrap(valueAt.apply(time.now()).getBytes(UTF_8));
                  for (int i = 0; i < batch.keys().size(); i++) {
                    if (periodNanos == Long.MAX_VALUE) {
                      batch.answer(i, value);
                    } else {
                      batch.answerExpiring(i, value, periodNanos - time.now() % periodNanos);
                    }
                  }
                }));
    writesAStep = 0;
    missesAStep = 5;
    run(180);

    assertThat(count(Counter.SPOT_CHECKS)).isBetween(50L, count(Counter.FETCHES) / 100);
    assertThat(count(Counter.OMITTED_CHANGES)).isZero();
  }

  /** The cell's own judge fails the test on any stale read. */
  private void assertEveryKeyIsFreshFromNowOn() {
    run(3);
    for (Server server : servers) {
      for (int key = 0; key < KEYS; key += 3) {
        assertThat(server.read(origin, "key" + key).content).startsWith("v");
      }
    }
  }

  private Server start(int count, UnaryOperator<BackendSettings> settings) {
    for (int i = 0; i < count; i++) {
      Server server = cell.start("server" + servers.size(), settings);
      server.feeds = from -> since -> from.log().changesSince(since).thenApply(this::withOmissions);
      servers.add(server);
    }
    cell.join();
    return servers.get(0);
  }

  private Changes withOmissions(Changes all) {
    List<Key> keys = all.keys().stream().filter(key -> !omitted.getOrDefault(key, false)).toList();
    return new Changes(all.from(), all.to(), keys, all.ageNanos(), all.more());
  }

  private void runUntil(BooleanSupplier done, int mostSeconds) {
    for (int second = 0; second < mostSeconds && !done.getAsBoolean(); second++) {
      run(1);
    }
    assertThat(done.getAsBoolean()).as("within %d s", mostSeconds).isTrue();
  }

  private void run(int seconds) {
    for (long nanos = 0; nanos < seconds * SECOND; nanos += STEP_NANOS) {
      for (int i = 0; i < writesAStep; i++) {
        String key = anyKey();
        omitted.put(Key.of(key), cell.random.nextDouble() < omittedShare);
        origin.write(key);
      }
      for (Server server : servers) {
        List<String> keys = new ArrayList<>();
        for (int i = 0; i < 20 + missesAStep; i++) {
          keys.add(i < missesAStep ? "unique" + uniqueKeys++ : anyKey());
        }
        lookUp(server, keys);
      }
      time.pass(STEP_NANOS);
    }
  }

  private String anyKey() {
    return "key" + cell.random.nextInt(KEYS);
  }

  /** Goes round the cell's judge, since stale values are expected until the feed is caught. */
  private void lookUp(Server server, List<String> keys) {
    Page page = server.engine.openPage();
    Round round = page.round();
    keys.forEach(key -> round.lookup(server.backend(origin), Key.of(key), new HeapSink()));
    round.send(page::close);
  }

  private boolean isCaughtThrice() {
    return count(Counter.OMITTED_CHANGES) >= 3;
  }

  private boolean disbelieves(Server server) {
    return measure(server).conditions().containsKey(Condition.FEED_NOT_BELIEVED);
  }

  private long count(Counter counter) {
    return servers.stream().mapToLong(server -> measure(server).count(counter)).sum();
  }

  private BackendMeasurements measure(Server server) {
    return server.engine.measure().backends().get(origin.name);
  }
}
