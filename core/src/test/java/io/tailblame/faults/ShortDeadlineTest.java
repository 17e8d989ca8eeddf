package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request sets its own deadline, and its key's home has just been cut from a quick backend. */
class ShortDeadlineTest {
  @Test
  void aLookupWithTheUsualDeadlineIsRetriedInTime() {
    assertThat(readWithin(500 * MS)).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "A retry is timed by the deadline of the page's kind or its backend",
      withExceptions = AssertionError.class)
  void aLookupWithAShorterDeadlineOfItsOwnIsRetriedInTime() {
    assertThat(readWithin(200 * MS)).isNotNull();
  }

  private static Value readWithin(long nanos) {
    Cell cell = new Cell(1);
    Origin origin = cell.addOrigin("stock");
    Server asker = cell.start("a", settings -> settings);
    Server home = cell.start("b", settings -> settings);
    cell.join();
    IntStream.range(0, 20).forEach(key -> asker.read(origin, "usual" + key));
    Key key =
        IntStream.range(0, 99)
            .mapToObj(number -> Key.of("k" + number))
            .filter(home.pool::isHome)
            .findFirst()
            .orElseThrow();
    home.fetchReplies.hold();

    Round round = asker.engine.openPage().round();
    Miss miss = round.lookup(asker.backend(origin), key, new HeapSink());
    round.cutOffAt(asker.host.nanos() + nanos);
    round.send(() -> {});
    cell.time.pass(SECOND);
    return miss.value();
  }
}
