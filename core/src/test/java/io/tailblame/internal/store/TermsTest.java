package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two backends with the same traffic compete for space by the cost of a miss, within bounds. */
class TermsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final HeapSink sink = new HeapSink();
  private final Store store = ArenaStore.sizesOnly(4 << 20);
  private final Partition a = store.open("a");
  private final Partition b = store.open("b");

  @Test
  void spaceFollowsTheCostOfAMissWhateverTheShares() {
    assertThat(percentOfA(terms(0, 100, 1), terms(0, 100, 1))).isBetween(42.0, 58.0);
    assertThat(percentOfA(terms(0, 100, 1), terms(0, 100, 0.1f))).isBetween(70.0, 90.0);
    assertThat(percentOfA(terms(0, 100, 0.1f), terms(0, 100, 1))).isBetween(10.0, 30.0);
  }

  @Test
  void noCostTakesWhatIsGuaranteed() {
    assertThat(percentOfA(terms(30, 100, Terms.LEAST_COST), terms(0, 100, 1)))
        .isBetween(29.0, 31.0);
  }

  @Test
  void noHandoverTakesWhatIsGuaranteedWhenAllTheRestIsInUse() {
    double before = percentOfA(terms(40, 40, 1), terms(0, 100, 1));
    for (int rank = 0; rank <= 50_000; rank++) {
      b.read(Key.of(Integer.toString(rank)), sink);
    }

    for (int i = 0; i < 2000; i++) {
      Key key = Key.of("handed" + i);
      b.wants(key, 2000, 100, 1);
      b.takeOver(key, Value.standIn(new byte[8], 2000), 0);
      b.read(key, sink);
    }

    assertThat(heldPercent()).isGreaterThan(before - 1);
  }

  @Test
  void noCostBuysSpacePastTheCeilingButIdleSpaceIsLent() {
    allocate(terms(0, 20, 1), terms(0, 100, Terms.LEAST_COST));
    for (int i = 0; i < 50_000; i++) {
      use(a, Tier.HOME);
    }
    assertThat(heldPercent()).isGreaterThan(98);

    assertThat(percentOfA(terms(0, 20, 1), terms(0, 100, Terms.LEAST_COST))).isBetween(19.0, 21.0);
  }

  @Test
  void copiesPastTheirPartPushOutNoHomeEntry() {
    Share withCopies = new Share(500_000, 100_000, true, false, terms(10, 60, Terms.LEAST_COST));
    store.allocate(new Allocation(Mode.LENDING, Map.of("a", withCopies)));
    for (int i = 0; i < 500; i++) {
      a.write(Key.of("home" + i), Value.standIn(new byte[8], 2000), 0, Tier.HOME);
    }
    for (int i = 0; i < 100_000; i++) {
      use(a, Tier.COPY);
    }

    assertThat(store.usage().get("a").copyBytes()).isGreaterThan(store.capacityBytes() / 2);
    assertThat(IntStream.range(0, 500))
        .allMatch(i -> a.read(Key.of("home" + i), sink) != Partition.ABSENT);
  }

  @Test
  void hotCopiesPastTheirPartOutlastColdHomeEntries() {
    Share noCopies = new Share(Share.WHOLE, 0, true, false, terms(0, 100, 1));
    store.allocate(new Allocation(Mode.LENDING, Map.of("a", noCopies)));
    for (int i = 0; i < 500; i++) {
      a.write(Key.of("copy" + i), Value.standIn(new byte[8], 2000), 0, Tier.COPY);
    }
    for (int i = 0; i < 20_000; i++) {
      a.read(Key.of("copy" + i % 25), sink);
      a.write(Key.of("home" + i), Value.standIn(new byte[8], 2000), 0, Tier.HOME);
    }

    assertThat(IntStream.range(0, 25))
        .allMatch(i -> a.read(Key.of("copy" + i), sink) != Partition.ABSENT);
    assertThat(store.usage().get("a").copyBytes()).as("the cold ones go").isLessThan(200_000);
  }

  @Test
  void whenTheyAreMoreThanAFewTheyGoAsTheCacheTurnsOverAndNoSooner() {
    Share noCopies = new Share(Share.WHOLE, 0, true, false, terms(0, 100, 1));
    store.allocate(new Allocation(Mode.LENDING, Map.of("a", noCopies)));
    for (int i = 0; i < 50; i++) {
      a.write(Key.of("copy" + i), Value.standIn(new byte[8], 4000), 0, Tier.COPY);
    }

    assertThat(copiesAfterWritingHomes(0, 2200)).as("just past full").isGreaterThan(45);
    assertThat(copiesAfterWritingHomes(2200, 20_000)).isBetween(25L, 33L);
  }

  @Test
  void aHotLargeValueIsCopiedIntoAFullStoreUntilItCools() {
    Share someCopies = new Share(Share.WHOLE, 200_000, true, false, terms(0, 100, 1));
    store.allocate(new Allocation(Mode.LENDING, Map.of("a", someCopies)));
    Key large = Key.of("large");
    useSmallValues(200_000);

    int misses = 0;
    for (int read = 0; read < 2000; read++) {
      useSmallValues(20);
      if (a.read(large, sink) == Partition.ABSENT) {
        a.write(large, Value.standIn(new byte[8], 492_000), 0, Tier.COPY);
        misses++;
      }
    }
    assertThat(misses).isLessThan(30);

    useSmallValues(200_000);
    assertThat(a.holdsCopy(large)).isFalse();
  }

  /** Half of the keys are at home elsewhere. */
  private void useSmallValues(int reads) {
    for (int i = 0; i < reads; i++) {
      long rank = (long) Math.pow(1_000_000, random.nextDouble());
      Key key = Key.of(Long.toString(rank));
      if (a.read(key, sink) == Partition.ABSENT) {
        a.write(key, Value.standIn(new byte[8], 300), 0, rank % 2 == 0 ? Tier.HOME : Tier.COPY);
      }
    }
  }

  /** Keeps reading 50 copies meanwhile, and returns how many are left. */
  private long copiesAfterWritingHomes(int from, int to) {
    for (int i = from; i < to; i++) {
      a.read(Key.of("copy" + i % 50), sink);
      a.write(Key.of("home" + i), Value.standIn(new byte[8], 2000), 0, Tier.HOME);
    }
    return IntStream.range(0, 50).filter(i -> a.holdsCopy(Key.of("copy" + i))).count();
  }

  @Test
  void copiesThatOutlivePoolingCompeteAsHomesDo() {
    allocate(terms(0, 100, 1), terms(0, 100, 1));
    for (int i = 0; i < 100_000; i++) {
      use(a, Tier.COPY);
      use(b, Tier.HOME);
    }

    assertThat(heldPercent()).isBetween(42.0, 58.0);
  }

  private static Terms terms(int leastPercent, int mostPercent, float cost) {
    return new Terms(leastPercent * 10_000, mostPercent * 10_000, cost);
  }

  private void allocate(Terms forA, Terms forB) {
    Share shareA = new Share(Share.WHOLE / 2, 0, false, false, forA);
    Share shareB = new Share(Share.WHOLE / 2, 0, false, false, forB);
    store.allocate(new Allocation(Mode.LENDING, Map.of("a", shareA, "b", shareB)));
  }

  private double percentOfA(Terms forA, Terms forB) {
    allocate(forA, forB);
    for (int i = 0; i < 100_000; i++) {
      use(a, Tier.HOME);
      use(b, Tier.HOME);
    }
    Samples.assertWithinCapacity(store);
    return heldPercent();
  }

  private double heldPercent() {
    return 100.0 * store.usage().get("a").heldBytes() / store.capacityBytes();
  }

  /** Reads a key by Zipf's law, and writes it on a miss. */
  private void use(Partition partition, Tier tier) {
    Key key = Key.of(Long.toString((long) Math.pow(50_000, random.nextDouble())));
    if (partition.read(key, sink) == Partition.ABSENT) {
      partition.write(key, Value.standIn(new byte[8], 2000), 0, tier);
    }
  }
}
