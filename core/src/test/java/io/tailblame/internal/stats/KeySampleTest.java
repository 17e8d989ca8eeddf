package io.tailblame.internal.stats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeySampleTest {
  private final KeySample sample = new KeySample(42);

  @Test
  void estimatesTheBytesAndReuseOfFarMoreKeysThanItHolds() {
    for (int pass = 0; pass < 3; pass++) {
      new SplittableRandom(1).longs(500_000).forEach(hash -> sample.use(hash, 952));
    }

    Counts uses = sample.usesByHeat();
    assertThat(sample.bytesByHeat().sum()).isCloseTo(500_000_000L, withinPercentage(5));
    assertThat(uses.get(HeatScale.UNSEEN)).isCloseTo(500_000L, withinPercentage(5));
    assertThat(uses.get(HeatScale.of(1, 1000))).isCloseTo(500_000L, withinPercentage(5));
    assertThat(uses.get(HeatScale.of(2, 1000))).isCloseTo(500_000L, withinPercentage(5));
  }

  @Test
  void setsAsideTheMissesThatSpaceCannotCure() {
    sample.use(1, -1);
    sample.filled(1, 952);
    sample.changed(1);
    sample.use(1, -1);
    sample.expireBefore(1_000_000_000);
    sample.use(1, -1);

    assertThat(sample.usesByHeat()).isEqualTo(Counts.of(1, 2));
    assertThat(sample.bytesByHeat()).as("an expired value needs no space").isEqualTo(Counts.NONE);
  }

  @Test
  void aKeyRefreshedInTheBackgroundIsCurableAgain() {
    sample.use(1, 952);
    sample.changed(1);
    sample.filled(1, 952);
    sample.use(1, 952);

    assertThat(sample.usesByHeat().get(HeatScale.of(1, 1000))).isOne();
  }

  @Test
  void aChangeCostsNoUseUntilTheKeyMisses() {
    sample.use(1, 952);
    sample.changed(1);
    sample.use(1, 952);
    assertThat(sample.usesByHeat().get(HeatScale.CHANGED)).isZero();

    sample.use(1, -1);
    assertThat(sample.usesByHeat().get(HeatScale.CHANGED)).isOne();
    assertThat(sample.capacityMisses()).isZero();
  }

  @Test
  void anotherThreadsHitStaysBeforeTheChangeThatFollowedIt() {
    sample.use(1, -1);
    sample.filled(1, 952);
    CompletableFuture.runAsync(() -> sample.use(1, 952), task -> new Thread(task).start()).join();
    sample.changed(1);

    assertThat(sample.usesByHeat().get(HeatScale.of(1, 1000))).isOne();
    assertThat(sample.usesByHeat().get(HeatScale.CHANGED)).isZero();
  }

  @Test
  void stopsWritingForAHotKeyUntilItChanges() {
    for (int i = 0; i < 1000; i++) {
      sample.use(1, 952);
    }
    long counted = sample.usesByHeat().sum();
    sample.changed(1);
    sample.use(1, -1);

    assertThat(counted).isLessThan(100);
    assertThat(sample.bytesByHeat().get(HeatScale.HOTTEST)).isEqualTo(1000);
    assertThat(sample.usesByHeat().get(HeatScale.CHANGED)).isOne();
  }

  @Test
  void forgetsKeysThatAreNoLongerUsed() {
    sample.use(1, 952);
    for (int i = 0; i < 20; i++) {
      sample.filled(2, 1000);
      sample.ageEvery(1000);
    }

    assertThat(sample.bytesByHeat()).isEqualTo(Counts.NONE);
  }

  @Test
  void findsAFewRealKeysAgainAfterAScanOfAbsentOnes() {
    new SplittableRandom(1).longs(3_200_000).forEach(hash -> sample.use(hash, -1));

    for (int second = 0; second < 120; second++) {
      for (long hash : new SplittableRandom(2).longs(30).toArray()) {
        sample.use(hash, -1);
        sample.filled(hash, 100_000);
      }
      sample.ageEvery(1_000_000);
    }

    assertThat(sample.bytesByHeat().sum()).isCloseTo(3_000_000L, withinPercentage(50));
  }
}
