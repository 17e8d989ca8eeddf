package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
  }

  private void needTheKeyAgain(Server server) {
    cell.time.pass(100 * MS);
    server.send(origin, "key");
    cell.time.pass(400 * MS);
  }

  @Test
  void aServerThatRunsOnMakesNoSecondFetch() {
    needTheKeyAgain(first);

    assertThat(first.fetches).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "fetches in flight are known only on the heap",
      withExceptions = AssertionError.class)
  void aServerThatCrashesAndIsBackAtOnceMakesNoSecondFetch() {
    Server second = cell.start("s", 1, first.crash(), same -> same);

    needTheKeyAgain(second);

    assertThat(first.fetches + second.fetches).isOne();
  }
}
