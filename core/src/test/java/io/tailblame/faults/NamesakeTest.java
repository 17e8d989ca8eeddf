package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server is told that another process, which may get its drops, runs under its name. */
class NamesakeTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");

  @ParameterizedTest(name = "with a feed: {0}, and a bound of {1} s")
  @CsvSource({"true, 2", "true, 3600", "false, 3600"})
  void noValueOutlastsTheUsualBoundUntilTheOtherHasGone(boolean hasFeed, int bound) {
    Server server =
        cell.start(
            "a", it -> (hasFeed ? it : it.withFeed(null)).withMaxStalenessNanos(bound * SECOND));
    cell.join();
    server.read(origin, "before");
    origin.writeUnannounced("before");

    server.pool.heardOfNamesake();
    time.pass(3 * SECOND);
    server.read(origin, "meanwhile");
    origin.writeUnannounced("meanwhile");

    for (int step = 0; step < 150; step++) {
      time.pass(step == 0 ? 2 * SECOND : 100 * MS);
      assertThat(server.peek(origin, "before", "meanwhile")).doesNotContain("v0");
    }
    server.read(origin, "after");
    time.pass(10 * SECOND);
    assertThat(server.peek(origin, "after")).containsExactly("v0");
  }
}
