package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.store.ArenaStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
}
