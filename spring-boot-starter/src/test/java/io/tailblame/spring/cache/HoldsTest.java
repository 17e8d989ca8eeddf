package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldsTest {
  private long nowNanos;
  private int drops;
  private final Holds holds = new Holds(() -> nowNanos, () -> drops++);

  /** Returns the age, in seconds, of an answer that comes a second after the last. */
  private long answer(String... rows) {
    nowNanos += SECONDS.toNanos(1);
    List.of(rows).forEach(holds::note);
    Position at = new Position(1, 1);
    return Duration.ofNanos(
            holds.limit(new Changes(at, at, List.of(), 0, false), nowNanos).ageNanos())
        .toSeconds();
  }

  @Test
  void evidenceWaitsOnlyForTheOldestOpenHold() {
    assertThat(
            List.of(
                answer(),
                answer("?a"),
                answer("?b", "?a"),
                answer("!a"),
                answer("!b"),
                answer("?b")))
        .containsExactly(0L, 1L, 2L, 2L, 0L, 0L);
    assertThat(drops).isZero();
  }

  @Test
  void theHoldOfAWriterThatCrashedEndsOnlyWithADrop() {
    answer();
    answer("?a");
    for (long seconds = 2; seconds <= 11; seconds++) {
      assertThat(answer()).isEqualTo(seconds);
    }

    assertThat(answer()).isZero();
    assertThat(drops).isOne();
  }
}
