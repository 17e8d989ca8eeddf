package io.tailblame.internal.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapRegionsTest {
  @ParameterizedTest
  @CsvSource({
    "3900,8192,3900",
    "4096,8192,8192",
    "8192,8192,16384",
    "600,1024,1024",
    "4200,0,4200"
  })
  void anArrayOfOverHalfARegionTakesWholeRegions(long arrayKb, long regionKb, long takenKb) {
    assertThat(HeapRegions.bytesFor(arrayKb << 10, regionKb << 10)).isEqualTo(takenKb << 10);
  }

  @Test
  void anAllowanceChargesForWhatABufferTakes() {
    MemoryBudget budget = new MemoryBudget(256 << 20, 0, 8 << 20);
    Allowance allowance = new Allowance(budget);

    assertThat(allowance.tryTake(16 << 20)).isTrue();
    assertThat(budget.freeBytes()).isEqualTo((256 - 24) << 20);
    allowance.giveBack(16 << 20);
    assertThat(budget.freeBytes()).isEqualTo(256 << 20);
  }
}
