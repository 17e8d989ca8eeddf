package io.tailblame.internal.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final int MB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(16 * MB, 0);

  @Test
  void smallThingsAreCountedOnceTheyAddUp() {
    assertThat(filled().bytes()).isBetween(8L * MB, 8L * MB + Allowance.SMALL_BYTES);
  }

  @Test
  void anyNumberOfOwnersStayWithinTheBudgetAndGiveItAllBack() {
    List<Tally> tallies = Stream.generate(this::filled).limit(256).toList();

    assertThat(tallies.stream().mapToLong(Tally::bytes).sum())
        .isLessThanOrEqualTo(16L * MB + 256L * Allowance.SMALL_BYTES);
    tallies.forEach(tally -> tally.remove(tally.bytes() / 3));
    tallies.forEach(Tally::clear);
    assertThat(budget.freeBytes()).isEqualTo(16L * MB);
  }

  @Test
  void anOwnerThatHoldsLittleIsNeverRefused() {
    Tally tally = new Tally(new Allowance(new MemoryBudget(0, 0)));

    assertThat(tally.tryAdd(Allowance.SMALL_BYTES)).isTrue();
    assertThat(tally.tryAdd(1)).isFalse();
    assertThat(tally.bytes()).isEqualTo(Allowance.SMALL_BYTES);
  }

  private Tally filled() {
    Tally tally = new Tally(new Allowance(budget));
    boolean granted;
    do {
      granted = tally.tryAdd(100);
    } while (granted);
    return tally;
  }
}
