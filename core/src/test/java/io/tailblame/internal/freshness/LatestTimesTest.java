package io.tailblame.internal.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatestTimesTest {
  @ParameterizedTest(name = "with {0} KB, the last {1} are exact")
  @CsvSource({"0, 1000", "1024, 8000", "65536, 50000"})
  void noTimeIsTooEarlyAndAllRoomIsGivenBack(long budgetKb, int exact) {
    MemoryBudget budget = new MemoryBudget(budgetKb << 10, 0);
    LatestTimes times = new LatestTimes(new Allowance(budget));
    Random random = new Random(1);
    long[] hashes = random.longs(100_000).toArray();
    Map<Long, Long> truth = new HashMap<>();
    long end = 300_000;

    for (long nanos = 1; nanos <= end; nanos++) {
      long hash = hashes[random.nextInt(hashes.length)];
      times.put(hash, nanos);
      truth.put(hash, nanos);
      if (nanos % 120_000 == 0) {
        times.forgetUpTo(nanos - 100);
      }
    }

    truth.forEach(
        (hash, nanos) ->
            assertThat(times.get(hash)).isBetween(nanos, Math.max(nanos, end - exact)));
    times.close();
    assertThat(times.get(hashes[0])).isEqualTo(end);
    assertThat(budget.freeBytes()).isEqualTo(budgetKb << 10);
  }
}
