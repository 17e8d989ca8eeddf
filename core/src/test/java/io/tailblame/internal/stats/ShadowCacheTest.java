package io.tailblame.internal.stats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ShadowCacheTest {
  private static final int VALUE_BYTES = 2000;

  private final Recorder recorder = new Recorder(1);
  private final BackendRecorder favoured = recorder.open("favoured");
  private final BackendRecorder starved = recorder.open("starved");

  @Test
  void theShadowMissesAsOneSharedCacheDoesWhateverTheRealSplit() {
    Store real = ArenaStore.sizesOnly(64 << 20);
    real.allocate(
        new Allocation(
            Allocation.Mode.HARD,
            Map.of(
                "favoured", new Share(950_000, 0, false), "starved", new Share(50_000, 0, false))));
    Store shared = ArenaStore.sizesOnly(real.capacityBytes());
    BackendRecorder[] backends = {favoured, starved};
    Partition[] inReal = {real.open("favoured"), real.open("starved")};
    Partition[] inShared = {shared.open("favoured"), shared.open("starved")};
    long[] sharedMisses = new long[2];

    var random = new SplittableRandom(1);
    for (int lookup = 0; lookup < 2_000_000; lookup++) {
      if (lookup % 10_000 == 0) {
        recorder.measure(real, 0);
      }
      int i = lookup % 2;
      Key key = Key.of(Long.toString((long) Math.pow(50_000, random.nextDouble())));
      sharedMisses[i] += hits(inShared[i], key) ? 0 : 1;
      note(backends[i], key.hash(), hits(inReal[i], key));
    }

    assertThat(favoured.total(Counter.SAMPLED_MISSES)).isLessThan(sharedMisses[0] * 2 / 3);
    assertThat(starved.total(Counter.SAMPLED_MISSES)).isGreaterThan(sharedMisses[1] * 2);
    assertThat(favoured.total(Counter.SHADOW_MISSES))
        .isCloseTo(sharedMisses[0], withinPercentage(10));
    assertThat(starved.total(Counter.SHADOW_MISSES))
        .isCloseTo(sharedMisses[1], withinPercentage(10));
  }

  @Test
  void aCacheOfAFewLargeValuesIsModelledWithEveryKey() {
    Store real = ArenaStore.sizesOnly(64 << 20);
    real.open("starved").write(Key.of("large"), Value.standIn(new byte[0], 50_000), 0, Tier.HOME);
    recorder.measure(real, 0);

    for (int key = 1; key <= 100; key++) {
      note(starved, key, false);
      assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(key);
    }
  }

  @Test
  void theModelStartsAgainOnlyWhenEntriesChangeSizeSeveralTimesOver() {
    ShadowCache first = ShadowCache.suiting(1 << 30, entriesOf(20_000), null);

    assertThat(ShadowCache.suiting(1 << 30, entriesOf(10_000), first)).isSameAs(first);
    assertThat(ShadowCache.suiting(1 << 30, entriesOf(40_000), first)).isSameAs(first);
    assertThat(ShadowCache.suiting(1 << 30, entriesOf(4000), first)).isNotSameAs(first);
    assertThat(ShadowCache.suiting(1 << 30, entriesOf(100_000), first)).isNotSameAs(first);
  }

  private static List<Usage> entriesOf(int bytes) {
    return List.of(new Usage(0, 100L * bytes, 0, 100L * bytes, 100, 0));
  }

  @Test
  void aChangedOrExpiredKeyMissesThereTooButAnEvictedKeyDoesNot() {
    Store real = sampleEveryKey();
    note(starved, 7, false);
    note(starved, 7, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(1);

    starved.changed(7);
    note(starved, 7, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(2);

    recorder.measure(real, 2_000_000_000L);
    note(starved, 7, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(3);
  }

  @Test
  void aValueExpiresThereByItsOwnAge() {
    Store real = sampleEveryKey();
    starved.extendUnrenewed(118_000_000_000L);
    note(starved, 7, false);
    recorder.measure(real, 100_000_000_000L);
    note(starved, 8, false);
    recorder.measure(real, 125_000_000_000L);

    note(starved, 8, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(2);
    note(starved, 7, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(3);
  }

  @Test
  void entriesMissThereWhileTheFeedIsSilentAndHitOnceItIsBack() {
    Store real = sampleEveryKey();
    note(starved, 7, false);
    note(starved, 8, false);
    starved.feedAge(5_000_000_000L);
    recorder.measure(real, 5_000_000_000L);
    note(starved, 7, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(3);

    starved.feedAge(0);
    recorder.measure(real, 6_000_000_000L);
    note(starved, 8, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(3);
  }

  @Test
  void aCopyThatTheRealStoreIsNotOfferedStaysOutOfTheModel() {
    sampleEveryKey();
    starved.filled(7, Tier.COPY, VALUE_BYTES);
    starved.passedOver(8, VALUE_BYTES);

    note(starved, 7, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isZero();
    note(starved, 8, false);
    assertThat(starved.total(Counter.SHADOW_MISSES)).isEqualTo(1);
  }

  @Test
  void hitsOnACacheThatOutlivedItsProcessAreNoMisses() {
    sampleEveryKey();
    for (int key = 0; key < 100; key++) {
      note(favoured, key, true);
    }

    assertThat(favoured.total(Counter.SHADOW_MISSES)).isZero();
  }

  @Test
  void aFirstHitOnAKeptEntryIsNoMissEvenOnceTheModelIsFull() {
    sampleEveryKey();
    for (int key = 0; key < 1000; key++) {
      note(starved, key, false);
    }

    note(favoured, 7, true);

    assertThat(favoured.total(Counter.SHADOW_MISSES)).isZero();
  }

  @Test
  @ExpectedToFail("a key that shares its bit with a used key is not known to be on its first use")
  void entriesOlderThanTheModelAreNoMissesEvenOnceItIsFull() {
    Store real = ArenaStore.sizesOnly(1 << 20);
    Partition kept = real.open("favoured");
    for (int key = 0; key < 100; key++) {
      hits(kept, Key.of("k" + key));
    }
    recorder.measure(real, 0);
    for (int key = 0; key < 1000; key++) {
      note(starved, key, false);
    }

    for (int key = 0; key < 100; key++) {
      note(favoured, Key.of("k" + key).hash(), true);
    }

    assertThat(favoured.total(Counter.SHADOW_MISSES)).isZero();
  }

  @Test
  void aHandoverDoesNotTeachTheModelThatKeysAreNeverUsedAgain() {
    Store shared = ArenaStore.sizesOnly(4 << 20);
    recorder.measure(shared, 0);
    Partition popular = shared.open("favoured");
    Partition uncacheable = shared.open("starved");
    for (int i = 0; i < 20_000; i++) {
      boolean isPopular = i < 1000;
      Key key = Key.of(Integer.toString(i));
      int bytes = isPopular ? VALUE_BYTES : 100;
      (isPopular ? popular : uncacheable).takeOver(key, Value.standIn(new byte[0], bytes), 0);
      (isPopular ? favoured : starved).filled(key.hash(), Tier.HOME, bytes, /* handedOver= */ true);
    }

    var random = new SplittableRandom(1);
    long sharedMisses = 0;
    for (int lookup = 0; lookup < 20_000; lookup++) {
      Key key = Key.of(Integer.toString(random.nextInt(1000)));
      sharedMisses += hits(popular, key) ? 0 : 1;
      note(favoured, key.hash(), true);
      Key once = Key.of("new" + lookup);
      note(starved, once.hash(), hits(uncacheable, once));
    }

    assertThat(favoured.total(Counter.SHADOW_MISSES)).isLessThan(sharedMisses * 11 / 10 + 20);
  }

  @Test
  @ExpectedToFail("a store evicts in batches, and the model's smaller ones favour larger values")
  void theModelIsWithinATenthForLargeValuesThatNearlyFit() {
    Store shared = ArenaStore.sizesOnly(200 << 20);
    BackendRecorder[] backends = {favoured, starved};
    Partition[] partitions = {shared.open("favoured"), shared.open("starved")};
    int[] keys = {9000, 50_000};
    int[] medianBytes = {14_000, 5000};

    var random = new SplittableRandom(1);
    for (int lookup = 0; lookup < 1_500_000; lookup++) {
      if (lookup % 10_000 == 0) {
        recorder.measure(shared, 0);
      }
      int i = lookup % 2;
      int rank = (int) (keys[i] * Math.pow(random.nextDouble(), 3 + 4 * i));
      int bytes =
          (int) (medianBytes[i] * Math.exp(0.7 * new SplittableRandom(rank).nextGaussian()));
      Key key = Key.of(Integer.toString(rank));
      note(backends[i], key.hash(), hits(partitions[i], key, bytes), bytes);
    }

    assertThat(favoured.total(Counter.SHADOW_MISSES))
        .isCloseTo(favoured.total(Counter.SAMPLED_MISSES), withinPercentage(10));
  }

  @Test
  void aBackendThatFitsOnlyByFavourCountsAsShortOfSpace() {
    sampleEveryKey();
    for (int ask = 0; ask < 10_000; ask++) {
      favoured.peerLookup(ask % 1000, VALUE_BYTES);
    }

    assertThat(favoured.capacityMisses()).isGreaterThan(3000);
  }

  /** A cache this small is modelled at its full size. */
  private Store sampleEveryKey() {
    Store real = ArenaStore.sizesOnly(1 << 20);
    recorder.measure(real, 0);
    return real;
  }

  private static void note(BackendRecorder backend, long keyHash, boolean hit) {
    note(backend, keyHash, hit, VALUE_BYTES);
  }

  private static void note(BackendRecorder backend, long keyHash, boolean hit, int bytes) {
    backend.use(keyHash, Tier.HOME, hit ? bytes : -1);
    if (!hit) {
      backend.filled(keyHash, Tier.HOME, bytes);
    }
  }

  private static boolean hits(Partition partition, Key key) {
    return hits(partition, key, VALUE_BYTES);
  }

  private static boolean hits(Partition partition, Key key, int bytes) {
    boolean hit = partition.read(key, ValueSink.DISCARD) != Partition.ABSENT;
    if (!hit) {
      partition.write(key, Value.standIn(new byte[0], bytes), 0, Tier.HOME);
    }
    return hit;
  }
}
