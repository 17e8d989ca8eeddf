package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server's clock stands still while its machine is suspended, and the backend moves on. */
class SuspendTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @ParameterizedTest(name = "with a feed: {0}")
  @ValueSource(booleans = {true, false})
  void aResumedServerServesNoEntryOnEvidenceFromBefore(boolean withFeed) {
    Server server = cell.start("a", settings -> withFeed ? settings : settings.withFeed(null));
    time.pass(SECOND);
    server.read(origin, KEY);
    suspendAcrossAWrite(server);

    List<Read> reads = new ArrayList<>();
    server.host.resumeWith(() -> reads.addAll(server.send(origin, KEY)), cell.random);
    time.pass(10 * MS);

    assertThat(reads.get(0).content).isEqualTo("v1");
  }

  @ParameterizedTest(name = "with a feed: {0}")
  @ValueSource(booleans = {true, false})
  void aRoundThatWasOpenAtTheSuspendHitsNoEntryFromBefore(boolean withFeed) {
    Server server = cell.start("a", settings -> withFeed ? settings : settings.withFeed(null));
    time.pass(SECOND);
    server.read(origin, KEY);
    Round round = server.engine.openPage().round();
    BooleanSupplier hits =
        () -> round.lookup(server.backend(origin), Key.of(KEY), new HeapSink()) == null;
    assertThat(hits.getAsBoolean()).isTrue();

    suspendAcrossAWrite(server);

    server.host.resumeWith(() -> assertThat(hits.getAsBoolean()).isFalse(), cell.random);
  }

  @Test
  void aSeparateFeedRevivesNothingUntilTheSourceHasCheckedForAFailoverSinceTheSuspend() {
    AtomicLong uncheckedSinceNanos = new AtomicLong(Long.MAX_VALUE);
    Source database =
        new Source() {
          @Override
          public void fetch(Batch batch) {
            batch.answer(0, origin.value(KEY));
          }

          @Override
          public long uncheckedSinceNanos() {
            return uncheckedSinceNanos.get();
          }
        };
    Server server = cell.start("a", settings -> settings.withSource(database.pairedWith("events")));
    time.pass(SECOND);
    server.read(origin, KEY);
    time.pass(50 * MS);
    origin.writeUnannounced(KEY);
    uncheckedSinceNanos.set(server.host.nanos() - MS);

    stepWallClock(server); // As after a suspend, with no timer due.

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aResumedServerGivesAPeerNoEntryOnEvidenceFromBefore() {
    Server asker = cell.start("a", settings -> settings.withFeed(null));
    Server home = cell.start("b", settings -> settings.withFeed(null));
    cell.join();
    home.read(origin, KEY);
    suspendAcrossAWrite(home);

    home.host.resume(cell.random);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aResumedServerDoesNotMakeDoWithASlowFetchFromBefore() {
    Server server = cell.start("a", settings -> settings.withFeed(null));
    server.fetchReplies.hold();
    server.send(origin, KEY);
    time.pass(400 * MS);
    suspendAcrossAWrite(server);
    server.host.resume(cell.random);
    List<Read> reads = server.send(origin, KEY);
    time.pass(MS);

    server.fetchReplies.heal();
    time.pass(10 * MS);

    assertThat(reads.get(0).content).isEqualTo("v1");
  }

  @Test
  void aResumedServersFeedRevivesWhatDidNotChange() {
    Server server = cell.start("a", settings -> settings);
    time.pass(SECOND);
    server.read(origin, "same");
    suspendAcrossAWrite(server);

    server.host.resume(cell.random);
    time.pass(300 * MS);

    assertThat(server.read(origin, "same").hit).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120, 180})
  void aWallClockThatIsSetForwardCausesNoFetches(int laterMs) {
    Server server = cell.start("a", settings -> settings);
    time.pass(SECOND);
    server.read(origin, KEY);
    time.pass(laterMs * MS);
    stepWallClock(server);

    assertThat(server.read(origin, KEY).tookNanos).isLessThan(50 * MS);
    assertThat(server.fetches).isOne();
  }

  @Test
  void aStepOfTheWallClockFailsNoLookupThatIsWaitingForItsHome() {
    Server asker = cell.start("a", settings -> settings.withFeed(null));
    cell.start("b", settings -> settings.withFeed(null));
    cell.join();
    cell.servers.values().forEach(server -> server.fetchReplies.delay(300 * MS, 0));
    cell.servers.get("b").read(origin, KEY); // It now knows the backend to be slow, and not lost.
    origin.write(KEY);
    time.pass(3 * SECOND);
    List<Read> reads = asker.send(origin, KEY);
    time.pass(250 * MS);

    stepWallClock(asker);
    time.pass(SECOND);

    assertThat(reads.get(0).content).isEqualTo("v1");
  }

  @Test
  void aHomesAnswerThatWaitedOutTheSuspendIsNoHitAfterIt() {
    Server asker = cell.start("a", settings -> settings.withFeed(null));
    Server home = cell.start("b", settings -> settings.withFeed(null));
    cell.join();
    home.fetchReplies.delay(800 * MS, 0);
    home.send(origin, KEY);
    time.pass(700 * MS);
    home.fetchReplies.heal();
    asker.send(origin, KEY);
    suspendAcrossAWrite(asker);
    asker.host.resume(cell.random);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aStepOfTheWallClockFailsNoLookupThatJoinsASlowFetchWithNoFeed() {
    Server server = cell.start("a", settings -> settings.withFeed(null));
    server.fetchReplies.delay(280 * MS, 0);
    server.send(origin, KEY);
    time.pass(10 * MS);
    stepWallClock(server);

    assertThat(server.read(origin, KEY).content).isEqualTo("v0");
  }

  @ParameterizedTest(name = "asked of {0}, after {1} ms")
  @CsvSource({"a, 100, 1", "b, 100, 1", "a, 1600, 2", "b, 1600, 2"})
  void aFetchFromBeforeABriefSuspendServesOnlyWithinItsLease(
      String asked, int sleptMs, int fetches) {
    List.of("a", "b").forEach(name -> cell.start(name, settings -> settings.withFeed(null)));
    cell.join();
    Server home = cell.servers.get("b");
    home.fetchReplies.hold();
    home.send(origin, KEY);
    time.pass(5 * MS);
    origin.write(KEY);
    home.host.suspendFor(sleptMs * MS);
    home.host.resume(cell.random);
    time.after(20 * MS, home.fetchReplies::heal);

    assertThat(cell.servers.get(asked).read(origin, KEY).content).startsWith("v");
    assertThat(home.fetches + cell.servers.get("a").fetches).isEqualTo(fetches);
    for (int step = 0; step < 200; step++) {
      cell.servers.get(asked).read(origin, KEY); // The cell judges how long the old value lasts.
      time.pass(10 * MS);
    }
  }

  /** To the server, this is a suspend that took no time. */
  private void stepWallClock(Server server) {
    server.host.suspendFor(0);
    server.host.resume(cell.random);
  }

  @Test
  void aValuesTimeToLiveRunsOutDuringASuspend() {
    Source expiring = batch -> batch.answerExpiring(0, origin.value(KEY), 30 * SECOND);
    Server server = cell.start("a", settings -> settings.withSource(expiring));
    time.pass(SECOND);
    server.read(origin, KEY);
    time.after(30 * SECOND, () -> origin.writeUnannounced(KEY));
    server.host.suspendFor(60 * SECOND);

    server.host.resume(cell.random);
    time.pass(300 * MS);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  @ExpectedToFail("A restored machine whose wall clock stood still too serves entries from before")
  void noOldValueIsServedAfterASuspendThatNoClockShows() {
    Server server = cell.start("a", settings -> settings.withFeed(null));
    server.read(origin, KEY);
    server.host.noticesSuspends = false;
    suspendAcrossAWrite(server);

    server.host.resume(cell.random);

    assertThat(server.read(origin, KEY).content).isEqualTo("v1");
  }

  private void suspendAcrossAWrite(Server server) {
    time.after(SECOND, () -> origin.write(KEY));
    server.host.suspendFor(60 * SECOND);
  }
}
