package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random calls against a map of what was last written. The store may forget, but never lie. */
class ArenaStoreModelTest {
  private static final int BACKENDS = 3;
  private static final int STEPS = 120_000;

  private record Entry(Value value, long stamp) {}

  private static final class Backend {
    final Partition partition;
    final Map<Key, Entry> written = new HashMap<>();

    Backend(Store store, int number) {
      partition = store.open(Samples.backend(number));
    }

    /** Returns whether the key has an entry. Once it has none, it must not get it back. */
    boolean check(Key key) {
      HeapSink sink = new HeapSink();
      long stamp = partition.read(key, sink);
      if (stamp == Partition.ABSENT) {
        written.remove(key);
        return false;
      }
      Entry expected = written.get(key);
      assertThat(expected).isNotNull();
      assertThat(stamp).isEqualTo(expected.stamp());
      assertThat(sink.value().found()).isEqualTo(expected.value().found());
      assertThat(Arrays.mismatch(sink.value().bytes(), expected.value().bytes())).isEqualTo(-1);
      return true;
    }
  }

  @ParameterizedTest(name = "seed {0}: {1} KB, {2} keys, sizes to 2^{3}")
  @CsvSource({
    "1, 16, 300, 8",
    "2, 64, 5000, 4",
    "3, 256, 3000, 12",
    "4, 1024, 30000, 6",
    "5, 4096, 2000, 16",
    "6, 700, 10000, 10"
  })
  void neverContradictsWhatWasWritten(long seed, int kilobytes, int keys, int maxSizeShift) {
    SplittableRandom random = new SplittableRandom(seed);
    Store store = new ArenaStore(kilobytes * 1024L);
    Backend[] backends = new Backend[BACKENDS];
    Arrays.setAll(backends, i -> new Backend(store, i));
    Allocation allocation = Allocation.SHARED;
    int hits = 0;
    for (int step = 1; step <= STEPS; step++) {
      int number = random.nextInt(BACKENDS);
      Backend backend = backends[number];
      Key key = Samples.key(random.nextInt(1 + random.nextInt(keys)));
      int action = random.nextInt(100);
      if (action < 45) {
        store.warm(
            new Partition[] {backend.partition, backends[0].partition}, new Key[] {key, key}, 2);
        hits += backend.check(key) ? 1 : 0;
      } else if (action < 90) {
        Entry entry = new Entry(Samples.value(random.nextLong(), maxSizeShift), step);
        Tier tier = random.nextInt(4) == 0 ? Tier.COPY : Tier.HOME;
        backend.partition.write(key, entry.value(), entry.stamp(), tier);
        backend.written.put(key, entry);
      } else if (action < 95) {
        backend.partition.restamp(key, stamp -> stamp + STEPS);
        backend.written.computeIfPresent(key, (k, e) -> new Entry(e.value(), e.stamp() + STEPS));
      } else {
        backend.partition.remove(key);
        backend.written.remove(key);
      }
      if (step % 3000 == 0) {
        allocation = Samples.allocation(random, BACKENDS);
        store.allocate(allocation);
      }
      if (step % 25_000 == 0) {
        backend.partition.close();
        backends[number] = new Backend(store, number);
      }
      if (step % 100 == 0) {
        checkLimits(store, allocation);
      }
      if (step % 10_007 == 0) {
        checkCounts(store.usage().get(Samples.backend(number)), backend);
      }
    }
    assertThat(hits).isGreaterThan(1000);
  }

  private static void checkLimits(Store store, Allocation allocation) {
    Samples.assertWithinCapacity(store);
    for (Usage usage : store.usage().values()) {
      assertThat(usage.heldBytes())
          .isGreaterThanOrEqualTo(usage.liveBytes() + 20 * usage.entries());
      if (allocation.mode() == Mode.HARD) {
        assertThat(usage.heldBytes()).isLessThanOrEqualTo(usage.targetBytes());
      }
    }
  }

  private static void checkCounts(Usage usage, Backend backend) {
    long entries = 0;
    long liveBytes = 0;
    for (Map.Entry<Key, Entry> entry :
        Map.copyOf(backend.written).entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .toList()) {
      if (backend.check(entry.getKey())) {
        entries++;
        liveBytes += entry.getKey().length() + entry.getValue().value().sizeBytes();
      }
    }
    assertThat(usage.entries()).isEqualTo(entries);
    assertThat(usage.liveBytes()).isEqualTo(liveBytes);
  }
}
