package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server a asks its one peer for pages of 300 keys, and fetches them itself if b is silent. */
class RepeatBudgetTest {
  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");
  private Server asker;
  private Server home;
  private int keys;

  @BeforeEach
  void start() {
    asker = cell.start("a", settings -> settings);
    home = cell.start("b", settings -> settings);
    cell.join();
  }

  @Test
  void aPeerWhoseLateAnswersKeepComingIsWaitedForOnceTheBudgetIsSpent() {
    assertThat(fetchesWithRepliesLateBy(100 * MS)).isEqualTo(300);
    assertThat(IntStream.range(0, 12).map(i -> fetchesWithRepliesLateBy(100 * MS)).sum())
        .isLessThan(8 * 300);
    cell.time.pass(5 * SECOND);
    assertThat(fetchesWithRepliesLateBy(100 * MS)).isEqualTo(300);
  }

  @Test
  void aPeerWhoseAnswersNeverComeIsAlwaysGonePastAtOnce() {
    for (int page = 0; page < 12; page++) {
      cell.peerWire("b", "a").lose(1);
      assertThat(fetchesWithRepliesLateBy(0)).isEqualTo(300);
    }
  }

  /** Returns the asker's fetches within 100 ms. The wire then heals, and the peer is back. */
  private int fetchesWithRepliesLateBy(long nanos) {
    int before = asker.fetches;
    String[] page =
        IntStream.generate(() -> keys++)
            .mapToObj(i -> "k" + i)
            .filter(key -> home.pool.isHome(Key.of(key)))
            .limit(300)
            .toArray(String[]::new);
    cell.peerWire("b", "a").delay(nanos, 0);
    asker.send(origin, page);
    cell.time.pass(100 * MS);
    int fetches = asker.fetches - before;
    cell.peerWire("b", "a").heal();
    do {
      cell.time.pass(50 * MS);
    } while (asker.pool.isHome(Key.of(page[0])));
    return fetches;
  }
}
