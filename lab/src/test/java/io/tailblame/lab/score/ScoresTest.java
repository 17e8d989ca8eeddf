package io.tailblame.lab.score;

import static io.tailblame.lab.scenario.Scenarios.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.lab.check.Checker;
import io.tailblame.lab.scenario.Scenarios;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ScoresTest {
  private static final long MS = 1_000_000;

  /** Two windows of warm-up and eight scored, of 2 s each, with a goal of 150 ms. */
  private final Scores scores = new Scores(Scenarios.withEvents());

  private void addPages(int second, int count, long latencyNanos) {
    for (int page = 0; page < count; page++) {
      scores.page(0, second * SECOND, latencyNanos, 10, 0);
    }
  }

  private Summary summary() {
    return scores.summary(new Checker(List.of(), SECOND, 0).verdict());
  }

  @Test
  void printsAMapOfFiguresAsItPrintsTheScores() {
    assertThat(
            Summary.line(
                "unfailed", new TreeMap<>(Map.of("p99_ms", 295.935, "slow_pages", 0.16629))))
        .isEqualToIgnoringWhitespace("unfailed p99_ms 296, slow_pages 16.6%");
  }

  @Test
  void aWindowIsOverTheGoalOnlyIfMoreThanOnePageInAHundredIs() {
    addPages(0, 100, 400 * MS);
    addPages(4, 99, 150 * MS);
    addPages(4, 1, 400 * MS);
    for (int second : new int[] {6, 8, 12}) {
      addPages(second, 98, MS);
      addPages(second, 2, 150 * MS + 1);
    }
    assertThat(summary().windowsOverGoal()).isEqualTo(3 / 8.0);
    assertThat(summary().slowPages()).isEqualTo(7 / 400.0);
    assertThat(summary().longestBreachSeconds()).isEqualTo(4);
  }

  @Test
  void aPageWithAFailedLookupTakesAtLeastTheDeadline() {
    scores.page(3, 5 * SECOND, MS, 17, 1);
    assertThat(summary().failedPages()).isOne();
    assertThat(summary().worstServerP99Ms()).isCloseTo(500, withinPercentage(1));
    assertThat(summary().lookupsPerSecond()).isOne();
  }

  @Test
  void goodPagesAreTheScoredOnesThatWereWholeAndWithinTheGoal() {
    addPages(0, 100, MS);
    addPages(5, 32, 150 * MS);
    addPages(5, 7, 150 * MS + 1);
    scores.page(0, 5 * SECOND, MS, 10, 1);
    assertThat(summary().goodPagesPerSecond()).isEqualTo(2);
    assertThat(summary().table()).containsIgnoringWhitespaces("good_pages_per_second 2");
  }

  @Test
  void fetchesCountOnlyWhileScored() {
    addPages(5, 10, MS);
    assertThat(summary().turnoverSeconds()).isNull();
    scores.fetched(3 * SECOND, 99, 99);
    scores.fetched(19 * SECOND, 25, 8 << 20);
    scores.fetched(20 * SECOND, 99, 99);
    assertThat(summary().missRatio()).isEqualTo(0.25);
    assertThat(summary().turnoverSeconds()).isEqualTo(8);
  }
}
