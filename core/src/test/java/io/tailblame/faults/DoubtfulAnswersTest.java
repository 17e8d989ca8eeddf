package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.Condition;
import io.tailblame.source.ChangeFeed;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fault hides a key from its source, and then ends with no word from the separate feed. */
class DoubtfulAnswersTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");
  private static final long MINUTE = 60 * SECOND;

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("catalog");
  private final Server home = cell.start("b", DoubtfulAnswersTest::withSeparateFeed);

  DoubtfulAnswersTest() {
    origin.delete(KEY);
    time.pass(SECOND);
  }

  private static BackendSettings withSeparateFeed(BackendSettings settings) {
    return settings.withSource(settings.source().pairedWith("events"));
  }

  private void readFor(long nanos, long apartNanos, Server... servers) {
    for (long passed = 0; passed < nanos; passed += apartNanos) {
      List.of(servers).forEach(server -> server.read(origin, KEY));
      time.pass(apartNanos);
    }
  }

  private void assertThatTheFaultEndsWithin(long nanos, Server... servers) {
    origin.writeUnannounced(KEY);
    time.pass(nanos);
    assertThat(servers).allMatch(server -> server.read(origin, KEY).content.startsWith("v"));
  }

  @ParameterizedTest(name = "{0} s")
  @ValueSource(ints = {1, 10, 110, 180, 2400})
  void notFoundEndsWithin2SecondsOfAFaultOfAnyLengthOnEveryServer(int seconds) {
    Server peer = cell.start("a", DoubtfulAnswersTest::withSeparateFeed);
    cell.join();
    readFor(seconds * SECOND, 200 * MS, peer, home);

    assertThatTheFaultEndsWithin(2 * SECOND, peer, home);
  }

  @Test
  @ExpectedToFail(
      value = "a key that is absent looks just like one that a fault hides",
      withExceptions = AssertionError.class)
  void aKeyThatStaysAbsentIsRenewed() {
    assertThat(fetchesOnceSettled()).isLessThan(5);
  }

  @Test
  void aKeyThatStaysPresentIsRenewed() {
    origin.write(KEY);

    assertThat(fetchesOnceSettled()).isLessThan(5);
  }

  private long fetchesOnceSettled() {
    readFor(MINUTE, SECOND, home);
    long before = home.fetches;
    readFor(MINUTE, SECOND, home);
    return home.fetches - before;
  }

  @Test
  void twoFetchesThatEachMeetAFaultEarnNoRenewal() {
    home.read(origin, KEY);
    time.pass(30 * MINUTE);
    home.read(origin, KEY);

    assertThatTheFaultEndsWithin(2 * SECOND, home);
  }

  @Test
  void theEndOfALongFaultIsNotHeldAgainstTheFeed() {
    readFor(10 * MINUTE, SECOND, home);
    origin.writeUnannounced(KEY);
    home.sendFresh(origin, KEY);
    time.pass(SECOND);

    readFor(20 * SECOND, 200 * MS, home);

    assertThat(home.engine.measure().backends().get(origin.name).conditions())
        .doesNotContainKey(Condition.FEED_NOT_BELIEVED);
  }

  @ParameterizedTest(name = "the peer asks {0}")
  @ValueSource(strings = {"first", "second"})
  void noLongerBoundCoversADoubtfulAnswerOnAnyServer(String turn) {
    UnaryOperator<BackendSettings> withNoFeed =
        settings -> withSeparateFeed(settings).withFeed(null).withMaxStalenessNanos(MINUTE);
    Server owner = cell.start("b", withNoFeed);
    Server peer = cell.start("a", withNoFeed);
    cell.join();
    time.pass(5 * SECOND);
    readFor(SECOND, 200 * MS, turn.equals("first") ? peer : owner, peer);

    assertThatTheFaultEndsWithin(2 * SECOND, peer, owner);
  }

  @Test
  void aKeyThatEndsInASpaceIsNotRenewedSinceSqlFindsAnotherRowForIt() {
    origin.writeUnannounced("HALF ");
    String old = home.read(origin, "HALF ").content;
    origin.writeUnannounced("HALF ");
    time.pass(2 * SECOND);

    assertThat(home.read(origin, "HALF ").content).isNotEqualTo(old);
  }

  @Test
  void suchAKeyIsRenewedIfItsValueNeverChanges() {
    Server server = cell.start("c", settings -> settings.withFeed(ChangeFeed.immutable()));
    origin.writeUnannounced("HALF ");
    time.pass(SECOND);
    server.read(origin, "HALF ");
    time.pass(MINUTE);

    assertThat(server.read(origin, "HALF ").hit).isTrue();
  }

  @Test
  void anAbsentKeyThatIsReadAllTheTimeIsFetchedLessThanOnceASecond() {
    readFor(10 * MINUTE, 200 * MS, home);

    assertThat(home.fetches).isLessThan(400);
  }

  @Test
  void notFoundFromASourceWithItsOwnFeedIsRenewedAtOnce() {
    Server server = cell.start("c", settings -> settings);
    time.pass(SECOND);
    server.read(origin, KEY);
    time.pass(MINUTE);

    assertThat(server.read(origin, KEY).hit).isTrue();
  }
}
