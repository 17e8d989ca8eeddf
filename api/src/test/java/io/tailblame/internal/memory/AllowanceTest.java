package io.tailblame.internal.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final int MB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(256 * MB, 0);

  @Test
  void eachBackendThatStallsLeavesHalfOfWhatWasFree() {
    assertThat(Stream.generate(() -> fill(new Allowance(budget), MB)).limit(8))
        .containsExactly(128, 64, 32, 16, 8, 4, 2, 1);
  }

  @Test
  void anyNumberOfBackendsStalledOnTheLargestValuesLeaveRoomForLargeOnes() {
    for (int backend = 0; backend < 100; backend++) {
      fill(new Allowance(budget), 16 * MB);
    }
    assertThat(fill(new Allowance(budget), MB)).isEqualTo(8);
  }

  @Test
  void whatIsGivenBackCanBeTakenAgain() {
    Allowance allowance = new Allowance(budget);
    assertThat(fill(allowance, 64 * MB)).isEqualTo(2);
    allowance.giveBack(64 * MB);
    assertThat(fill(allowance, 64 * MB)).isEqualTo(1);
  }

  @Test
  void aSmallAnswerIsNeverRefused() {
    MemoryBudget spent = new MemoryBudget(0, 0);
    Allowance allowance = new Allowance(spent);
    assertThat(allowance.tryTake(Allowance.SMALL_BYTES)).isTrue();
    allowance.giveBack(Allowance.SMALL_BYTES);
    assertThat(spent.freeBytes()).isZero();
    assertThat(allowance.tryTake(Allowance.SMALL_BYTES + 1)).isFalse();
  }

  private static int fill(Allowance allowance, int eachBytes) {
    int granted = 0;
    while (allowance.tryTake(eachBytes)) {
      granted++;
    }
    return granted;
  }
}
