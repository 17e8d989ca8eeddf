package io.tailblame.internal.pack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LearningCompressorTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final ArenaStore store = new ArenaStore(CAPACITY_BYTES);
  private final Partition partition = store.open("b");
  private final Queue<Runnable> training = new ArrayDeque<>();
  private final LearningCompressor compressor =
      new LearningCompressor(new ZstdCompressor(training::add), partition, Runnable::run);

  private static Value product(int sku) {
    String json =
        "{\"sku\":%d,\"name\":\"Trowel\",\"maker\":\"Fenwick & Daughters\",\"cents\":%d,\"in_stock\":true}";
    return Value.wrap(json.formatted(sku, sku * 7919 % 10_000).getBytes(UTF_8));
  }

  private static Value noise(int seed) {
    byte[] bytes = new byte[500];
    new SplittableRandom(seed).nextBytes(bytes);
    return Value.wrap(bytes);
  }

  private static void fill(Partition partition, int kilobytes) {
    for (int key = 0; key < kilobytes; key++) {
      partition.write(Key.of("k" + key), Value.wrap(new byte[1000]), 1, Tier.HOME);
    }
  }

  private void learnFrom(IntFunction<Value> values) {
    for (int number = 1; training.isEmpty(); number++) {
      assertThat(compressor.learnsFrom(values.apply(number))).isTrue();
    }
    training.remove().run();
    compressor.tick();
    assertThat(compressor.learnsFrom(values.apply(0))).isFalse();
  }

  @Test
  void aDictionaryDisplacesEntriesAndItsSpaceComesBackWithThePartitions() {
    fill(partition, 2000);

    learnFrom(LearningCompressorTest::product);

    assertThat(compressor.pack(product(0)).sizeBytes()).isLessThan(product(0).sizeBytes() / 2);
    assertThat(store.usage().get("b").heldBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    assertThat(store.usage().get("b").liveBytes()).isLessThan(CAPACITY_BYTES - (128 << 10));
    partition.close();
    fill(store.open("next"), 2000);
    assertThat(store.usage().get("next").liveBytes()).isGreaterThan(CAPACITY_BYTES - (128 << 10));
  }

  @Test
  void aSmallPartitionTakesItsDictionaryOnceItGrowsAndStillUnpacksEarlierValues() {
    learnFrom(LearningCompressorTest::product);
    Value earlier = compressor.pack(Value.wrap(new byte[500])).withVersion(1);
    assertThat(partition.dictionary()).isEmpty();

    fill(partition, 600);
    compressor.tick();

    assertThat(partition.dictionary()).isNotEmpty();
    assertThat(compressor.plain(earlier).bytes()).isEqualTo(new byte[500]);
  }

  @Test
  void valuesWithNothingInCommonGetNoDictionary() {
    fill(partition, 2000);

    learnFrom(LearningCompressorTest::noise);

    assertThat(partition.dictionary()).isEmpty();
  }

  @Test
  void aValueWhoseDictionaryIsGoneCannotBeUnpacked() {
    fill(partition, 600);
    learnFrom(LearningCompressorTest::product);
    Value stored = compressor.pack(product(0)).withVersion(1);

    assertThat(
            new LearningCompressor(ZstdCompressor.INSTANCE, store.open("c"), Runnable::run)
                .plain(stored))
        .isNull();
  }
}
