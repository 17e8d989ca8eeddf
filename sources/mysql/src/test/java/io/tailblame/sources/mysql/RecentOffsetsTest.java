package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentOffsetsTest {
  private final RecentOffsets offsets = new RecentOffsets();

  @Test
  void theLastHalfMillionOfABurstAreKeptAndOlderOffsetsGo() {
    LongStream.rangeClosed(1, 1_200_000).forEach(number -> offsets.add(2 * number));

    assertThat(LongStream.rangeClosed(700_000, 1_200_000).allMatch(n -> offsets.contains(2 * n)))
        .isTrue();
    assertThat(offsets.contains(2_399_999)).isFalse();
    assertThat(offsets.contains(2)).isFalse();
  }

  @Test
  void otherOffsetsCanTakeThePlaceOfThoseThatWereForgotten() {
    LongStream.rangeClosed(1, 600_000).forEach(number -> offsets.add(2 * number));

    offsets.forgetAfter(100);
    offsets.add(101);

    assertThat(LongStream.range(98, 1_300_000).filter(offsets::contains))
        .containsExactly(98L, 100L, 101L);
  }
}
