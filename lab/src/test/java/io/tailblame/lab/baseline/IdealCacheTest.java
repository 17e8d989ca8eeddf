package io.tailblame.lab.baseline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.lab.scenario.Scenarios;
import org.junit.jupiter.api.Test;

class IdealCacheTest {
  /** Returns the workers that 1,000 lookups a second need, where a fetch takes 10 ms. */
  private static double workersNeeded(String backendFields) {
    String text =
        """
        {name: s, servers: 2, cache: 1MB, goal: 150ms, deadline: 500ms, warmup: 20s, duration: 30s,
         pages_per_second: [[0s, 1000]], products: {count: 1, zipf: 0},
         backends: [{name: a, lookups: 1, zipf: 0, value: 1KB, workers: 50, service: 10ms,
                     service_sigma: 0, FIELDS}]}
        """;
    return new IdealCache(Scenarios.parse(text.replace("FIELDS", backendFields))).workersNeeded(0);
  }

  @Test
  void keysThatFitAndNeverChangeNeedNoWorker() {
    assertThat(workersNeeded("keys: 1000")).isZero();
  }

  @Test
  void threeQuartersOfTheFleetsMemoryHoldValues() {
    assertThat(workersNeeded("keys: 3072")).isCloseTo(5, withinPercentage(10));
  }

  @Test
  void aHotKeyIsFetchedOnceInEachLeaseIfItHasNoFeedOrAlwaysChanges() {
    double oncePerLease = 50 / 1.5 * 0.010;
    assertThat(workersNeeded("keys: 50, feed: false"))
        .isCloseTo(oncePerLease, withinPercentage(25));
    assertThat(workersNeeded("keys: 50, writes_per_second: 2000, write_zipf: 0"))
        .isCloseTo(oncePerLease, withinPercentage(25));
  }

  @Test
  void aScanTurnsOutNoKeyThatIsInUse() {
    var cache = new S3Fifo<String>(100);
    cache.add(0, 10, "hot");
    for (long key = 1; key < 1000; key++) {
      assertThat(cache.use(0)).isEqualTo("hot");
      cache.add(key, 10, "cold");
    }
    assertThat(cache.peek(1)).isNull();
  }
}
