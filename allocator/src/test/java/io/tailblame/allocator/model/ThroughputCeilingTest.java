package io.tailblame.allocator.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThroughputCeilingTest {
  @Test
  void aGuessThatAFewFetchesRefuteIsNotQuoted() {
    assertThat(new ThroughputCeiling(0, false, 1e-9).standing(1)).doesNotContain("%");
    assertThat(new ThroughputCeiling(0, false, 4).standing(1))
        .isEqualTo("is at 25% of its assumed ceiling");
    assertThat(new ThroughputCeiling(100, true, 4).standing(150))
        .isEqualTo("is at 150% of its measured ceiling");
  }
}
