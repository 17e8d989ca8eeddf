package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EpochSumsTest {
  @Test
  void noOtherSumMatchesAnEpochThoughSomeShareItsBits() {
    EpochSums sums = new EpochSums();
    long epoch = EpochSums.appendTo(7, "usual");
    assertThat(sums.matches(epoch, "usual")).isTrue();

    assertThat(IntStream.range(0, 100_000).filter(other -> sums.matches(epoch, "" + other)))
        .isEmpty();
    assertThat(sums.matches(epoch, "usual")).isTrue();
  }
}
