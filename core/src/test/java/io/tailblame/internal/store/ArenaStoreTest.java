package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets the space, and what it is spent on. */
class ArenaStoreTest {
  private static final long MB = 1 << 20;
  private static final byte[] TOKEN = new byte[8];

  private final SplittableRandom random = new SplittableRandom(1);
  private final HeapSink sink = new HeapSink();
  private final Store store = ArenaStore.sizesOnly(8 * MB);
  private final Partition a = store.open("a");
  private final Partition b = store.open("b");

  private static Key key(long number) {
    return Key.wrap(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  /** Reads a key, writes it on a miss, and returns whether it was a hit. */
  private boolean use(Partition partition, long number, int sizeBytes, Tier tier) {
    boolean hit = partition.read(key(number), sink) != Partition.ABSENT;
    if (!hit) {
      partition.write(key(number), Value.standIn(TOKEN, sizeBytes), 0, tier);
    }
    return hit;
  }

  /** Uses random keys from {@code first} on, and returns the hit ratio. */
  private double useMany(Partition partition, long first, int keys, int uses, Tier tier) {
    int hits = 0;
    for (int i = 0; i < uses; i++) {
      hits += use(partition, first + random.nextInt(keys), 1000, tier) ? 1 : 0;
    }
    return (double) hits / uses;
  }

  private void allocate(Mode mode, int percentA, int copyPercentA, int percentB) {
    Share shareA = new Share(percentA * 10_000, copyPercentA * 10_000, true);
    store.allocate(
        new Allocation(mode, Map.of("a", shareA, "b", new Share(percentB * 10_000, 0, true))));
  }

  private double heldPercent(String backend) {
    return 100.0 * store.usage().get(backend).heldBytes() / store.capacityBytes();
  }

  private double copyPercent(String backend) {
    return 100.0 * store.usage().get(backend).copyBytes() / store.capacityBytes();
  }

  @Test
  void restampingMeetsEachEntryOnceAndGivesItsOwnKey() {
    for (int number = 0; number < 40_000; number++) {
      a.write(key(number), Value.standIn(TOKEN, TOKEN.length), number % 2, Tier.HOME);
    }
    LongAdder met = new LongAdder();
    LongAdder keysRead = new LongAdder();

    a.restampAll(
        (stamp, key) -> {
          met.increment();
          if (stamp != 1) {
            return stamp;
          }
          keysRead.increment();
          return key.get().hash() >>> 2;
        });

    assertThat(met).hasValue(40_000);
    assertThat(keysRead).hasValue(20_000);
    for (int number = 0; number < 40_000; number++) {
      assertThat(a.stamp(key(number))).isEqualTo(number % 2 * (key(number).hash() >>> 2));
    }
  }

  @Test
  void idleSpaceIsLentAndTakenBackOnlyAsItIsNeeded() {
    allocate(Mode.LENDING, 25, 0, 75);
    useMany(a, 0, 50_000, 50_000, Tier.HOME);
    assertThat(heldPercent("a")).isGreaterThan(98);

    useMany(b, 0, 2000, 20_000, Tier.HOME);
    assertThat(store.usage().get("b").entries()).isEqualTo(2000);
    assertThat(heldPercent("a")).isBetween(72.0, 76.0);

    for (int i = 0; i < 50_000; i++) {
      useMany(a, 0, 20_000, 3, Tier.HOME);
      useMany(b, 0, 1_000_000, 1, Tier.HOME);
    }
    assertThat(heldPercent("b")).isBetween(73.5, 75.5);
  }

  @Test
  void aBackendThatIsNewerThanAHardPolicyUsesIdleSpace() {
    allocate(Mode.HARD, 50, 0, 50);
    Partition added = store.open("added");
    use(added, 1, 100, Tier.HOME);

    assertThat(use(added, 1, 100, Tier.HOME)).isTrue();
  }

  @Test
  void suchABackendTakesNothingFromAShareAndLimitsReturnWithoutIt() {
    allocate(Mode.HARD, 50, 0, 50);
    Partition added = store.open("added");
    useMany(added, 0, 50_000, 50_000, Tier.HOME);
    useMany(a, 0, 50_000, 100_000, Tier.HOME);
    useMany(added, 0, 50_000, 200_000, Tier.HOME);
    assertThat(heldPercent("a")).isGreaterThan(49);

    added.close();
    useMany(a, 0, 50_000, 100_000, Tier.HOME);
    allocate(Mode.HARD, 50, 0, 50);
    assertThat(heldPercent("a")).isBetween(49.0, 50.0);
  }

  @Test
  void aHardLimitCutsAtOnceAndLeavesIdleSpaceIdle() {
    useMany(a, 0, 50_000, 50_000, Tier.HOME);
    allocate(Mode.HARD, 25, 0, 75);
    assertThat(heldPercent("a")).isBetween(24.5, 25.0);
    useMany(a, 0, 50_000, 50_000, Tier.HOME);
    assertThat(heldPercent("a")).isBetween(24.5, 25.0);
    allocate(Mode.HARD, 0, 0, 100);
    assertThat(heldPercent("a")).isZero();
  }

  @ParameterizedTest
  @EnumSource(Mode.class)
  void copiesGetTheirPartAndNoMore(Mode mode) {
    allocate(mode, 100, 10, 0);
    for (int i = 0; i < 100_000; i++) {
      useMany(a, 0, 100_000, 1, Tier.HOME);
      useMany(a, 1 << 20, 5000, 1, Tier.COPY);
    }
    assertThat(copyPercent("a")).isBetween(9.0, 10.5);
    assertThat(heldPercent("a")).isGreaterThan(98);
  }

  @Test
  void aShrinkingShareLosesItsColdKeysThoughTheyAreNewer() {
    useMany(a, 0, 1000, 20_000, Tier.HOME);
    for (int i = 0; i < 5000; i++) {
      use(a, 10_000 + i, 1000, Tier.HOME);
      useMany(a, 0, 1000, 4, Tier.HOME);
    }
    allocate(Mode.HARD, 20, 0, 80);
    assertThat(useMany(a, 0, 1000, 1000, Tier.HOME)).isGreaterThan(0.97);
  }

  @Test
  void withNoSharesSpaceGoesWhereItSavesMostMisses() {
    for (int i = 0; i < 200_000; i++) {
      use(a, random.nextInt(6000), 1000, Tier.HOME);
      use(b, random.nextInt(6000), 20_000, Tier.HOME);
    }
    assertThat(useMany(a, 0, 6000, 5000, Tier.HOME)).isGreaterThan(0.97);
  }

  @Test
  void keysThatAreSeenOnceDoNotFlushThoseThatReturn() {
    for (int i = 0; i < 100_000; i++) {
      useMany(a, 0, 6000, 1, Tier.HOME);
      useMany(a, 1 << 20, Integer.MAX_VALUE, 2, Tier.HOME);
    }
    assertThat(useMany(a, 0, 6000, 5000, Tier.HOME)).isGreaterThan(0.95);
  }

  @Test
  void keysThatWereHotGiveWayToNewOnes() {
    for (long first : new long[] {0, 1 << 20}) {
      for (int i = 0; i < 20_000; i++) {
        useMany(a, first, 7000, 10, Tier.HOME);
        useMany(a, 1 << 30, Integer.MAX_VALUE, 1, Tier.HOME);
      }
      assertThat(useMany(a, first, 7000, 5000, Tier.HOME)).isGreaterThan(0.95);
    }
  }

  @Test
  void aLongSpellWithNoMissesDoesNotMakeColdKeysLookBetterThanWarmOnes() {
    int keys = 60_000;
    for (int i = 0; i < keys; i++) {
      use(a, i, 80, Tier.HOME);
    }
    int misses = 0;
    for (int i = 0; i < 1_000_000; i++) {
      misses += use(a, (long) Math.pow(keys, random.nextDouble()), 80, Tier.HOME) ? 0 : 1;
      if (i >= 800_000 && i % 10 == 0) {
        use(a, keys + i, 80, Tier.HOME);
      }
    }
    assertThat(misses).isLessThan(300);
  }

  @Test
  void aBackendThatGoesQuietGivesUpItsSpace() {
    useMany(a, 0, 7500, 200_000, Tier.HOME);
    useMany(b, 0, 7000, 200_000, Tier.HOME);
    assertThat(useMany(b, 0, 7000, 5000, Tier.HOME)).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 31, 1L << 32, 1L << 35, 1L << 36})
  void byteCountsHoldPastThePowersOfTwo(long boundaryBytes) {
    long capacityBytes = boundaryBytes + 256 * MB;
    Store large = ArenaStore.sizesOnly(capacityBytes);
    Partition partition = large.open("a");
    for (long i = 0; i < 2 * capacityBytes / MB; i++) {
      use(partition, i, 1_040_000, Tier.HOME);
    }
    Usage usage = large.usage().get("a");
    assertThat(usage.heldBytes()).isBetween(boundaryBytes, capacityBytes);
    assertThat(usage.liveBytes()).isEqualTo(usage.entries() * 1_040_008).isLessThan(capacityBytes);
  }

  @Test
  void spaceFollowsSizesThatShiftFromTinyToHugeAndBack() {
    Store real = new ArenaStore(16 * MB);
    Partition partition = real.open("a");
    long first = 0;
    for (int sizeBytes : new int[] {50, 500_000, 50}) {
      Value value = Value.wrap(new byte[sizeBytes]);
      for (long i = 0; i < 300_000; i++) {
        partition.remove(key(first - 300_000 + i));
      }
      for (long i = 0; i < Math.min(300_000, 100 * MB / sizeBytes); i++) {
        partition.write(key(first + i), value, 0, Tier.HOME);
      }
      first += 300_000;
      Usage usage = real.usage().get("a");
      assertThat(usage.heldBytes()).isLessThanOrEqualTo(16 * MB);
      assertThat(usage.liveBytes() + 32 * usage.entries()).isGreaterThan(16 * MB * 9 / 10);
    }
  }

  @Test
  void anIndexOfTinyEntriesSettlesAtEveryCapacity() {
    for (long capacityBytes = 256 << 10; capacityBytes < 512 << 10; capacityBytes += 16 << 10) {
      ArenaPartition partition = (ArenaPartition) ArenaStore.sizesOnly(capacityBytes).open("a");
      long settled = 0;
      for (int i = 0; i < 60_000; i++) {
        use(partition, i % 2 == 0 ? random.nextInt(20_000) : i, 16, Tier.HOME);
        settled = i == 40_000 ? partition.index.layout() : settled;
      }
      assertThat(partition.index.layout()).as("at %d bytes", capacityBytes).isEqualTo(settled);
    }
  }

  @Test
  void aCapacityThatCannotBeHadIsRefusedAtOnce() {
    assertThatThrownBy(() -> new ArenaStore(1000)).hasMessageContaining("from 16 KB to 4 TB");
    assertThatThrownBy(() -> new ArenaStore(ArenaStore.MAX_CAPACITY_BYTES))
        .hasMessageContaining("lower the capacity");
  }

  @Test
  void aSizesOnlyStoreDecidesAsARealOneDoes() {
    Store real = new ArenaStore(8 * MB);
    Partition[] reals = {real.open("a"), real.open("b")};
    Partition[] standIns = {a, b};
    for (int i = 0; i < 100_000; i++) {
      int number = random.nextInt(1 + random.nextInt(30_000));
      int sizeBytes = number * 31 % 3000;
      boolean hit = reals[i % 2].read(key(number), sink) != Partition.ABSENT;
      if (!hit) {
        reals[i % 2].write(key(number), Value.wrap(new byte[sizeBytes]), 0, Tier.HOME);
      }
      assertThat(use(standIns[i % 2], number, sizeBytes, Tier.HOME)).isEqualTo(hit);
    }
    assertThat(store.usage()).isEqualTo(real.usage());
  }

  @Test
  void aStandInComesBackWithItsTokenAndSize() {
    a.write(key(1), Value.standIn(new byte[] {1, 2, 3}, 70_000), 9, Tier.HOME);
    assertThat(a.read(key(1), sink)).isEqualTo(9);
    assertThat(sink.value().bytes()).containsExactly(1, 2, 3);
    assertThat(sink.value().sizeBytes()).isEqualTo(70_000);
  }

  @Test
  void aValueTooLargeToCacheStillReplacesTheOldOne() {
    use(a, 1, Slab.MAX_VALUE_BYTES, Tier.HOME);
    assertThat(a.read(key(1), sink)).isZero();
    a.write(key(1), Value.standIn(TOKEN, Slab.MAX_VALUE_BYTES + 1), 1, Tier.HOME);
    assertThat(a.read(key(1), sink)).isEqualTo(Partition.ABSENT);
  }

  @Test
  void aClosedPartitionIsEmptyForGood() {
    use(a, 1, 10, Tier.HOME);
    assertThatThrownBy(() -> store.open("a")).hasMessageContaining("already");
    a.close();
    use(a, 1, 10, Tier.HOME);
    assertThat(store.usage()).containsOnlyKeys("b");
    assertThat(a.read(key(1), sink)).isEqualTo(Partition.ABSENT);
    assertThat(store.open("a").read(key(1), sink)).isEqualTo(Partition.ABSENT);
  }

  @Test
  void aSizeClassWastesAtMostASixteenth() {
    for (int bytes = 1;
        bytes <= Slab.MAX_VALUE_BYTES + Key.MAX_BYTES + Slab.HEADER_BYTES;
        bytes++) {
      int sizeClass = SizeClass.of(bytes);
      int wasted = SizeClass.bytes(sizeClass) - bytes;
      if (sizeClass >= SizeClass.COUNT || wasted < 0 || wasted > Math.max(7, bytes / 16)) {
        throw new AssertionError(bytes + " bytes got class " + sizeClass);
      }
    }
  }
}
