package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.store.ArenaStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backend is still at work on a key when its server needs that key again. */
class OrphanedFetchTest {
  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("reviews");
  private final Server first = cell.start("s", same -> same);

  @BeforeEach
  void beginASlowFetch() {
    cell.join();
    origin.serviceNanos = SECOND;
    first.send(origin, "key");
    cell.time.pass(10 * MS);
    origin.serviceNanos = 0;
  }

  private void needTheKeyAgain(Server server) {
    cell.time.pass(100 * MS);
    server.send(origin, "key");
    cell.time.pass(400 * MS);
  }

  private Server restartOn(ArenaStore store) {
    return cell.start("s", 1, store, same -> same);
  }

  @Test
  void aServerThatRunsOnMakesNoSecondFetch() {
    needTheKeyAgain(first);

    assertThat(first.fetches).isOne();
  }

  @Test
  void aServerThatCrashesAndIsBackAtOnceMakesNoSecondFetch() {
    Server second = restartOn(first.crash());

    needTheKeyAgain(second);

    assertThat(first.fetches + second.fetches).isOne();
  }

  @Test
  void aServerThatStopsCleanlyAndIsBackAtOnceMakesNoSecondFetch() {
    Server second = restartOn(first.stop());

    needTheKeyAgain(second);

    assertThat(second.fetches).isZero();
  }

  @Test
  void aServerThatCrashesTwiceMakesNoSecondFetch() {
    Server third = restartOn(restartOn(first.crash()).crash());

    needTheKeyAgain(third);

    assertThat(third.fetches).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "the guard against a loop of crashes discards the note with the entries",
      withExceptions = AssertionError.class)
  void aServerThatCrashesThreeTimesMakesNoSecondFetch() {
    Server fourth = restartOn(restartOn(restartOn(first.crash()).crash()).crash());

    needTheKeyAgain(fourth);

    assertThat(fourth.fetches).as("second fetches").isZero();
  }

  @Test
  @ExpectedToFail(
      value = "a removed backend's remains are only on the heap",
      withExceptions = AssertionError.class)
  void aCrashWhileABackendIsRemovedMakesNoSecondFetch() {
    first.engine.removeBackend(origin.name);
    Server second = restartOn(first.crash());

    needTheKeyAgain(second);

    assertThat(second.fetches).as("second fetches").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000, 2300})
  void theKeyIsServedOnceItsLifetimeHasEndedHoweverLongTheServerWasDown(int downMillis) {
    ArenaStore store = first.crash();
    cell.time.pass(downMillis * MS);
    Server second = restartOn(store);
    cell.time.pass((2400 - downMillis) * MS);

    assertThat(second.read(origin, "key").content).isEqualTo("v0");
  }

  @Test
  void aPeerFetchesTheKeyMeanwhile() {
    Server second = restartOn(first.crash());
    cell.start("peer", same -> same);
    cell.join();

    assertThat(second.read(origin, "key").content).isEqualTo("v0");
    assertThat(second.fetches).isZero();
  }

  @Test
  void aKeyThatWasAnsweredJustBeforeTheCrashIsFetchedAgainAtOnce() {
    first.send(origin, "quick");
    cell.time.pass(20 * MS);
    first.drop(origin, "quick");
    Server second = restartOn(first.crash());

    assertThat(second.read(origin, "quick").content).isEqualTo("v0");
    assertThat(second.fetches).isOne();
  }

  @Test
  void theFetchesOfTheLastProcessKeepTheirPlaces() {
    Server second = cell.start("s", 1, first.crash(), settings -> settings.withMaxFetches(3));
    origin.serviceNanos = SECOND;

    second.send(origin, "a", "b", "c");
    cell.time.pass(400 * MS);

    assertThat(second.fetches).isEqualTo(2);
  }

  @Test
  void aCrashOnceAnEditedSourceHasClosedMakesNoSecondFetch() {
    assertNoSecondFetchAfterAnEditAndACrash(600 * MS);
  }

  @Test
  void aCrashJustAfterAnEditMakesNoSecondFetch() {
    assertNoSecondFetchAfterAnEditAndACrash(10 * MS);
  }

  @Test
  void aCrashJustAfterTwoEditsMakesNoSecondFetch() {
    first.engine.replaceBackend(first.backend(origin).settings(), () -> {});

    assertNoSecondFetchAfterAnEditAndACrash(10 * MS);
  }

  @Test
  void aKeyThatWasHeldAtACrashIsServedAfterADeadlineAndALifetime() {
    first.engine.replaceBackend(first.backend(origin).settings(), () -> {});
    Server second = restartOn(first.crash());
    cell.time.pass(2900 * MS);

    assertThat(second.read(origin, "key").content).isEqualTo("v0");
  }

  @Test
  void aHeldKeyThatWasAnsweredJustBeforeTheCrashIsFetchedAgainAtOnce() {
    cell.time.pass(SECOND);
    origin.serviceNanos = 10 * MS;
    first.send(origin, "quick");
    cell.time.pass(MS);
    first.engine.replaceBackend(first.backend(origin).settings(), () -> {});
    cell.time.pass(30 * MS);
    Server second = restartOn(first.crash());

    assertThat(second.read(origin, "quick").content).isEqualTo("v0");
  }

  private void assertNoSecondFetchAfterAnEditAndACrash(long apartNanos) {
    first.engine.replaceBackend(first.backend(origin).settings(), () -> {});
    cell.time.pass(apartNanos);
    Server second = restartOn(first.crash());

    needTheKeyAgain(second);

    assertThat(second.fetches).as("second fetches").isZero();
  }

  @Test
  void aBackendThatIsRemovedAndAddedAgainGetsNoSecondFetch() {
    assertNoSecondFetchOnceAddedAgain(first.backend(origin).settings());
  }

  @Test
  void aBackendThatIsEditedRemovedAndAddedAgainGetsNoSecondFetch() {
    BackendSettings settings = first.backend(origin).settings();
    first.engine.replaceBackend(settings, () -> {});

    assertNoSecondFetchOnceAddedAgain(settings);
  }

  @Test
  void aBackendThatIsAddedAgainWithAnotherUrlGetsNoSecondFetch() {
    BackendSettings settings = first.backend(origin).settings();

    assertNoSecondFetchOnceAddedAgain(
        settings.withSource(settings.source().withDatasetPart("another URL")));
  }

  @Test
  void aHeldKeyOfABackendThatIsAddedAgainIsServedAfterADeadlineAndALifetime() {
    BackendSettings settings = first.backend(origin).settings();
    first.engine.replaceBackend(settings, () -> {});
    first.engine.removeBackend(origin.name);
    first.engine.addBackend(settings);
    cell.time.pass(3100 * MS);

    assertThat(first.read(origin, "key").content).isEqualTo("v0");
  }

  private void assertNoSecondFetchOnceAddedAgain(BackendSettings settings) {
    first.engine.removeBackend(origin.name);
    first.engine.addBackend(settings);

    needTheKeyAgain(first);

    assertThat(first.fetches).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "only the wall clock tells how long the server was down",
      withExceptions = AssertionError.class)
  void aWallClockThatIsSetForwardDuringARestartMakesNoSecondFetch() {
    Host host = new Host(cell.time, 1);
    host.wallAheadMillis = 30_000;
    Server second = cell.start("s", host, first.crash(), null, same -> same);

    needTheKeyAgain(second);

    assertThat(second.fetches).as("second fetches").isZero();
  }
}
